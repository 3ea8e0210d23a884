# learn-44: `predict_names` turned an abstention into the last class

## Found

The clients tester, a model. `outlier_label=-1` showed it.

## Cause

-1 is a valid NumPy index.

## Fix

Such a row gets None.

## Cost

None expected; not measured.

## Test

`tests/learning/test_missing_classes.py`: `test_abstention_has_no_class_name`.
