# learn-53: after a deletion, the keyboard was judged on text that it had voted

## Found

The clients tester, a model, deleted the last 50 of 300 random lines. With a minimum of one vote, `learn evaluate` reported a top-1 of 76%.

## Cause

The held-out end moved back over voted messages. The fix of learn-14 trains the weights again, but the labels keep the phone's own votes.

## Fix

The checkpoint (format 3) has a 16-bit checksum of each voted message. The longest prefix of the text that is a subsequence of them is never
held out. A length and one digest were rejected, since a deletion in the middle changes both.
An earlier checkpoint has no checksums until its next vote. A message that was edited ends the prefix early.

## Cost

Two bytes for each message. After such a deletion, models are not compared until 100 new tokens exist.

## Test

`tests/learning/keyboard/test_model_selection.py`: `test_deletion_does_not_hold_out_messages_that_were_voted`.
