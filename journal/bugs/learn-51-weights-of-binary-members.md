# learn-51: weights inside `OneVsRestClassifier` were dropped

## Found

The clients tester, a model. On a peer without the first classes, 78% of the votes were the model's own predictions.

## Cause

The fix of learn-43 took the keys 0 and 1 of a binary member for classes of the task, and removed those without a row.

## Fix

Nothing below the three binarizing wrappers is translated. A wrapper of another library is not recognized.

## Test

`tests/learning/test_class_order.py`: `test_binary_members_keep_their_weights_on_a_peer_that_lacks_the_first_classes`.
