# An independent check of the gateways

A reviewer who had written none of the code, and had not read the journal's entries on it, listed what the documents promise to a phone,
read the code for orders of events that break each promise, and checked recorded traffic against the list.

## The promises, and how each was checked

| promise | check |
| --- | --- |
| A round has one result, which names the previous one, and every phone gets its labels, in order. | recorded runs |
| The tally is the sum of one vector of each participant: the one that its receipt and its participation name. | recorded runs, by recomputing every tally |
| A receipt's vote is counted, or its attempt is recorded as aborted. One attempt gives a phone one vote id. | recorded runs, simulator |
| A participation says truly whether a vote was counted, and which. | recorded runs, simulator: **broken**, [vote-310](../bugs/vote-310-released-vote-named-as-counted.md) |
| A result needs 60% of the votes. No `FinalResult`, and no receipt of the next round, precedes a majority of confirmations. | recorded runs, by the times of requests and answers |
| A wiped or restored server signs nothing until it is renewed, and is renewed by itself. | 21 simulated wipes of 1 to 3 signers among 3 to 40 servers, during the voting and the confirmations; a rolled-back server that is cut off |
| A removed phone gets `revoked`, and no other does. Its acknowledged vote stays, and its confirmation stops counting. | recorded runs, simulator |
| Phones follow the chain of lists, and continue after `cluster recover`. | recorded runs; real processes: **broken**, [hang-310](../bugs/hang-310-recovery-loses-confirmations.md) |
| `backlog` skips lost labels. | simulator: **not for the last round**, [hang-311](../bugs/hang-311-phone-cannot-skip-the-last-lost-labels.md), which is open |
| Bad input gets an error, and stops no server. | 20,000 mutated requests in the simulator, some signed again after the mutation; no exception |

All three bugs were found by reading, and then reproduced. The random runs were made with the first fix, so they do not show whether they would have found it.

## Recorded runs

Real servers on loopback, 200 probes and 7 classes. Sixty phones of `tallynet.phone`, plus those that enrolled, visited at random, with mean
intervals from 0.5 to 15 s. After about a tenth of its visits, a phone was restored from an earlier state, and then voted another vector. Every request and answer was recorded.
One fault followed another: kill or pause 1 to 3 servers, kill all, wipe 1 or 2, restore one from a backup, enroll or remove phones, publish a list.
With 7 servers, two were also cut off from the others but not from the phones. With 10 servers and `holders_per_cell` 3, four were also killed for 20 s.

| seed | code | servers | seconds | requests | rounds, all exact | receipts | aborts | checkpoints |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | e80d995 with vote-310 fixed | 7 | 268 | 11,660 | 21 | 1,083 | 0 | 2 |
| 7102 | the same | 10 | 267 | 14,156 | 23 | 1,306 | 2 | 2 |
| 7103 | 9129591 | 7 | 445 | 21,106 | 35 | 1,986 | 1 | 3 |
| 7104 | 9129591 | 10 | 464 | 24,269 | 35 | 2,056 | 6 | 5 |
| 7106 | bc4151d | 7 | 328 | 12,629 | 24 | 1,253 | 0 | 3 |
| 7107 | bc4151d | 10 | 319 | 17,627 | 27 | 1,643 | 5 | 4 |

No record broke a promise. As a control, seed 7105 ran servers that were changed to deny one phone's vote; the check and that phone both reported it.

Real rounds were too short for many checkpoints, so 44 simulated seeds (881000 to 881014, 882000 to 882010 and 883000 to 883017, on those three versions) put faults between
a receipt and the result. Each phone sent up to three vectors, and half of the results were confirmed only after 120 s, the time to store the tally and erase the votes.
Their 88 rounds had 197 aborts, 530 checkpoints, 12,487 receipts and 3,960 participations, with no violation and no missing vote id.

One more run restored seven real servers to before a list, an enrollment and a final round. After `cluster recover`, all Java and Python
phones discarded that round, voted other vectors, and got exact labels. The phone whose enrollment was reverted enrolled again.

## Wrong guesses

- That wiped signers stall a round which awaits confirmations, since only a decision renews them. A checkpoint came in all 21 cases.
- That erased votes take their ids with them. They do not; the bug was in finding the batch.

## Weaknesses that were read, and not reproduced

- Evidence counts under every list that was ever published. The keys of a quorum of a retired list can therefore stop all signatures. A server cannot tell that from a
  real fork whose other side lacks the later list, so the protocol's page now states it.
- Reads of uncached old rounds share one limit of 4 a second, and need no key. One client within its address limit can take most of it, and delay phones that are many rounds behind.
- If the survivors of a recovery adopt an earlier proposal, no decision is marked as a recovery. They then sign before the new list, and
  if the command is killed in between, only `gateway publish --first-replaced-round` repairs that.

## Not covered

- More than 72 phones, real sizes of votes, uploads in parts, thin links, and the limits on connections and rates.
- Java phones under random faults, and Java's decoders; TLS; changes of a list's servers under load; forks.
- Faults that overlap, other than in the simulator; power loss; servers that vote beside the phones in the recorded runs.
- The recorder and the random scenarios were throwaway scripts on `tests/gateway/`, and are not in the repository.
