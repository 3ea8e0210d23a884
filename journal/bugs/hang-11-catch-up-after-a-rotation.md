# hang-11: After a key rotation, a joined peer with an empty disk does not catch up

- **Found by:** the leads tester, a model.
- **Symptom:** The peer loses its connection again and again, and stays at the genesis.
- **Cause:** At the genesis it is not registered, so it repeats a `JoinRequest` with the certificate of the old key.
  `handle_join_request` took that for an unsigned change and closed the connection, which dropped all pages (hang-10).
- **Fix:** A request for an index that is registered or removed is ignored before its signature is checked. It could not
  become a join anyway. An unused certificate of an old key is still a protocol error.
- **Test:** `test_joined_peer_with_an_empty_disk_catches_up_after_a_key_rotation` in
  `tests/simulation/test_interrupted_catch_up.py`.
