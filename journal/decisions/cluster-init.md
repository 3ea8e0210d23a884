# Rosters, and 40,000 peer directories

## Size and time

Each directory had its own copy of the genesis, which is over 100 GB at 40,000 peers. It is now a hard link,
with a new copy after 1,000 links. A small genesis stays a copy, so that damage to one peer's file stays there.

| durability, on a shared 32-core machine with ext4, one run | 4,000 peers | 40,000 peers |
| --- | --- | --- |
| an fsync after each file, 16 threads | 19.9 s, 41 core-s | not run |
| write all in one thread, then fsync each in 16 threads | 4.6 + 6.3 s | not run |
| **write all in one thread, then one `syncfs`** | not run | 35.8 s, 1.2 GiB of disk, 132 MiB of memory |

The threads were meant to hide fsync, but cost more CPU than the work. The space check measures the first
directory instead of estimating it, so it follows the file system's block size.

## Interruptions

Deferring signals around a clean-up leaves a window before it. The handler instead ignores a signal while a
`KeyboardInterrupt` is being handled. A handler that fires only once was rejected: if a finalizer swallows the
exception, nothing but SIGKILL ends the process. After SIGKILL, the next run removes staging directories that
nobody has locked. A mount point cannot be renamed over, so an existing directory is filled in place; a SIGKILL
between those few renames leaves it incomplete until the next run (`ops-20-interrupted-init.md`).

## Rosters

Beautiful Soup's `UnicodeDammit` decodes the file: a byte-order mark, else UTF-8, else Windows-1252. Statistical
detectors were not tried, because a roster has too few accented letters to go on. Another single-byte encoding
reads as Windows-1252, so `init` prints the cohorts.

`csv`'s strict mode finds an unclosed quote, but also refuses a space after a closing one, and misses two stray
quotes that enclose rows. So the reader checks for the end of the file inside a cell, and for a record of which
several lines have ports.
