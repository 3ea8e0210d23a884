# learn-100: voted messages were held out after they had moved

## Found

The second clients tester, a model. On random text, `learn evaluate` reported a top-1 of 59 to 71% after the first lines were moved to the end,
the lines were sorted, or every second one was deleted.

## Cause

The alignment of [learn-53](learn-53-voted-text-is-held-out.md) preserves the order and needs two consecutive messages.

## Fix

Messages after the aligned ones are matched, in any order, with the voted checksums that no earlier message accounts for. A CUSUM test weighs
each match against a collision or a repeated phrase. The partly voted message is always searched for, and a vote no longer records a moved message twice.
The checkpoint's format is unchanged, and it has no more bits of a deleted message.
The first version failed `test_phone_keeps_its_model_if_the_labels_are_worse_on_its_text`, which replaces the whole text. A text with no recognized
message now needs twice the evidence, so that one collision is not enough.

Rejected without a run: adjacent pairs do not survive sorting; accepting every match leaves nothing to hold out once a deleted "ok" is typed again;
longer checksums would confirm a guess of a deleted message.

## Cost

After many deletions, new messages can be mistaken for moved ones. With a window of 1,000 synthetic messages that slides over 6,000 (10 seeds, 210 votes), 8% fewer tokens were
held out, and none at 1 vote. With a third of the messages repeated phrases: 13% fewer, and none at 9 votes. Before, every vote had held-out text.
A first draft of the test of this cost required held-out text at every vote, and failed; it now checks the median. That draft was right, and is
the test of [learn-110](learn-110-new-messages-count-as-voted.md).

## Still open

A copy of a voted message whose original remains counts as typed again. So does a message that is moved alone, if an earlier one has the same checksum.
Until learn-110, such a message was also missed after about 330 deletions.

## Test

`tests/learning/keyboard/test_model_selection.py`: `test_voted_messages_with_other_neighbors_are_not_held_out` and the two tests after it.
`test_single_moved_message_is_recognized_after_many_deletions` is expected to fail with a collision.

## Closed

Messages are now held out by a keyed hash, and the alignment code is deleted: [learning-held-out.md](../decisions/learning-held-out.md).
The tests are in `tests/learning/keyboard/test_held_out.py`, the collision included.
