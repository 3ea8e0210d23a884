# design-12: a freshness request got the certificate of another nonce

- **Found by:** the reviewer of the design, a model, by reading.
- **Symptom:** A phone that restarted while its request was pending got the certificate of its earlier nonce, rejected it, and failed over.
- **Cause:** Collections were keyed by the round and the voter.
- **Fix:** The nonce is part of the key.
- **Cost:** None. The phone's rate limit bounds its collections.
- **Tests:** `test_each_freshness_request_gets_its_own_nonce`.
