# learn-52: a frozen classifier voted the wrong class

## Found

The clients tester, a model. With the class names 1 to 5, every vote of a `FrozenEstimator` was shifted by one.

## Cause

`clone` and `fit` leave it unchanged, so it predicts names, which the adapter took for indices.

## Fix

The constructor refuses it, unless the names are 0 to n − 1. Comparing `classes_` after each fit was rejected: names and numbers can
match by accident on a peer that lacks a class.

## Test

`tests/learning/test_class_order.py`: `test_frozen_classifier_is_refused_unless_its_classes_are_numbers`.
