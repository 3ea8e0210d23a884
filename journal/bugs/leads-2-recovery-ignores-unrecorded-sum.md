# leads-2: a tally was reported as lost while servers had a whole copy

## Found

The tester of suspected losses, a model. Two of seven servers were backed up after a fold and before its recording, and the other
disks were lost.

## Cause

Only a recorded sum was ever read or repaired, and two servers have too few fragments of the votes.

## Fix

After a renewal or a recovery, a server looks among its blobs for a manifest that names exactly the votes of a round without a
sum, and reports it to the proposer. If the votes turn out to be lost, the proposer fetches that sum, stores it on the keepers,
and has it recorded. It records the loss only if that fails. See [the decision](../decisions/sums-after-restores.md).

## Cost

After a renewal, a server reads the whole blobs of each round that has no recorded sum. It needs cluster version 8.

## Test

`tests/simulation/test_restored_sums.py::test_unrecorded_sum_of_a_backup_replaces_votes_that_are_lost`.
