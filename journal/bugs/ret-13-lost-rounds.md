# ret-13: lost labels blocked the replacement of disks, and a lost tally was not reported

## Found

The project's own records. Once no peer had a round's labels, `first_missing_round` named that round for ever, and so said nothing
about any other. A tally that was proven lost just stopped counting.

## Cause

The backfill of labels had no notion of a loss, and the status had no place for one.

## Fix

A search that every server, and each connected phone, has answered proves the loss. The round then moves from
`first_missing_round` to `lost_label_rounds` or `lost_tally_rounds`, and a read that times out answers 410 `lost`. While a server is
silent, the round stays missing, and later rounds go first. Lost labels are searched again, one round every 2 s, since a phone may
return with them. The tally of the next round counts as lost with them, because its votes are coded against those labels.

A failed search that had a silent source is discarded. Otherwise a server could answer that it lacks the data, copy it from the
silent one, and its old answer would prove a loss once that one is removed.

## Cost

While labels are lost, each server asks the others every 2 s. A new process proves each loss again before it reports null.

## Test

`tests/simulation/test_lost_rounds.py`, and `test_lost_rounds_are_reported_and_are_not_missing` on real processes.

## Options

Waiting for every registered phone would never end in a fleet that sleeps, and nothing that an operator does to a server's disk
harms a phone's copy.
