# ops-7: `stop` ended another network's peer, and `export` copied a running one

## Found

The operator tester, a model. A container had another directory at the same path. An embedded peer has no command line
of its own.

## Cause

Peers were recognized by the path in their arguments, resolved in the caller's mount namespace.

## Fix

On Linux, a `peer run` process belongs to the directory whose inode it has locked or, before that, whose path it sees.
`start`, `stop` and `export` also test each directory's lock, and fail if a process that they cannot stop holds it.
`export` holds the lock while it copies.

## Cost

None expected; not measured.

## Test

`tests/cli/test_command_effects.py`: `test_stop_finds_a_peer_by_its_lock_and_not_by_its_path` and
`test_commands_recognize_an_embedded_peer`.

## Attempts and wrong guesses

`/proc/locks` was rejected: on overlay and btrfs file systems its device numbers are not those of `stat`, and a process
that is starting has no lock yet.
