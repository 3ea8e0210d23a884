# ret-52: the server with the only copy reported null once the shares were assigned

## Found

A tester, a model, on the fix of ret-31. Two of three servers returned from an outage, got shares by an abort, and failed again during
the copy. `first_missing_round` was null on all running peers, and replacing the third disk lost every tally.

## Cause

`lacks_margin` reads the layout, which shows who must store a fragment, not who has. Only the stopped servers knew that they lacked
theirs. The same held for a server that had joined or had a new disk.

## Fix

`share_confirmations.py`: each server of an old cell reports its round until the servers that must copy fragments of it have answered a
`ShareRequest` with their share on disk. A twelfth may be silent, as at an admission. A leaving holder waits too. A server with a new
disk announces that. An abort, which records no list of such disks, makes cells of under 12 servers confirm anew, and so does a new
assignment. What a server has proven lost counts as stored.

Costs: two message types. Confirmations are in memory, and servers pass them on. If all that had one restart while its author is down,
the round is missing until that server returns or a decision omits it. A disk that is replaced while its server stays down is known to nobody.

Failed: confirmations from their authors alone. A restarted server then waited for one that had stopped long after its repair (seed 158).

## Test

`tests/simulation/test_share_confirmations.py`. On 3 real servers and 9 phones, the status now stays set; if the servers fail after
their repair, it is null and the tallies survive.
