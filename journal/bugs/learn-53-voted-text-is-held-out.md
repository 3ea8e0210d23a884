# learn-53: after a deletion, the keyboard was judged on text that it had voted

## Found

The clients tester, a model, deleted the last 50 of 300 random lines. With a minimum of one vote, `learn evaluate` reported a top-1 of 76%.

## Cause

The held-out end moved back over voted messages. The fix of learn-14 trains the weights again, but the labels keep the phone's own votes.

## Fix

The checkpoint (format 3) has a 16-bit checksum of each voted message. The text up to its last message that `difflib` aligns with them is never
held out. A length and one digest were rejected, since a deletion in the middle changes both.
An earlier checkpoint has no checksums until its next vote.
A tester broke the first version twice: it took the longest prefix that is a subsequence, which one edited message ends, and it saved the
checksums only with the labels. The loop now saves a `ScheduledLearner` before it submits the vote. A match needs two consecutive messages, since single checksums
collide in a text that is replaced.

## Cost

Two bytes for each message, and a second checkpoint in each round. After such a deletion, models are not compared until 100 new tokens exist.

## Test

`tests/learning/keyboard/test_model_selection.py`: `test_deletion_does_not_hold_out_messages_that_were_voted`.
