# hang-901: a round with a connected quorum waited for half of the servers without limit

- **Found by:** the review of the journal, and the tester of mass dropouts, models: 3 of 57 rounds with a loss of up to 30% stalled with `no_storage_quorum`.
- **Cause:** A recovered vote can have a single copy, so no `Final` is valid until a majority of the servers has its sum. Only a running voter could end that wait, by sending its vote again.
- **Fix:** 300 s after its cells have closed, a round that has its quorum without those votes gives them up, with an abort. A round that needs them keeps waiting, since it cannot end otherwise.
- **Rejected:** Storing the sum on the remaining servers. It keeps the vote, but a recorded sum lets every returning holder erase its votes, and replaces the round's earlier sum.
- **Changed test:** `test_recovered_votes_are_in_no_final_until_most_servers_have_stored_them` required 600 s without a `Final`. It now requires 290 s, and 600 s if the quorum needs the vote.
- **Test:** `test_round_gives_up_a_recovered_vote_that_no_majority_of_the_servers_stores_in_time` in `tests/simulation/test_released_votes.py`.
