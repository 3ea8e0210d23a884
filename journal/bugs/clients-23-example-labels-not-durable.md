# clients-23: a power loss emptied the labels of the Java example

## Found

The second tester of the clients, a model, on a real file system. `labels-1.txt` was empty, and the next visit began with round 2.

## Cause

The library fsyncs that a round is delivered. `CommandLinePhone` did not fsync the labels, and neither interface said that it must.

## Fix

The example replaces the file atomically and durably, and deletes replaced rounds. Both `Application` interfaces state the contract.

## Test

`tests/clients/test_stored_state.py`: `test_java_example_fsyncs_its_labels_before_the_state` and `test_java_example_deletes_the_labels_of_replaced_rounds`.

## Cost

Two fsyncs for each round, in the example.
