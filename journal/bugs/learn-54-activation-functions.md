# learn-54: the bridge merged layers with other activation functions

## Found

The clients tester, a model, with `TransformerEncoderLayer(activation="gelu")` in a task of `relu`.

## Cause

That activation is a function attribute, which neither the layer types nor the settings of learn-45 cover.

## Fix

The architecture lists the names of such functions. They are a field of their own, so that a stored task's digest can still be computed.
Two lambdas have one name, and are not told apart.

## Test

`tests/learning/test_module_structure.py`: `test_activation_function_changes_the_architecture_of_new_tasks`.
