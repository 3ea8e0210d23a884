# Damage, lost commits and read errors

## Problem

Release 0.1.0 had one answer to damage, an empty database, and no answer to lost commits.

- One flipped WAL bit on two of five peers let a final round be decided again. SQLite ends the WAL at
  the first wrong checksum, and reports nothing.
- Three flipped bits in old labels wiped three of five peers, which stopped the network.
- SQLite maps the `EIO` of a read to `SQLITE_CORRUPT`, so one of them discarded an intact database.
- After `rm -r state`, commits to the unlinked files kept succeeding.

## Lost commits

| option | misses |
| --- | --- |
| Parse the WAL, and look for an intact commit after the first bad frame | damage in the last commit; a deleted or truncated WAL |
| A second, unsynced commit after each commit, as a marker | a deleted WAL; a marker can be torn while the next commit is whole |
| An fsynced counter in a second file | nothing, but it doubles the fsyncs |
| **An unsynced counter, written after the commit's fsync** | damage to commits of the last seconds before a power loss |

The counter can lag but cannot lead, so it raises no false alarm on a disk that honors fsync.

With the counter alone, damage to the last frame of the WAL would wipe the peer. A power loss can do
that to every peer at once, since the next append shares a sector with that frame. The URI parameter
`psow=0` makes SQLite repeat the last frame of each commit, which costs one more frame of 4,120 bytes.

Closing a writable connection checkpoints and deletes the WAL, with the frames after the damage. So
verification uses a read-only connection, and the quarantined WAL is byte for byte the damaged one.

## Damage

The peer copies the rows that match their checksums to a new file. The question is which rows are
gone, since the key of a damaged row cannot be trusted. The index of the primary key is a second copy
of the keys: if it has as many as the header counts, and all intact ones, the difference is exact.

| lost | the peer is wiped |
| --- | --- |
| labels, fragments, closed sets, its own votes | at no height |
| acceptor state | up to that height |
| a decision | up to the last decided height; it resumes at the gap |
| the header, the identity row, commits, or unknown rows | until a poll bounds it, as with an empty disk |

Labels are deltas. Dropping those that depend on a lost row was the first idea, but with one flipped
bit on each peer it destroys every copy of the later rounds. They stay, and the missing base is fetched.

7,877 variants of one file (every bit of the file header, the schema and the page headers, some cells,
zeroed pages) returned no wrong row, and none vouched for lost state. One kind was found only by this
run: a file version above 2 at offset 18 makes SQLite open the file read-only, for ever.

## Read errors

A failure counts as damage only if the files can be read with `pread`, and a second verification fails
too. A sector that stays unreadable therefore keeps the peer down until someone deletes `state/`. That
is the price of never discarding data that a loose cable hid.

With `strace` injecting one `EIO` into each of the first 12 reads of the database in turn, 0.1.0 discarded
it 6 times and exited 6 times. Now the peer starts with all of its rows 12 times.

## Cost

CPU time of a commit of one 500-byte row, 1,000 commits, alternately, on a busy shared machine: 0.86, 0.50,
0.65 ms with 0.1.0; 0.57, 0.69, 1.04 ms now. The additions are one frame, eight `stat` calls and the counter.

## The stored networks

A network of 24 peers detected only 3 of 8 edits to placement constants: on loopback the peers correct their
link rates, and small cells round most constants away. `tests/formats/test_placement.py` therefore pins the
placement of 132 larger and smaller fleets, with digests from 0.1.0.

## Can a flipped bit give a slice that decodes to other classes?

| where | what detects it | test |
| --- | --- | --- |
| disk | the row's CRC-32, which covers its key | `test_any_damage_to_the_file_is_repaired_or_harmless` |
| wire | the record's authentication tag | `test_frame_with_a_flipped_bit_is_not_delivered` |
| parity | a rebuilt vote is compared with its id | `test_flipped_bit_in_the_parity_of_a_lost_slice_changes_no_tally`, which gives wrong labels without that comparison |
| RAM | nothing | |

A CRC-32 in each slice, over its bytes and its reference labels, was built. With it, a slice that was altered in a holder's
memory was restored like a lost one. It was dropped: it costs 4 bytes a slice and a new stored format, and closes no class of
fault, since a bit can flip in the count or in a merge just as well. The check that would cover those is linear: each voter
hashes its vector as a sum over (probe, class), the cell's log records it, and the root compares the sum with the tally's. It
was not built, because it changes the log and cannot tell which peer erred. Faulty RAM counts as a peer that lies.
