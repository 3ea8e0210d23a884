# design-5: an exception in a phone's read or job ended the gateway

- **Found by:** the reviewer of the design, a model, by reading. No input that raises is known.
- **Symptom:** An exception in a route ends one request over HTTP. In the `Read` of a phone it stopped the peer, and the phone would then try the next gateway. A job's exception was likewise fatal only while no worker was ready. One phone could also occupy all four large reads.
- **Cause:** Each of the two boundaries had a second path, without the first one's handler.
- **Fix:** A failed read is logged and gets 503. A job that fails in the peer's process has the same result as in a worker. One phone gets at most half of the reads in progress.
- **Not changed:** An exception inside the protocol's state machine still stops the peer, since its state may be half updated.
- **Cost:** None.
- **Tests:** `tests/gateway/test_reads.py`.
