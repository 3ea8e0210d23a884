# ops-11: two devices with one index were taken for one key

## Found

The operator and leads testers, models. The registered device could fall silent for 10 minutes.

## Cause

The transport remembered every replaced process of an index, whatever its key.

## Fix

It remembers a process only if one with the same key replaces it.

## Cost

None expected; not measured.

## Test

`tests/cli/test_command_effects.py`: `test_devices_with_one_index_and_two_keys_are_no_duplicate_key`.
