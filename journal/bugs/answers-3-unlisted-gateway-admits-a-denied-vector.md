# answers-3: an unlisted gateway admitted a denied vector of a phone of 0.3.0

- **Found by:** a reviewer, a model, by reading; the developer of the wrong answers, a model, reproduced it in the simulator.
- **Symptom:** An inquiry had denied a vector, so the phone could refuse it. After an abort, a delayed request with that vector reached a gateway that the inquiry had not asked, and got a receipt.
- **Cause:** Only listed servers and holders store a denial. The others rely on the request's `attempt`, which a phone of 0.3.0 does not send.
- **Fix:** A gateway takes such a request for one of attempt 1, unless it is in each server list since the one that the request names.
- **Cost:** After an abort, a phone of 0.3.0 cannot vote through an unlisted gateway in that round. It gets `unavailable`, and tries a listed one.
- **Test:** `test_gateway_that_no_inquiry_has_asked_refuses_a_delayed_request` and `test_gateway_that_was_listed_after_an_inquiry_refuses_a_delayed_request_without_an_attempt` in `tests/gateway/test_inquiries.py`.
