# ret-70: after a short cut, a holder lacked a vote while `first_missing_round` was null

## Found

The developer of ret-31, a model, named the gap. One of 3 servers was cut off while a phone voted. The status was null everywhere, and the
loss of the other two disks, 2 of 12, dropped the acknowledged vote. So it did if the holder had its fragment, and missed only the log entry.

## Cause

Only the holder that lacked a vote reported it, and it knew nothing until the leader had sent the log again.

## Fix

The leader marks an entry as partial if a vote in it has the receipts of too few holders for the margin. Each holder with that entry, a
majority, reports the round until enough holders have confirmed that log and their fragments (`log_confirmations.py`). Where the tolerated
loss can take a majority of the holders, the leader also waits for enough acceptors' replies to any entry; the others do once they suspect
it. A polled holder that stays behind for 12 s repairs itself.

Costs: two message types, which a round without a fault does not use, and one field in each entry. A vote that is admitted while a holder
that the margin needs is down keeps the round missing until that holder returns or the attempt ends.

Rejected: confirmations for every entry, with which a fleet that always votes would never report null. Excusing a holder whose host refuses
connections: a firewall refuses them too, while the process runs.

## Test

`tests/simulation/test_log_confirmations.py`. On 3 real servers and 9 phones, the vote was lost. Now the status is set for 4 s after the
heal, and the vote counts.
