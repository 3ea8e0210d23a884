# disk-302: `chown -R` or a logout stopped a network that had its quorum

- **Found by:** a review of the assumptions about outside software, by a model, on real peers.
- **Symptom:** With one of 5 servers down, the others restarted in containers that begin with `chown -R`, and stayed `catching_up`. After logind had
  emptied `/dev/shm`, a plain restart stopped 2 of 3 peers.
- **Cause:** A changed ctime counted as a move unless a host record excused it. The proof of a current disk was a file in `/dev/shm`.
- **Fix:** The [marker's](../decisions/commit-marker.md) inode, birth time and name survive `chown`. The proof is in the host record, which names the boot.
- **Test:** `test_change_of_metadata_makes_no_copy_without_a_host_record` in `tests/runtime/test_witness.py`, and
  `test_chown_in_new_containers_does_not_stop_a_network_that_has_lost_a_peer` on real peers.
