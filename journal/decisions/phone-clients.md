# The Java and the Python phone

## Problem

The gateways had a protocol and no client. A keyboard needs a library without CPython, and the protocol's page claimed that it and the test vectors suffice
to write one. Nobody had tested that claim.

## The page as the only source

The Java library was written from `docs/voter-protocol.md` and `spec/voter_protocol/` before any of the Python package was read. It passed all 142 vectors at
its first run, and real gateways accepted its first requests. So the formats were complete. The rules of behavior were not: there were 13 gaps, which the page now closes.
Those that could have done harm:

| the page said | what could happen | the rule now |
| --- | --- | --- |
| Accept a result whose round is above `after`. | One gateway replays a later, valid certificate, and the application never sees the rounds between. A later `DecidedResult` makes `decided=1` false. | The round is `after` + 1, except a final one when the phone has sent `backlog`. |
| Report a 4xx code once two servers have given it. | Two answers of 429 or `round_not_open` end a visit as if it were refused for good. | Only the codes that a retry cannot change |
| Nothing on an upgraded application | Adopting its later list skips a `first_replaced_round`, and the phone keeps void labels. Ignoring it strands a phone whose URLs are all gone. | The shipped list supplies addresses; the stored one is still followed link by link. |
| Use parts of at least 16 KiB. | Above 512 KiB, a vote exceeds the burst of 32 requests, fails over, and starts at 0 again. | At most 24 parts |
| Nothing on lost labels | A phone without `backlog` retries that round for ever. | `labels_lost` |

## Failover: the request or the visit

| option | cost | problem |
| --- | --- | --- |
| Repeat the failed request at the next server | None | `round_closed`, `not_registered` and a new server list each need their own path back to an earlier step, each with its own backoff. The status in hand is another server's. |
| **Begin the steps again at the next server** | One more `state` request after a failure | None found |

Every step is skipped once the stored state shows it done, so a restart after a kill and a failover are the same code. There is one loop, and one place that waits.

## The deadline

A socket's timeout covers neither name resolution, nor Java's writes, nor an answer that arrives a byte at a time. Each request therefore runs in a daemon thread, which the visit
abandons. An asynchronous HTTP client would do without threads, but Android's API 26 has none, and `asyncio.run` fails inside an application's own event loop.

## State

One file, replaced atomically, and not a log or a database: it has two payloads of labels and one of a vote. Labels are stored compressed and without a base, so that the file
is self-contained; raw int32 would be 1.2 MB at 100,000 probes, written up to four times in a visit. A damaged file is an error and is never reset silently, since it is the only record
of which result the phone has confirmed.

POSIX releases a process's `fcntl` lock when any descriptor of the file closes. So the Java library refuses a second thread before that opens the lock file.

Each callback comes before the write that records it, so a kill repeats a call and never loses one. Labels are stored first and have a flag, so that a learner that crashes costs no second download.

## Two implementations, one suite

The visit exists in Java and in Python, with the same steps. `tests/clients/` runs every behavioral test on both, through two programs with the same output. The test of forged answers has a control
case, and asserts that the phone used a second server; a phone that accepts the forgery uses one. A JVM for each visit would have cost about a second of CPU time, so tests share one.

To see that the tests can fail, 15 checks and writes were removed, one at a time. A test failed for each.

The test of killed phones once counted two wrong vectors, which looked like a lost write. It kills a phone after its next write, and then changes the vote file. A Java phone that had
got 202 for its ticket first stores that it is registered, so it was killed before it had a vote. The sizes of the state files and a search for the counted vectors showed that; the test now makes one visit first.

`learn visit` does not go through `TrainingLoop`, which waits on a peer's API and needs its status and records. An adapter that imitates a peer would have had to invent both. The visit
archives each round's labels, and the learner distills all new rounds at once: before a vote, or after a confirmation, which therefore never waits for training.

Maven Central was not reachable, and Surefire's dependencies were not all in the local repository. The Java tests are plain programs that pytest runs, so the library has no test dependency either.
Android's API level was checked once, by name, against the API 26 declarations of npm's `@nativescript/types-android` 8.0.0. All 200 platform members of `org.tallynet.voter` were there but the lambda bootstrap,
which Android's build tools rewrite. Parameter types and behavior were not checked, and CI does not repeat the check.
Animal Sniffer with the signatures of API 26 would do that in the Maven build; those artifacts could not be fetched, so it is untried.

The Java parsers were first tested only against the vectors. A differential test now gives them 18,000 mutations, each with the Python verdict (`tests/clients/test_java_fuzz.py`). It found one difference:
Java refused a record whose key did not begin with 0x04, which the specification leaves valid. A server list with one such key would have stopped Java phones alone.

## The peer's local API

See [running-phones.md](running-phones.md).
