# Storage

## Problem

Nothing may be acknowledged before it is fsynced, and an acceptor that silently forgets a row can
break agreement. A disk that is known to be lost is safe, so any doubt has to become that case.

Figures are from a 32-core AMD EPYC virtual machine that was running other work, with SQLite 3.40.
Its virtual disk syncs in well under a millisecond, so the wall times do not transfer to a phone.

## Journal mode

300 commits of 500-byte rows through the writer thread; three runs each, alternately. Milliseconds
per commit:

| mode | rows | CPU | wall |
| --- | --- | --- | --- |
| **WAL, `synchronous = FULL`** | 1 | 0.46, 0.31, 0.38 | 0.77, 0.53, 0.65 |
| | 10 | 0.52, 0.43, 0.47 | 0.69, 0.58, 0.64 |
| DELETE, `synchronous = EXTRA` | 1 | 0.90, 0.92, 0.89 | 1.73, 1.86, 1.76 |
| | 10 | 1.03, 1.07, 1.03 | 2.00, 2.20, 2.06 |

WAL also lets the loop's thread read during an fsync (11 µs a row). The cost is per commit, not per
row. In the `keyboard` workload at 100 peers (one run), a peer made a mean of 9.6 commits a round and
at most 12, so the driver adds no delay to enlarge batches.

## Durability

- SQLite's `PRAGMA` documentation says that WAL with `NORMAL` can lose commits at a power loss, that
  `FULL` syncs the WAL in each commit, and that `EXTRA` adds something only in DELETE mode.
  `fullfsync` is off by default and matters on macOS.
- `unixSync` in SQLite's `os_unix.c` syncs the directory once for a new journal file. `strace` confirms
  the order: `fdatasync` of the WAL, of `state/`, and of the WAL again before the first commit
  returns, then one for each commit.
- SQLite knows nothing of the directories above, so the runtime syncs those. A new database is
  written under another name, synced and renamed.
- A process killed between its write and its fsync leaves a commit that the next process can read
  but that is not durable. A checkpoint at start syncs it before the peer acts on it.

No test here cuts the power.

## Assumptions checked against SQLite, the kernel and asyncio

The sources were `wal.c` and `sqlite3WalDefaultHook` of SQLite, its documentation of
`sqlite3_wal_checkpoint_v2`, and experiments with SQLite 3.40.

| assumption | finding | change |
| --- | --- | --- |
| The database is in WAL mode | Only the file says so. A file that was switched to rollback mode, as a restored copy can be, was used as it was, and there `FULL` does not sync the directory after a commit. | The mode is set and verified at start. |
| The checkpoint at start has synced what a killed process left | A checkpoint that a reader blocks reports that in its result row, and raises nothing. The row was ignored. | The start is refused. |
| A retry after a failed fsync is sound, although Linux may have marked the pages clean | With `strace -e inject=fdatasync:error=EIO`: the row stays invisible, and the retry writes every frame again at the same offsets before it syncs. | None |
| A failed checkpoint loses nothing | The automatic checkpoint's error is discarded. The WAL keeps the commits and grows until a commit fails, which is reported. | None |
| `os.fsync` reaches the medium | Not on macOS. SQLite had `fullfsync`, but keys and new databases did not. | `F_FULLFSYNC` in `files.py`; not run on macOS |
| Cancelling a write stops it | A thread cannot be cancelled. Closing the storage joins it, and a stopped driver ignores the result. | The write no longer has a task. |
| Cancelling a request withdraws nothing | A handler is cancelled only while it waits, and each call into `Peer` is synchronous. uvicorn does not cancel on a disconnect, and answers a cancellation with a 500. | `server.py` does the first and prevents the second. |
| A peer with a full disk says so | It reported `ready` beside `storage_error`, with no connections. | It reports `catching_up`. |

The injected error does not drop pages as a failing device does. A file system that loses an earlier,
synced block on such an error causes a rollback or detected damage, as below.

## Detecting damage

| fault | what detects it |
| --- | --- |
| changed key or value | CRC-32 of each row, at start and in each read |
| index that disagrees with the table | `integrity_check` at start; `quick_check` omits this comparison |
| row missing at start | the row count in the header row, written in each commit |
| row missing later | an in-memory index of the keys, with 8 bytes for each name |
| damaged or missing WAL | the commit counter; see storage-faults.md |
| an older copy of `state/` | nothing: it is a rollback, which the quorum rule tolerates within its bounds |

Checksums alone were the first idea, and are not enough: a flipped bit in a key makes the lookup
miss, and a miss has no checksum. A sum of checksums for each table and number would catch it, but
needs a read of each replaced row, and races with the writer thread. The key index is changed only
on the loop's thread, and answers a lookup of an absent key with no query.

The format version is in the checksummed header row, not in `PRAGMA user_version`, where one flipped
bit would read as "newer version" and stop the peer for good. The header also names the owner: the
`state/` of another peer would otherwise supply that peer's promises.

The test flips one bit at each of 360 offsets, among them the whole file header, and truncates the
file at four lengths. Each variant is reported as damaged or returns every row unchanged.

The check at start reads everything: 74 to 79 ms for 13,100 rows in 17.7 MB, the size of 100 rounds
with incompressible labels. Labels are kept for ever, so this time grows with the network's age.

After damage the peer restarts inside its process. Exiting would be simpler, but nothing may be
there to start it again.

## Creating 1,000 peer directories

Each database is built in memory and written as one file, already marked as WAL. With seven fsyncs a
peer, 1,000 directories took 3.6 s on one thread and 2.2 s on four (one run each).
