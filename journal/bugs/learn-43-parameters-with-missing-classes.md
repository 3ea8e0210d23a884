# learn-43: class parameters hit another class on a peer that lacks one

## Found

The clients tester, a model. Inside `VotingClassifier`, a weight for one class elected its neighbor. `pos_label` was
not translated, and `priors` raised.

## Cause

The fix of learn-40 translated once, to the task's indices. Three ensembles number the classes that have rows, and
scikit-learn refuses weights and priors for the others.

## Fix

Each fit translates the parameters for the classes that it has, and to their ranks inside those ensembles. An ensemble
of another library that numbers classes anew is not recognized.

## Options that were rejected

Fitting every estimator to ranks would cover all ensembles, but `learner.estimator.predict` would no longer return the
task's indices.

## Cost

None expected; not measured.

## Test

`tests/learning/test_missing_classes.py`.
