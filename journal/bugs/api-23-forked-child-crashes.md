# api-23: a forked child of a process with embedded peers crashed at its exit

## Found

The clients tester, a model. The child ended with SIGSEGV.

## Cause

gdb showed libuv's destructor joining the threads of its pool, which a child does not have. uvloop starts that pool to
resolve even IP addresses, in `create_server` and in `sock_connect`.

## Fix

Listeners are bound by the standard library, and the embedded peer's loop names the socket type, with which uvloop
parses an address itself.

## Cost

None expected; not measured.

## Test

`tests/operations/test_embedding_concurrency.py`: `test_forked_child_exits_normally_and_leaves_the_peers_running`.

## Attempts and wrong guesses

The first attempt changed only the listeners. A breakpoint on `uv__work_submit` then showed the dials.
