# hang-90: no phone dialled a returned server that reached only the phones, so a connected quorum stalled

- **Found by:** the tester of votes, a model. It is a gap of [hang-42](hang-42-holder-without-servers.md).
- **Symptom:** 2 of 5 servers returned without links to the other 3. They and the 4 phones voted, and the round stayed open.
- **Cause:** A server cannot dial a phone. The phones sent heartbeats to two backups, and omitted servers rank behind those of the layout.
- **Fix:** With each heartbeat, an outbound-only acceptor pings the omitted servers among the first 8 candidates of its parent.
- **Failed:** A further copy of the heartbeat. Only the root's children learn that a server is missing, which were too few.
- **Cost:** One ping or dial in 10 s from each such phone to each such server.
- **Left:** With more than 8 servers, the omitted one can rank too low. Without that limit, every phone of a large fleet would dial
  each absent server. The server can also report `no_quorum` until an abort gives it a role, since pings are not counted.
- **Tried with the tunnels in place:** Without the limit, the case of 12 servers passes. That was not kept, since the fan-in of an omitted server would
  grow with the fleet. Tunnels do not help: they carry only the requests of a carry-over, and no phone connects to this server.
- **Test:** `test_phones_dial_omitted_servers_that_rank_behind_their_backups` in `tests/simulation/test_split_servers.py`.
- **Fixed for up to 128 outbound-only acceptors:** Each now pings up to 8 of *all* omitted servers, drawn at random, so the case of 12 servers is an ordinary test. Letting a fixed few
  peers dial each omitted server would bound its fan-in in any fleet, but it must poll a quorum over those connections, so a few do not help. Larger fleets need a route
  through another peer.
- **Fixed for larger fleets:** The server needs no quorum of its own, only a way for its vote. A hash assigns about 16 outbound-only acceptors to each omitted server, and they ping it with their heartbeats.
  If it reaches no holder, it sends its `FreshnessRequest`, `AdmitRequest` and `Upload` to a leader through one of them, in the [tunnel](../decisions/holder-tunnel.md). That leader disperses the vote.
  No detector hears of this, so the server gets no role, and no attempt is aborted. With 129 and 260 outbound-only peers, the round is final 31 to 38 s after that vote, with a straggler timeout of 30 s (simulated).
- **Failed on the way:** Uploading only on the leader's `DispersalRequest`. A leader sends none to a voter that it suspects, and awaits no vote of one. It now names itself as that vote's announcer.
- **Rejected:** Letting every peer dial the server once the quorum needs it. Its fan-in would be the whole fleet, and the abort would make it the only holder. The tunnel in small fleets too: there the abort also moves the roles to the side that has the quorum.
- **Cost of that:** About 70 lines; 16 pings or dials in 10 s for each absent server of a large fleet; one phone forwards the vote.
- **Test of that:** `test_server_that_reaches_only_the_outbound_only_peers_of_a_large_fleet_can_vote` in the same file, also with two lost leaders.
