# disk-300, disk-301: a restore changed final labels once the host's records were gone

- **Found by:** a review of the assumptions about outside software, by a model, on real peers.
- **Symptom:** Three servers were restored to their paths in new containers (disk-300), or after `systemd-tmpfiles` had deleted their records and the host had
  rebooted (disk-301). All became ready, and round 2's label changed from 2 to 3.
- **Cause:** Without a record in `/dev/shm` or `/var/tmp`, a restored directory looked like a move. A running peer kept writing to its unlinked record.
- **Fix:** Every copy counts as wiped, by [evidence inside `state/`](../decisions/commit-marker.md). The host record is sticky, and the next commit creates a deleted one again.
- **Test:** `test_restore_is_detected_without_a_host_record` and `test_deleted_host_record_is_created_again_and_reveals_a_volume_rollback` in
  `tests/runtime/test_witness.py`; `test_network_stops_after_all_peers_are_restored_until_the_operator_recovers_it` on real peers.
