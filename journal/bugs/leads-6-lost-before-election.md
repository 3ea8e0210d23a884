# leads-6: labels and a tally were reported as lost, and became readable 16 s later

## Found

The tester of suspected losses, a model. Every server had a damaged row of labels, in a round whose sum was not recorded yet.

## Cause

Labels were lost once every server had denied them. But they are elected again from the tally, which waits for the sum.

## Fix

Such labels are missing while their tally is retained and not lost, and so are the later ones that may be differences from them.
Only lost labels make the next round's votes undecodable, and not across a change of the task. A server that is no keeper takes
the loss of a sum from the keepers' replies.

## Cost

A true loss is reported once the tally's loss is, which takes a decision.

## Test

`tests/simulation/test_lost_rounds.py::test_nothing_is_lost_while_labels_wait_for_their_rounds_sum`.

## Attempts and wrong guesses

Five existing cases expected this wrong answer: they disabled the folds, destroyed only labels, and required `lost`. Three now
destroy the votes too. The two of `test_codec_reset.py` require that nothing is lost, and that every round is readable once the
folds run.
