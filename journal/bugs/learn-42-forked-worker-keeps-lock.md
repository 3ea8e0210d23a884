# learn-42: a forked worker locked a loop out of its own checkpoint

## Found

The clients tester, a model. A `DataLoader` with persistent workers made the second `run_round()` fail. The fix of
learn-19 had caused it.

## Cause

A forked child shares the open file description that holds the lock.

## Fix

After a fork, the child replaces every descriptor of `lock_exclusively` with `/dev/null`. That covers the lock of an
embedded peer too.

## Options that were rejected

An explicit unlock would leave the lock with the orphaned workers of a killed process.

## Cost

None expected; not measured.

## Test

`tests/runtime/test_files.py`: `test_forked_worker_does_not_keep_a_lock`.
