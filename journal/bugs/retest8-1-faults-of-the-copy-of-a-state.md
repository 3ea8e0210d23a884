# retest8-1 and retest8-2: faults of the copy of a phone's state

The tester of [that fix](phones-3-repaired-state-forgets-its-chain.md), a model, found both on real processes. The tests are in `tests/clients/test_stored_state.py`.

| id | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| retest8-1 | After one flipped bit, a phone confirmed a second result of a round. With all servers rolled back, that round became final twice. | To save a write, the copy was not renewed for a decided result. | It is, before the confirmation. A phone also renews it when it opens its state, in case the last process was killed between the two writes. | `test_phone_with_a_damaged_state_confirms_no_second_result` |
| retest8-2 | With 330 KB free, every visit of an updated Java phone ended with `ENOSPC`. | The copy took the space that the state's replacement needs. | A phone with under 32 MiB free deletes the copy, and writes none. Deleting it only after a failed write would not protect the application's own writes. | `test_copy_of_the_state_is_deleted_from_a_nearly_full_disk`; for Java, the first test of `tests/clients/test_free_space.py`, which fails with a limit of 0 |

## Cost

A second write of the copy in each round, which precedes the confirmation. On a nearly full disk, a damaged state still counts as a lost disk. That stays open: `test_damaged_state_on_a_nearly_full_disk_confirms_no_second_result` is expected to fail.
