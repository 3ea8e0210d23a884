# hang-942: a round with enough listed votes waited 960 s for a holder that could not decide

- **Found by:** simulator seed 205606 on a developer's tree, once [hang-941](hang-941-tunnel-hides-a-loss-that-it-cannot-repair.md) was fixed.
- **Symptom:** The layout's only server received no full-sized packets. The three other servers and the outbound-only peers were a quorum, a checkpoint had listed nine of ten votes, and nothing was proposed.
- **Cause:** A proposer without a role delays its abort while outbound-only peers still reach the layout's servers, so that two sides do not abort each other's attempts.
  The delay was the longest, 960 s, unless a voter asked this side for an admission. A listed voter asks nobody.
- **Fix:** Listed votes that meet the quorum and the participation target count as waiting, from one straggler timeout on: a side that can decide has closed the round by then. The delay still doubles with each attempt.
  The seed's round is then final at 416 s, with all nine votes (simulated).
- **Cost:** If the other side needs over 30 s more for its tally, its attempt can be aborted. Its votes are then recovered through the tunnel.
- **Test:** `test_listed_quorum_of_votes_does_not_wait_for_a_holder_that_cannot_decide` in `tests/simulation/test_split_servers.py`. Without the fix, its round is open after 400 s; with it, it is final after 83 s (simulated).
