# hang-44: a delegate that receives no full-sized packet from the phones stalls the round

**Found by** a model developer, once, while fixing [hang-3](hang-3-mtu-black-hole.md).

**Symptom.** 3 servers and 7 outbound-only phones; packets above 1,400 bytes from the phones to their delegate are dropped. On real
processes, no vote was admitted in 150 s, and the status reported 10 reachable peers.

**Cause.** The upload stalls its connection. After about 2 s the phone's `PathMonitor` finds that a handshake succeeds, and replaces the
connection, which clears the suspicion before any role sees it. The delegate then asks for the vote again. Phones did no path check, and each
repeated upload restarted the delegate's timeout of 60 s.

The simulator could not show it: it replaced a phone's connection only once the stalled *frame* could pass, so its phones suspected the
delegate after 4 s. 504 simulated runs passed before that was corrected; after it, 25 of 132 stalled.

**Fix.** A path to or from a phone is checked too, but only if its suspicion was cleared twice in 30 s and the last one came from a failed
connection. A timeout, which an overloaded server causes, and a peer's exit start no such check. A repeated upload to one delegate keeps the
time of the first. The real round takes 15 s, or 21 s if the leader's path drops large packets too.

**Cost.** At most one check of 3 KB in 30 s for each awaited peer whose connection keeps failing. A phone all of whose paths drop large
packets can now count as cut off, as a server does.

**Tests.** The last two of `tests/simulation/test_lagging_peers.py`. A simulated `Cut` now has a `path_mtu`.
