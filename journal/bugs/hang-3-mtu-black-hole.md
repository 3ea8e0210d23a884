# hang-3: a counting holder behind a path MTU black hole stalls the round

**Found by** the consensus tester and the history tester, both models.

**Symptom.** One of ten servers received no packet above 1,400 bytes. It kept its COUNT task for up to 295 s.

**Cause.** Its fragments stalled each connection. The transport dialled again, the handshake and the pings were small, and so
the suspicion was cleared. Peers that sent it only requests never suspected it.

**Fix.** `PathChecks`, in the failure detector. A check is a ping and a pong with 1,500 bytes of padding each. A server sends it to a
server that has been awaited in any role for 15 s, and to a watched one whose suspicion was cleared twice in 30 s. While a check is
unanswered, only its pong clears a suspicion. The black hole thus becomes a cut link, which each role already handles.

**Why no deadline.** A deadline on a task cannot tell a slow link from a broken one, and each level of the task graph would multiply
the redundant work. A check has none: it fails only through a suspicion that its stalled connection causes.

**A failed first version** let every peer check, and padded each ping while a check was unanswered. In seed 7200747, 242 phones
made three slow servers send 9 MB of pongs instead of 0.8 MB, and the round never ended. Now only servers check each other, with
backoff. For the paths of phones, see [hang-44](hang-44-mtu-black-hole-at-a-delegate.md).

**Cost.** 3 KB for each awaited role every 30 s of a long wait, and 2 or 3 bytes in each ping and pong. A path that carries only
small packets now counts as cut even if the task's frames would fit.

**Tests.** `tests/simulation/test_lagging_peers.py`, which impairs each of 12 peers in turn, and the seeds' phase with partial links.
