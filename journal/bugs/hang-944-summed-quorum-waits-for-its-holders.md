# hang-944: a round whose quorum of votes was in a stored sum waited for ever for its holders

- **Found by:** the developer of [hang-942](hang-942-listed-quorum-waits-for-a-holder-that-cannot-decide.md), a model, who varied that test.
- **Symptom:** Checkpoints had listed a quorum of votes, and recorded their sum. The three holders then stopped, or lost most of their links. Two other servers and ten outbound-only peers were a quorum, and reported "the round is waiting for votes" for as long as the run lasted, 700 s.
- **Cause:** Leaders and the proposer start on request. A listed voter makes none, and only holders reminded a leader of earlier votes. In hang-942 a fold reported its missing input, but a recorded sum needs no fold.
- **Fix:** The other servers also ask for a leader, once a height whose listed votes meet the quorum has lasted for the straggler timeout and 30 s. Below the participation target, they wait for its timeout too.
  While batches are in no sum, they also wait one tally timeout: without that, a partly linked server began to lead during a slow count, which delayed the round of a test by 80 s.
- **Rejected:** Asking from the start of the height, like a holder. A server that misses the holders would then abort a healthy round that only waits for more votes.
- **Cost:** None in a round that ends in time. After that, one request in 8 s from each server that is no holder.
- **Test:** `tests/simulation/test_listed_quorum.py`.
