# guards-7: each presence scanned all running phones

## Found

The tester of the guards, a model. When 3,900 phones that had voted renewed together, the gateway used 4.4 to 5.4 s of CPU time instead of 2.

## Cause

While no phone was awaited, each request scanned all of them, so that the first awaited one would be reported at once.

## Fix

That phone is reported by itself, and the scan runs at most every 0.2 s.

## Cost

None.

## Test

`tests/gateway/test_presence.py::test_phones_without_an_open_vote_cause_no_scan_each`.
