# The checks that changed after 0.3.0

A fix that changes an existing check can hide its own failure. So each author listed such changes since `85cca663`, and models that wrote none of them read them:
the reviewers of durability, of votes, of tasks and of recovery, and a last reader. The reviewers judged by reading. The last reader also wrote the corrections that name
no commit, and no further model has read those. Earlier changes are in [weakened-checks.md](weakened-checks.md).

## Checks that had become weaker

| check | why it changed | verdict | correction |
| --- | --- | --- | --- |
| `LedgerChecker._void_sum` | A decision can now [void a lost sum](sums-after-restores.md). | It accepted the voiding of any sum. | The servers' fsynced disks must be unable to rebuild it. |
| The simulated `task restore` | A wiped disk had the only copy of an announced file, in seed 1. | It ran whenever no running server had the file, which would hide leads-7. | `TaskFileChecker`; see below. |
| The seeds' cluster version | New networks have version 8. | Only 5% of the seeds without orders still ran version 7. | The first 100 seeds also run at version 7; see below. |
| `test_compact_fragments.py` | 16 servers now get 3 slices, so it used 20. | 16 servers were untested. | They run again: with 3 slices, and with 4 at version 7. |
| `test_released_votes.py`, abandoned votes | The tunnel now counts those votes, so the test also blocks it. | The bound on the aborts was gone. | Restored; it holds. |
| `wait_for_lost_labels` | Labels are lost only once their tally is (leads-6). | A read had to provoke the report. | The test starts the folds that it had disabled, and reads nothing. |
| `test_registries.py` | Small segments exercise the new code. | The default sizes no longer ran. | Both run. |
| `test_change_signatures.py`, unsigned proposal | A refused proposal now fails a simulation. | It discarded every reported violation. | Each must name the missing signature. |
| The core of the liveness phases | A round needs [its opening registry](joins-in-a-round.md). | It got a quorum of that; the promise needs a majority. | a6799f85: the majority. Both phases still add peers for expired phones. |
| `test_lost_relays.py` | A pushed copy can precede a child's request. | One request sufficed for all children. | a6799f85: most children must request, and the others must have been sent the entry. |
| `test_accuracy.py` | New networks have other defaults. | It took the expected settings from the product. | a6799f85: literal values. |
| The expected failure of hang-801 | Its outcome varied with other fixes. | Without `strict`, it asserted nothing. | 155ea474 fixed the bug; the run is a regression test. |
| `test_visits.py`, three tests | `state` now precedes `enrollment`. | No enrollment got 429 or 503, and an extra request passed in a resumed download. | b8cb79fa: both routes are refused, and the download lists all of its requests. |

The new rule of inclusion for real processes (`checks/inclusion.py`) exempts every voter if any peer has a link fault. The reviewer of votes noted that it, and the simulator's late
voter, could not see three of its finds. The exemption remains.

## The task's file

The simulator wipes disks without the documented wait for a null `first_missing_round`, so it can destroy the only copy of a new file, and some restore is needed.
`TaskFileChecker` instead checks, once a second, the two facts from which the promise follows: a ready server without the announced file reports a missing round, and the
file is gone only if every server that had it has lost a disk since. The operator restores it only then. `test_loss_checks.py` shows that each new check can fail.

The first 118 seeds with task orders that ended passed. **Wrong guess:** the first version also required the index's "verified" flag on the disk, and failed seed 171.
That flag follows one fsync later, and a restart verifies the rows again, so the file was durable. The checker now hashes the rows.

## Seeds at version 7

Of 90 runs on `a103d76e`, seed 12 failed: under partial links, a round did not end within 600 s. After three aborts for blocked cells, the tally of recovered votes timed out,
and the next attempt stalled too. That resembles hang-613 followed by hang-702, whose [tunnel](holder-tunnel.md) needs version 8; the cause is not proven.
The seed passes on `c0a90feb`. In between, b69162ef changed the reports of blocked cells at version 7, which may only have shifted the run; the stall may remain possible.

## Accepted

- **As strict or stricter:** `test_stalled_uploads_yield_to_a_new_one` (it covers one worker), `test_steady_votes.py`, `test_recovery_route.py`, `test_cluster_init.py`, `test_authorization.py`,
  `test_demo.py`, `test_validation.py`, `test_folds.py`, and the former expected failures of `test_thin_links.py` and `test_lost_zone.py`.
- **They follow a changed promise or behavior:** the cohort minimum without non-voting peers, `test_split_servers.py`, the 300 s for an unstored recovery, `test_codec_reset.py`, `test_own_vote.py`,
  `test_storage.py`, `allows_unreachable` in `test_upgrade_orders.py`, `ENROLLING`, `omit_labels`, `KeyboardVectors.java`, `ALREADY_VOTED`, 403 `revoked` for a read, and a sentence in `test_stall_reports.py`.
- **Only the set-up or a name changed:** `test_restored_sums.py`; `test_fleet_api.py` leaves one metric to another test.

## Duplicated code

A search for runs of six or more shared lines that these commits have added to `src/` found 46 pairs. Those that were read are constructors that store their arguments, and none was merged.

## With the speed work

A tester that wrote none of them, a model, read each changed test. It found these weaker or different, and the rest as strict.

| check | change | what followed |
| --- | --- | --- |
| `test_large_rebuilds_are_spread_over_the_holders` | The limit of 2 rebuilds for each holder was given up by design: fast holders now rebuild groups of votes. | The limit is now 2 for each Mbit/s of uplink with the shipped constant and votes of 50,000 probes. That is the old limit for the test's slower holders, but a fast one may have 10. Of the test's original tiny votes, one holder takes all 13. |
| `test_voter_whose_tally_read_has_evicted_its_link_is_waited_for` | Its read came after 60 s, not 3 s, since early leases keep the link in use. | The case of 3 s is back, without the check that the link was evicted. |
| `test_large_proposal_goes_to_a_spare_and_not_to_the_standby` | It runs in cluster version 7 only. | Accepted: version 8 has another mechanism, with its own tests. |
| The simulator's check of recoveries | It excuses the votes that a round gives up after 300 s without a majority of the servers. | Accepted as the documented bound ([vote-904](../bugs/vote-904-inventory-misses-a-fetched-fragment.md)). |
