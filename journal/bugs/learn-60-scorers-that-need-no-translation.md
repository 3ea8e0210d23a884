# learn-60: the translation of scorers broke estimators that had worked

## Found

The clients tester, a model, on the fix of learn-59. With the classes 1, 2 and 3, a search with `scoring="average_precision"` scored NaN and
voted with its first candidate. A default `LogisticRegressionCV` raised, and so did one with `scoring="f1"`.

The same tester found an older fault: with `class_names=[True, False]`, `class_weight={0: 1, 1: 8}` weighted False.

## Cause

The default `pos_label` was translated for any number of classes, every string was taken for a scorer's name, and
`LogisticRegressionCV` passes a `pos_label` of its own. The keys 0 and 1 were taken for indices.

## Fix

The default is translated only for a fit to two classes, and no scorer whose classes `LogisticRegressionCV` or `RidgeClassifierCV` overrides.
A first version skipped all their scorers; a tester showed that `average_precision` then scored the wrong class.
With boolean names, 0 and 1 mean False and True. A class that is a float, and candidates in a NumPy array, are now translated too.

## Test

`tests/learning/test_class_order.py`: `test_multiclass_scorer_gets_no_positive_class`, and the two tests after it.
