# min-50: Confirmations stay on a relay that reaches no other server

- **Found by:** the core tester, a model.
- **Symptom:** One of three servers loses its links to the other two, but not to the phones. Every phone visits until it
  is `ready`, and the round stays at 6 of 7 confirmations for as long as the fault lasts.
- **Cause:** Any server's `ConfirmationReply` let a phone become ready. Each visit chose the same parent, and ended
  before the phone's first gossip.
- **Fix:** A starting intermittent peer also sends its confirmation to its cell's leader, and only that reply makes it
  ready. Its proof of freshness comes through the same peer, which therefore reaches a proposer with a quorum. If it
  reaches no server of its cell, any reply counts.
- **Rejected:** Ignoring a parent whose heartbeats show no quorum: that count is up to a minute old.
- **Cost:** One more request and reply in each visit while a round waits for confirmations.
- **Test:** `test_confirmations_do_not_stay_on_a_relay_that_reaches_no_other_server` in
  `tests/simulation/test_confirmations.py`.
