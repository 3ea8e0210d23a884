# One diagnosis, and how it tells a stall from a wait

## Problem

A round of sleeping phones waits for hours, so the status called every such wait usual. A review in a browser stopped all phones for six minutes, after rounds of two to three,
and the page said "Waiting for intermittent peers…, as usual". The wait for confirmations, 43 s of a 96 s round, had no gauge or estimate, and was added to the next round's time.
The command, the page and the alerts each judged the status by their own rules, and one cause was found by the prefix of a message.

## Decision

`diagnose_status` maps a status and the time to a health, a remedy, a sentence and a finish time. The JSON, the metrics, the command and the page show its result.
What only the proposer knows travels as `Progress.obstacle`. That found two more wrong statuses: a round that lacked a majority of the servers for its sum, and one that waited for a decided
removal, both had a healthy cause, with the advice "No action is needed" or "Run a learner".

### When is a pause a stall?

None of these was tried on a real fleet; the figures are calculated.

| rule | 40,000 phones, rounds of 16 h | 25 phones, rounds of 3 min | |
| --- | --- | --- | --- |
| a fixed hour | 1 h | 1 h | The old alert. With 25 phones and rounds of 16 h, it fires every round. |
| twice the longest recent round | 32 h | 6 min | An outage of all gateways goes unnoticed for a day. |
| 100 mean intervals between votes | 4 min | 20 min | The end of a round is 2.5 times slower than its start, and the night perhaps 10 times, which leaves only 4 intervals. |
| **the shorter of two rounds and 1,000 intervals** | 40 min | 6 min | Chosen, with a floor of a minute. |

Round 1 has no history, and is never stalled. Using its own first votes would call every new sleeping fleet stalled, since the servers vote in the first second.

### Who notes the time of the last vote?

The proposer could announce it, but that adds 20 bytes to each status message of every fleet, and a new proposer does not know it. Each process instead samples its own status
at the check of its files, every 10 s, and at each request. That needs no message, timer or protocol state. After a restart the pause counts from the start, which can only delay a warning.

### When was a round final?

No decision records it, since confirmations follow the `Final`. Each peer notes the time on its disk, and the next round's decision carries the proposer's as `opened_unix_ms`.
So the records stay equal on all peers, and a round's duration ends where the next begins. It costs a fleet without phones one byte a decision.

### The finish time

Phones confirm at the rate at which they vote, so the time constant of the votes gives the confirmations too: with few servers they take ln 2 / ln 2.5 = 76% of the time to the quorum.
The review measured 81%. Once the round is decided, the estimator of the quorum runs on the confirmations. `tests/simulation/test_finish_estimate.py` compares both with a simulated round.

## Erasure

`last_erased_round` is read from the database's keys, and advances only after the checkpoint that empties the write-ahead log. Deriving it from the chain would have been one line,
but would say "erased" as soon as erasure is allowed, also on a server whose disk is full. Signed receipts from each server were left out: servers are trusted anyway.
