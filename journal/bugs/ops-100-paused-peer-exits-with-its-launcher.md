# ops-100: a peer that was paused when `cluster start` returned exited

## Found

The tester of the core, a model. It may explain an earlier lead, a server whose process was gone after a pause; that run was not kept.

## Cause

Each peer had its own process group in the launcher's session. The launcher's exit orphaned the group, and the kernel sends SIGHUP
to an orphaned group with a stopped member. A peer stops at SIGHUP.

## Fix

Each peer gets its own POSIX session. The demo's learners keep their groups, since they must not outlive the demo.

The first fix used `posix_spawn(setsid=True)`. Its tester, a model, showed that conda-forge's Python lacks that, so `cluster start` always failed there.
The launcher now uses `subprocess`.

## Test

`tests/cluster/test_launcher.py`: `test_paused_peer_outlives_its_launcher`.
