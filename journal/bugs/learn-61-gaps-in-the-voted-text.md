# learn-61: voted text could still be held out

## Found

The clients tester, a model, on the fix of [learn-53](learn-53-voted-text-is-held-out.md). On random text, `learn evaluate` reported a top-1 of 69% after
the last of 12 long messages was deleted, and of 75% after the file had been empty for one vote.

## Cause

The record of the voted text omitted the message that the split cuts, and each vote replaced it, although earlier labels stay.

## Fix

`VotedText` also counts the voted tokens after its last whole message, and each vote merges its checksums with the earlier ones.
Those tokens have a checksum too, since a tester deleted the message before them.

## Cost

A checkpoint keeps 16 bits of each of up to 65,536 deleted messages.

## Test

`tests/learning/keyboard/test_model_selection.py`: `test_deletion_does_not_hold_out_the_voted_part_of_a_message`, and the test after it.
