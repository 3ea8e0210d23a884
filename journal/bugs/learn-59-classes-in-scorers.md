# learn-59: a scorer optimized the opposite class

## Found

A tester of the fix of learn-50, a model. With the classes 1 and 2, `scoring="recall"` meant class 2. Number strings sorted as numbers, the weights of
`HistGradientBoostingClassifier` are ranks, and a frozen candidate of a search was not refused.

## Cause

The estimator is fitted to numbers, and these places name classes too.

## Fix

A scorer's `pos_label`, its default of 1 and its `labels` are translated. The type of `targets` decides the order. A scoring function of the user's own
still sees numbers. Fitting the names was rejected again: a search with `scoring="f1"` and string names would silently score NaN in programs that work today.

## Test

`tests/learning/test_class_order.py`: `test_scorer_applies_to_the_class_that_it_names` and the two after it.

## Scoring functions of the user's own

They are now refused unless the names are the numbers, or `make_scorer` gives them a `pos_label` or `labels`, which are translated. Passing them the names
was rejected: a function written for the documented numbers would silently score another class. A first version refused every function outside scikit-learn,
which broke a test with a translated `pos_label`. Test: `test_own_scoring_function_is_refused_unless_the_names_are_the_numbers`.
