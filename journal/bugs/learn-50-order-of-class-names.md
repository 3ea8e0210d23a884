# learn-50: with unsorted class names, a threshold applied to the opposite class

## Found

The clients tester, a model. With `class_names=["spam", "ham"]`, a `FixedThresholdClassifier` voted its own prediction on 33% of the
probes, and a model with `monotonic_cst` on 57%.

## Cause

scikit-learn takes its positive class, its ties and the ranks inside ensembles from the sorted labels. The adapter fitted task indices.

## Fix

It fits each class's position among the sorted names, and maps the predictions back. Names that are all integers sort as numbers.
Fitting the names themselves would need no translation of parameters, but some libraries accept only 0 to n − 1.

## Cost

With unsorted names, `learner.estimator.predict` no longer returns task indices. The changelog has the step.

## Test

`tests/learning/test_class_order.py`: `test_positive_class_and_ties_follow_the_sorted_names`.
