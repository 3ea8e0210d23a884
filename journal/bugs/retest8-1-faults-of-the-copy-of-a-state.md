# retest8-1 and retest8-2: faults of the copy of a phone's state

The tester of [that fix](phones-3-repaired-state-forgets-its-chain.md), a model, found both on real processes. The tests are in `tests/clients/test_stored_state.py`.

| id | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| retest8-1 | After one flipped bit, a phone confirmed a second result of a round. With all servers rolled back, that round became final twice. | To save a write, the copy was not renewed for a decided result. | It is, before the confirmation. A phone also renews it when it opens its state, in case the last process was killed between the two writes. | `test_phone_with_a_damaged_state_confirms_no_second_result` |
| retest8-2 | With 330 KB free, every visit of an updated Java phone ended with `ENOSPC`. | The copy took the space that the state's replacement needs. | A phone with under 32 MiB free keeps a copy without vectors, as below. Shrinking it only after a failed write would not protect the application's own writes. | `test_copy_of_the_state_has_no_vectors_on_a_nearly_full_disk`; for Java, the first test of `tests/clients/test_free_space.py` |

## A nearly full disk

The first fix of retest8-2 deleted the copy, which brought retest8-1 back on such a disk. Only the vectors are large, and only the certificates prevent a second confirmation. So the copy now omits the labels, the vote and the downloads, and has under 4 KiB in the tests. A result without labels is a state that lost labels already cause. That copy is not renewed while labels await their delivery, so that a repair downloads them again. The tests are in `tests/clients/test_free_space.py`.

| rejected | why |
| --- | --- |
| A lower limit | It only narrows the fault. |
| No confirmation after a repair without a copy | The phone does not know which rounds it has confirmed, so it could never confirm again. |

## Cost

A second write of the copy in each round, which precedes the confirmation. A copy without vectors still has the hashes and vote records of up to 1,000 rounds. If the disk fills while labels await their delivery, and the state is damaged before it, the application misses that round, as with a backlog. A phone that cannot write its copy at all still confirms.
