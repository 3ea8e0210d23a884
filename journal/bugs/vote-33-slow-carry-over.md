# vote-33: a carry-over saturates thin links, and its timeout drops acknowledged votes

Superseded by [the ledger](../decisions/ledger.md).

**Found by** the tester of the operator's tools, a model.

**Symptom.** After an abort on rate-limited links, a cell closed without acknowledged votes that could be rebuilt.

**Cause.** Each holder rebuilt and dispersed all of its votes at once, with spare fragments and hedges. The queues caused suspicions, and
those more copies. The 60 s ran from the last *search* result, and then ended the wait for every vote, also for one that was on its way,
or with a holder that answered pings but could not send fragments.

**Fix.**

- A holder has 100 KB, or one vote, between rebuild and admission, and fetches no spare fragment.
- The timeout ends only failed searches, and the wait for a running voter whose vote a holder has failed to disperse too. An admission
  restarts it, unless the vote is new. Slow transfers (hang-6) lengthen it to at most 150 s.
- After a third of it without progress, other holders get the open votes, including those of running voters.

**Measured** on real processes, single runs: 5 servers with limited uplinks, and 18 acknowledged votes of 94 KB from stopped phones.
Seconds from the abort to the final round, and MB sent by each server:

| uplinks, kbit/s | before | a draft of this fix alone | with hang-6 |
| --- | --- | --- | --- |
| 512 | 392; 21.6 | 158; 8.4 | 117; 3.8 |
| 256 | 647; 17.8 | 552; 15.0 | not run |
| 256, no hints | 727; 19.5 | not run | 248; 3.9 |
| 128 | not final in 900 | not run | 512; 4.9 |

These runs reproduced the saturation, but **not the dropped vote**: every final round had all 18. Only the simulator shows the drop here.
The script's first version reported one, because it took the record of an open round for a final one.

**Wrong in the draft.** Receipts of new votes could postpone the replacement of a holder for ever, and the admission of a running voter's
vote was no progress.

**Cost.** A round waits for the whole carry-over. On fast links, a holder carries one large vote for each batch of admissions.

**Test.** `tests/simulation/test_slow_carry_over.py`. Without the fix, `test_another_holder_carries_the_vote_of_one_that_loses_its_large_messages`
drops a vote.
