# ops-2: `keys rotate` replaced a link to the operator key

## Found

The operator tester, a model. The linked volume kept the new ledger and the old key, so it could sign nothing.

## Cause

The new key was renamed over `operator.key`. Every other file is written through `replace_file`, which follows links.

## Fix

The new key waits beside the link's target, and `replace_file` installs it. A rotation that the last release left
unfinished is still completed.

## Cost

None expected; not measured.

## Test

`tests/cli/test_command_effects.py`: `test_rotation_replaces_the_target_of_a_linked_key`.
