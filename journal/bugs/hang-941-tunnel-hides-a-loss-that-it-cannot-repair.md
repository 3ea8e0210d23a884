# hang-941: a holder behind the tunnel prevented the abort for data that the tunnel does not fetch

- **Found by:** simulator seeds 78078 on `85c839ae`, and 205606 on a developer's tree.
- **Symptom:** With partial links, a checkpoint recovered votes, and the round then waited for over 500 s, until the tally's timeout.
- **Trace of 78078:** An abort released cell 0 and listed cell 1, whose closed set no reachable server had. Its executor reported that each 2 s, with ten silent servers.
  Two of those held cell 0, and answered the proposer through the [tunnel](../decisions/holder-tunnel.md). So the proposer took the search for inconclusive, and waited for another executor.
  The executor did not refuse, since the proposer had named all ten as unreachable. In 205606 it was the closed set of a later height, on the same holder.
- **Cause:** A tunneled holder counted as reachable for every report of a loss. But the tunnel fetched only votes of a height with a released cell: no closed set, no blob of a sum, and no other vote.
- **Fix:** It counts only for those votes. Any other loss causes its abort after 6 s, which releases that cell, and the tunnel then recovers its votes.
  With only this change, round 4 of 78078 is final at 414 s instead of after 855 s, with 26 votes (simulated). 205606 also needed [hang-942](hang-942-listed-quorum-waits-for-a-holder-that-cannot-decide.md).
- **Wrong guess:** The 250 requests and refusals a second of 205606 looked like a loop. They are the 128 SUM tasks of a fold, each of which asks three executors in turn, with the usual backoff. They end with the stall.
- **A mistake of the first fix:** It applied to a stored sum too, which an abort drops and does not recover. A tester, a model, saw that by reading. Keepers that answer through the tunnel keep the sum again,
  and the tunnel now fetches its blobs after an abort (`test_keepers_behind_the_tunnel_prove_no_loss_of_the_sum` in `tests/simulation/test_holder_tunnel.py`, and `tests/simulation/test_listed_quorum.py`).
- **Test:** `test_listed_quorum_of_votes_does_not_wait_for_a_holder_that_cannot_decide[True]` in `tests/simulation/test_split_servers.py`.
