# learn-101: `TorchLearner` failed late or obscurely on three kinds of input

## Found

The second clients tester, a model. A module whose `get_extra_state` returns a dict, a lazy module, and integer probes with float private rows
each raised an error that did not name the cause. Nothing wrong was voted.

## Cause

The adapter took each `state_dict` entry for an initialized tensor, and chose the dtype of an input from that input alone.

## Fix

Integer inputs are converted if the private rows are floats. If only one of probes and private rows is float otherwise, the constructor tries the module on the probes' dtype.
It refuses state that is no tensor, since checkpoints have no pickles, and an uninitialized lazy layer, since a bridge needs the initial values.

## Test

`tests/learning/test_module_inputs.py`.
