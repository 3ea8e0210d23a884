# security-901: one address could take all handshakes of a peer's port

- **Found by:** an earlier review; it was a caveat of the security page.
- **Symptom:** Any client could make a peer run key exchanges as fast as it could connect. With over 1,024 incomplete handshakes, it closed those of other peers.
- **Cause:** The only limit was on the number of handshakes, and closed the oldest one. The port that peers share with phones had the same rule for connections without a first byte.
- **Fix:** Both close the oldest one of the address that has the most. An address whose handshakes fail over 100 times a second, after a burst of 2,000, is closed before any cryptography.
- **Rejected:** Limiting all handshakes of an address. A thousand peers on one machine, or behind one NAT, reconnect together.
- **Cost:** A peer behind the same address as such a client is refused with it, while that lasts.
- **Tests:** `test_address_with_most_handshakes_loses_its_oldest` and `test_address_with_many_failed_handshakes_is_refused_and_no_other`.
