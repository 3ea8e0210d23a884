# operator-15: `cluster recover` on a healthy network made phones discard their votes

## Found

The tester of the operator's tools, a model, on real processes. A checkpoint fell into the command's run, in one of up to 12 tries.

## Cause

The command took any higher height for a recovery. It could not look only for recovery decisions, since a recovery's ballot can adopt an ordinary proposal.

## Fix

The server remembers the heights at which such a ballot has proposed, and reports them, also to a repeated command. I rejected a file of intent in the operator's directory: a command that is killed on a healthy network would leave it, and a recovery months later would void all rounds since.

If the ballot only adopts a proposal, the command is killed, and that server restarts before the repetition, no list is published. Phones with another result then stop with an error.

## Test

`tests/operations/test_recovery_lists.py`: `test_decision_during_the_command_is_no_recovery`.

## Cost

None.
