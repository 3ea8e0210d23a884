# ret-18: after one round's labels were lost, a handover lost those of all others

## Found

The leads tester, a model: 84 intact rounds, with default settings.

## Cause

The poll had one bit for missing labels. With a lost round every peer had it set, and the empty set of complete peers
passed.

## Fix

A server confirms its share only when it has each round, or every server, the leaving ones included, has answered that
it lacks it (ret-13). While no server has all labels, a peer leaves only if it answers that it lacks some too.

## Cost

After a loss of labels, removing a silent peer needs `--confirm-loss`, since it may have the last copy.

## Test

`tests/simulation/test_removals.py`: `test_lost_labels_of_one_round_do_not_end_the_handover_of_the_others` and
`test_phone_that_may_have_the_last_labels_is_not_removed_while_it_is_away`.
