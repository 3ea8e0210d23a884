# learn-47: A phone's learner does not pass a lost round

- **Found by:** the clients tester, a model. A developer, a model, found the same for tallies by reading.
- **Symptom:** The server answers 410 `lost` and the phone 503, so `learn train` on the phone times out. A lost tally
  gives 503 on a phone, and on a server whose own fragments are intact.
- **Cause:** Only a server that lacks its share proves a loss, and no message reported it.
- **Fix:** `LabelsReply` and `TaskRefusal` have `is_lost`. An outbound-only peer lists labels as lost once its own search
  has failed and a server's last answer to it reports the loss; its request makes that server search again. A server
  adopts no such report. An executor that has proven a tally lost tells its consumers, which pass it up to the reader.
  A report ends with the read, or 20 s after its last repeat. No peer concludes a loss from silence.
- **Rejected:** A query to all servers during each slow read: it would open connections in healthy networks.
- **Test:** `test_phone_learns_that_labels_are_lost` and the tests after it in `tests/simulation/test_lost_rounds.py`.
