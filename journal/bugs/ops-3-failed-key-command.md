# ops-3: a failed key command had taken effect without saying so

## Found

The operator tester, a model. After `keys rotate --output /dev/full`, devices were signed with a key that the network
did not know.

## Cause

The ledger records an order before the output publishes it, and the error named only the output.

## Fix

After any failure or interrupt, the command compares the ledger with its earlier content. If it has a new order, the
message names that, and the two commands that finish it.

## Cost

None expected; not measured.

## Test

`tests/cli/test_command_effects.py`: `test_failed_key_command_says_how_to_finish`.

## Attempts and wrong guesses

Writing the output first was rejected. After a crash, a retry would replace the waiting key, and the published order
would rotate the network to a key that nobody has.
