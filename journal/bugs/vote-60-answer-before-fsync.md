# vote-60: a vote of a final round was acknowledged before its admission was durable

## Found

Seed 14, once the simulator excused `vote_unknown` only after a disk loss that follows the acknowledgement, as a second reader, a model, had asked.
A phone answered 200, crashed 2 ms later, and with the same disk answered `vote_unknown` while it reached no holder.

## Cause

`check_final_vote` stored the counted vote's id and requested an fsync, but answered at once. In an open round, the answer waits for that row.

## Fix

The vote is pending until the round's `ADMISSION` rows are fsynced. That also applies to `already_voted`.

## Cost

One commit before the first answer of a peer that had missed or lost its admission.

## Test

`tests/simulation/test_repeated_votes.py`: `test_answer_for_a_final_round_survives_an_immediate_crash`. Its first version passed without the
fix; it fails now that the voter is no holder, and has to ask another peer. The crash was not reproduced on real processes.
