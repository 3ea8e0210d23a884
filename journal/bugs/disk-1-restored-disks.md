# disk-1: a restored disk changed final labels

## Found

The documents admitted it. A model tester showed four ways on real processes: 2 of 5 peers restored; all servers; one
restore and one wipe among 3; and the first disk of a network that began with one acceptor.

## Cause

Nothing outside `state/` knew its age, so a restore had the status of a restart, and quorums tolerate only M of those.

## Fix

`runtime/witness.py` classifies the disk at start, and `Freshness` stores the result with the next commit.

| evidence | finds | status |
| --- | --- | --- |
| `commits`, beside `state/` | a restored `state/`, also in place | wiped |
| records in `/dev/shm` and `/var/tmp`, by path | a directory or a volume that is restored where it was | wiped |
| the ctime of an empty file, recorded in the header | any other copy | *copied* |

A copy may have been moved, so it cannot count as wiped for good. It counts once every server has answered with a disk: one that
remembers more would be at a later height, or report its proposal. The commit count continues from the witness after a restore.
Otherwise a later backup would pass after an earlier one had been recovered. `spec/decision.pml` has both statuses.

## Options that were dropped

| option | why not |
| --- | --- |
| The database's inode and birth time | `cp` over the files keeps both, ext4 reuses inodes at once, and Python 3.11 has no birth time. |
| A changed ctime means a restore | `chown` would stop a network. It means only "copied". |
| One record for each key, whatever the path | Trying an upgrade on a copy would stop the original. |
| `cluster export` marks its copy as current | An export that is kept as a backup would pass. |
| Copies wait for every acceptor | A moved fleet with one phone switched off would never start. They wait for every server. |
| Copies cause no renewal, unlike wiped peers | The first version. With one of five servers dead, the second move in turn stalled. |

## What remains

Two pairs of histories leave the same bytes on every reachable host, so no protocol can stop in one and go on in the other.

- Whole directories are restored on new hosts, for every server that knew a round. A move of those servers at the time of the backup
  gives the same files, and must go on with no step.
- More than M volumes are rolled back and attached to new hosts, or together with the host's `/var/tmp`, while the peers that remember are
  down. A reboot gives the same files, and must go on.

Both need a record that is kept elsewhere, and the brief allows no coordinator. Each has a test that is expected to fail, in
`tests/simulation/test_incarnations.py`.

## Cost

Up to three unsynced writes of 32 bytes in each commit (see disk-2), and two small files outside the peer directory.
Restoring most peers now needs `cluster recover`, even if nothing was decided since the backup. A moved directory counts for no majority while a
server is down. If a holder fails before the first decision after a move of all peers, the cell waits 30 s for an abort.

## Test

`tests/operations/test_restores.py`, `tests/simulation/test_incarnations.py` and `tests/consensus/test_copies.py`. The
random scenarios now include detected restores and copies. `tests/runtime/test_divergence.py` relied on the bug to fork a network, and
now orders a recovery.

## Second fix

The first pair above was a choice, not an impossibility: a move need not go on with no step. Every copy of a directory that has run now counts as
wiped, and the status *copied* is gone ([the marker](../decisions/commit-marker.md)). The birth time that the table rejects is available through `statx`,
and a file name covers `cp` over the files. `test_all_directories_are_restored_on_other_hosts` passes. The second pair is impossible, and is a limit in the README.
