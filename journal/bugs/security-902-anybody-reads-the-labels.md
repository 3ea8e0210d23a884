# security-902: anybody who reached a gateway read every round's labels

- **Found by:** the project itself; it was a row of the security page since the gateways were added.
- **Symptom:** `GET /v1/state` and `GET /v1/task` needed no key. The labels of a text task have the words that the fleet has elected. Up to 0.2.0, no outsider could read them.
- **Cause:** Both routes were unsigned, so that a worker could answer a visit's first request from a cache.
- **Fix:** Phones sign their reads, and a new network requires that. See [signed reads](../decisions/signed-reads.md).
- **Cost:** A header of about 540 bytes, and one signature's check on the peer, for each GET. A signed read does not use the workers' cache. A phone makes one more request after each new server list.
- **Tests:** `tests/gateway/test_signed_reads.py`. The mock gateways of `tests/clients/` verify the header of every GET of both clients.
