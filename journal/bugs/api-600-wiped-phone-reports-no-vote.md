# api-600: a wiped phone is ready and reports no vote

It is open. The [review of the ported tests](../decisions/ported-fault-tests.md) found it: a port had moved an assertion on the status behind a second submit.

A phone's vote is admitted, a checkpoint lists it, and the phone restarts with an empty disk. Once it is ready, its status has `vote: none`; while it ran a peer, it had `admitted`.
The vote still counts: the same vector is acknowledged, after which the status is right, and another vector is refused.

The cause was not traced, and no fix was tried. `test_ready_voter_that_missed_its_admission_reports_it[False]` is expected to fail.
