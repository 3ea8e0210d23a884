# page-55: the critical alert missed a stall, and fired in a healthy network

**Found by** the tester of the operator's tools, a model, with promtool on real scrapes.

**Symptom.** After 3 of 5 servers had lost their disks, only a warning fired. A removed server that kept running raised
`TallynetQuorumUnreachable` for 3 healthy peers.

**Cause.** The rule compared the highest `reachable_peers` with the highest `decision_quorum`. Peers with lost or restored disks are reachable
but no quorum, and a removed peer exports the gauges of an old registry. `TallynetQuorumMarginLow` and `TallynetRoundStalled` used those too.

**Fix.** The alert fires if no peer has one of the four healthy causes. `no_quorum` alone would miss a network whose peers all stay at
`catching_up`. The margin compares each peer's gauges with its own, and a removed peer's votes do not count.

**Cost.** The alert also fires if every scraped peer catches up for 2 minutes. Its summary has no count.

**Test.** The last four cases of `tests/operations/alert_cases.yml`.
