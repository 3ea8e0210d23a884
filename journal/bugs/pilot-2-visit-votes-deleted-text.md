# pilot-2: a visit votes text that its user has deleted

- **Found by:** the tester who ran a keyboard pilot from the manual, a model.
- **Symptom:** The text was deleted between the visit that enrolled a phone and the next one. The tally had its words, in Python and in Java.
- **Cause:** The first visit computed and stored a vote, which the server refused. A stored vote is sent again unchanged.
- **Fix:** A visit that is enrolling computes no vote. An expired phone learns its state only from the vote's answer, and discards a vote whose first upload
  gets `not_registered`. A vote that a server may have admitted is still repeated unchanged.
- **Cost:** An enrolling visit without a vote now ends with `ENROLLING` instead of `NOT_VOTED`, which one test of `tests/clients/test_commands.py` expected.
  `tallynet visit --vote` must be repeated after the enrollment, and says so.
- **Tests:** The last three of `tests/clients/test_enrollment_order.py`.
