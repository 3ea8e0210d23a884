# A renamed marker tells a restart from every copy

## Problem

Four witnesses and a status *copied* still let restores change final labels (disk-1, disk-52, disk-300, disk-301), and let `chown -R` or a
logout stop a network (disk-302). Two facts caused all five:

- A copy counted as a restart once every server had answered, so that a moved network needed no step. A restore of all servers has the same files.
- The only evidence inside the directory was a ctime. `chown` and a restore in place both change that and nothing else, so records in
  `/dev/shm` and `/var/tmp` had to tell them apart. Containers and systemd delete those.

## What file systems keep

Tried on Linux 7.3 with loop devices, for an empty file `c-1` that was copied, and then renamed to `c-2`:

| operation | ext4 | XFS | Btrfs, tmpfs | overlay on ext4 | ext4, 128-byte inodes |
| --- | --- | --- | --- | --- | --- |
| rename, `chown -R`, remount (not tmpfs) | same inode and birth time | same | same | same | no birth time |
| `rm -r`, then `cp -a` | **same inode**, new birth time | both new | both new | **same inode**, new birth time | same inode |
| `tar -x` over it | **same inode**, new birth time | **same inode**, new birth time | both new | **same inode**, new birth time | same inode |
| `rsync --inplace --delete` | **same inode**, new birth time | both new | both new | **same inode**, new birth time | same inode |
| `cp -a` over it | `c-1` and `c-2` | the same | the same | the same | the same |

So an inode number is no evidence, and a birth time misses only the last row, where the name shows it. Each new tmpfs has a random `f_fsid`.

## Decision

`state/commit-N` is renamed at each commit, and the header has its identity. A disk is restored if the identity differs, or if any witness has
a higher count. The status *copied* is deleted from the quorum rule, the freshness reply and the models.

| option | why not |
| --- | --- |
| Birth time and inode of the database alone | `cp` over the files keeps both. |
| Rename once for each process, or once a second | A backup of a running peer then has the live name, and passes after a crash. |
| The marker beside `state/`, in place of `commits` | One witness fewer, but a container that has only `state/` on a volume would lose it at each start. |
| No `commits` | The manual tells operators to move `state/` away. Moved back, it has its own valid marker. |
| No host record, and the boot id in the header as the proof of a current disk | A volume that is unmounted, rolled back and mounted again would be *proven* current, where the record shows the rollback. |
| The proof stays in `/dev/shm` | logind deletes it, and 2 of 3 peers then stop after a plain restart. |
| The host record's boot is the boot id alone | The snapshot of a system container includes `/var/tmp`, and has its host's boot id. The id of its `/dev/shm` is new. |
| `cluster export` vouches for its copy | An export that is kept as a backup would pass. |
| Every database of formats 1 to 3 counts as wiped | Safe, but each upgrade from 0.2.0 would need `cluster recover`. |

The first plan was to drop the host record altogether. It stays because it is the only evidence of a volume's rollback, and the only proof
for 2 of 3 peers. Three witnesses remain of four, and one rule covers all their counts.

Checked on three real peers: a Btrfs snapshot, a copy of format 6, a directory that had run in an overlay's lower layer, and an XFS image that was
rolled back on the same host count as restored. An upgrade in place, and a remount of Btrfs or an overlay with `chown -R` in a new container, do not. 2 of 3 peers
continue after `/dev/shm` is emptied, and after a remount.

## Cost

- A rename and an `fstat` in each commit, for one record fewer; outbound-only acceptors now write theirs to `/var/tmp`.
- Servers move in turn, or need one `cluster recover`.
- `cp -r` or `tar` of a running peer can complain that the marker has vanished. That copy spans a commit, and may be torn.
- A sticky host record of a deleted peer stays: one block.

## What remains

- A volume's snapshot, restored where no later host record exists, equals a reboot. A never-run directory equals one that waits for its first start.
- A rename is not synced. If a power loss undoes all renames since a backup, and that backup is then copied over the files, only the host record can show it.
- A rollback that includes `/var/tmp`, without a restart of the machine or container (`zfs rollback`), is like a resumed snapshot.
- Format 1 has no time in its decisions, so a plain `cp` of it passes. So does a database of formats 1 to 3 that is written over a file older than its last decision.
