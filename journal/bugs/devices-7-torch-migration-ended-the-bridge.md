# devices-7: the documented migration of a `TorchLearner` ended its bridge

## Found

The tester of the devices, a model, followed the manual: `change_task` called `__init__` again, with the trained module. Each later round merged no row.

## Cause

`__init__` describes the module's initial values, and took the trained ones for them.

## Fix

A second `__init__` with the same module and shapes keeps the first description, unless the module now matches the new task's bridge. The report suggested only a sentence in the manual, but the obvious program should work. The manual covers other shapes.

## Test

`tests/learning/test_module_structure.py`: `test_learner_keeps_its_bridge_if_it_is_constructed_again_with_its_module`.

## Cost

None.
