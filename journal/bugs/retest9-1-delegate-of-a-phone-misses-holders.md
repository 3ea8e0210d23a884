# retest9-1: a delegate with partial links cost a fully connected phone its round

- **Found by:** a tester, a model, who checked the fix of vote-178: 4 of 5 runs with 24 servers in cells of 4 holders.
- **Symptom:** A running phone voted 20 s into a straggler timeout of 30 s, and got 409 `round_closed`. It, its gateway and its leader had all of their links.
- **Cause:** Every gateway that is no holder of the phone's cell named the same delegate, as long as it reached that one. The delegate's notice of vote-178 goes only to an always-on voter.
- **Fix:** If a vote has no receipt 6 s after its upload, plus the allowance for slow links, such a gateway names another holder. Which one depends on the gateway, so a phone's failover tries further ones.
  No message changes.
- **Failed attempt:** That alone lost the vote in 1 of 2 simulated runs with a stopped holder. The leader had receipts from the first dispersal, so it asked the second delegate for a redirection at once.
  That request overtook the upload, the answer withdrew the announcement, and the cell closed. For 4 s after a change of the delegate, the leader now ignores such an answer.
- **Rejected:** A notice from the delegate to the gateway, which is in another cell and would need a new message. A choice by the leader, which does not know whom the gateway reaches.
- **Cost:** In an overload, a vote that is not durable after 6 s is dispersed twice. That was not measured. If a second delegate has really lost the vote within those 4 s, the cell learns that from its next request.
- **Limits:** A gateway that is a holder stays its own delegate; the phone leaves it after 10 s. A phone with only one gateway has two delegates to try.
- **Test:** `test_round_counts_a_phone_whose_delegate_misses_holders` in `tests/gateway/test_phone_delegates.py`. The tester's script passed 3 of 3 runs.
