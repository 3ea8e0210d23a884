# vote-571: a phone refused a vector that it had sent, and the round counted it

- **Found by:** the independent check, by reading; then shown on real processes.
- **Cause:** A wiped phone sent a second vector to a gateway that was cut off. Another gateway returned the first vector's receipt, so the phone answered 409. After an abort, the first gateway returned, and admitted the second vector.
- **Fix:** As on a peer ([vote-280](vote-280-refused-vector-is-recovered.md)), a vector that has been stored stays pending until the round is decided. The special case that dropped it is gone.
- **Test:** The two tests of vote-570 in `tests/simulation/test_intermittent.py` expect 202 for that vector. The whole order of events ran only as a script.
- **Ported:** `test_refused_vector_is_not_recovered_from_holders_without_the_log` waited for that 409. It now waits for the first vector's receipt; its faults and its last assertion are unchanged. No second reader has checked the port.
