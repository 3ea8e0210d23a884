# leads-4: `cluster recover` timed out behind the ballots of peers without a quorum

## Found

The tester of suspected losses, a model, on real processes. Three of seven backups had the last round only as an accepted proposal, and the other disks were empty. 4 of 10 recoveries timed out after 120 s.

## Cause

The regular proposer keeps polling without a quorum, and outbids any higher ballot at its next poll. A recovery needs every server, so one such ballot between its two phases defeats it. It then waited 10 s for an Accept that could not finish,
and backed off as in a duel. The pre-vote does not protect it, since the operator's server need not be an elector. With an adopted proposal, the rival also claims the highest priority.

## Fix

The counter of a recovery's ballot is a multiple of 65,536. A proposer whose own poll has found no quorum starts no ballot for 10 s after it has seen one. A recovery that is preempted starts again at once.

A flag in the request would be plainer, but a server of 0.3.0 would refuse the message. Faster retries alone cannot help if a phase lasts longer than the rival's interval of polls, as with a slow disk.

Of 200 simulated recoveries of that network, the longest took 39.5 s before and 5.5 s after. The median was 4.5 s in both.

## Test

`tests/simulation/test_recovery_ballots.py`. Without the fix, its case with server 0 and a slow disk has no decision after 60 s.

## Cost

If a quorum returns just after a recovery's poll, the regular proposer can wait up to 10 s. A proposer that has a quorum never waits.
