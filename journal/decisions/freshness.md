# Confirming a new process

Problem: each batch of restarts started a new ballot, which every peer fsynced, and which took away the prepared
ballot that a `Final` needs. The nonces of all processes travelled to the proposer inside the cells' reports, again
with each repeat: up to 10 MB at the start of 40,000 real processes.

## The read

| option | result |
| --- | --- |
| Each process learns from two consecutive polls, without a nonce | Unsafe: both can be delayed messages from before its start. |
| A separate read message, with its own state in the relay tree | Not built: a second broadcast mechanism, and the proposer needs phase 1 anyway. |
| **Repeat the Prepare of the current ballot, under a poll number** | Chosen. An acceptor that has promised the ballot writes nothing, and one that was rolled back promises it again. |

The poll still reaches every registered peer, because every one is an acceptor. There is at most one a second.

## Merging

Each level of the router's tree asks the next under a nonce of its own. New requests wait for a quarter of the
oldest one's age, so a slow start sends few. Only at the bootstrap height does a request carry a bitmap of its
processes, since that decision waits until each has its proof.

Simulated, with cells of 16, radix 8, and starts spread over 10 s; one run each, of the encoded messages:

| peers | | 0.1.0 | now |
| --- | --- | --- | --- |
| 250 | requests that the proposer receives at the start | 26 KB | 5.6 KB |
| 1,000 | the same | 138 KB | 19 KB |
| 1,000 | replies to its polls at the start | 74 KB | 81 KB |
| 1,000 | acceptor fsyncs at the start | 8,212 | 2,876 |
| 1,000 | acceptor fsyncs when 1% restart | 991 | 0 |
| 1,000 | time until those are ready | 1.25 s | 1.5 s |

The last row is worse because the first request now starts a poll at once, and the others wait for the second.

## Wiped peers

With exactly 20% wiped, no renewal followed: a process was confirmed by a poll that had skipped it as unreachable,
so nobody counted it. A prototype sent a wiped flag with each request, which is wrong at a later height. Now the
reply lists the wiped peers that a whole poll has counted and found few enough. Any other wiped process asks again.
