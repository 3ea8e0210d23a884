# learn-45: the bridge merged modules with other settings or unsaved buffers

## Found

The clients tester, a model. Attention layers with 1 and 8 heads merged with no warning.

## Cause

The digest of learn-11 covered the `state_dict` and the layers' types.

## Fix

It covers all buffers, and a fixed list of settings of the standard layers. A custom layer's other attributes, and the
code of `forward`, are still not compared.

## Cost

None expected; not measured.

## Test

`tests/learning/test_module_structure.py`.
