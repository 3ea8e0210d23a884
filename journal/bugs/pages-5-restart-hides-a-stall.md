# pages-5: a restart hid a stall for a whole period

## Found

The tester of the pages, a model, in a browser. After the watched server restarted, the alert of a stalled round gave way to the usual wait.

## Cause

The time of the last advance was in one process's memory. It was also reset whenever the peer was not ready.

## Fix

The peer saves the round, attempt and counts with the time since which they have not changed, in `state/pause.json`. If it finds the same counts later, the pause continues. Other counts void the record, so an old or restored file is harmless.

## Cost

One small unsynced write after each pause of over 10 s.

## Test

`tests/operations/test_diagnosis.py::test_restarted_server_reports_the_same_stall`.

## Attempts and limits

The proposer could report the pause, but it restarts too, and that would change a message. A server with a new disk still starts a new period.
