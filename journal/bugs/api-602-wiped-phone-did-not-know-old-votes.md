# api-602: a wiped phone answered `vote_unknown` for old rounds

- **Found by:** the independent check on real processes. The limit was first written into the guarantees, which weakened a promise of `c73fe01`.
- **Cause:** Gateways signed vote ids only for the three rounds that they index, so that no phone could make them load old closed sets. The servers archive every id for good.
  A phone also kept a participation without an id for ever, so a `vote_unknown` could never become definite.
- **Fix:** For an older round a signer reads the closed set itself, and indexes nothing. The limit of 4 reads of old rounds a second already bounds that work.
  A phone whose record lacks the id asks again with the next request, at most every 2 s. The phone's state does not grow.
- **Tests:** `test_wiped_phone_recognizes_its_vectors_of_old_and_expired_rounds` and `test_phone_asks_again_for_a_vote_id_that_no_server_could_find`.
