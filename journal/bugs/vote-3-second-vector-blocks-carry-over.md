# vote-3: a second vector blocks the carry-over of the first

**Found by** the journal, which had admitted it; a tester, a model, showed it on real processes.

**Symptom.** A phone's vote was acknowledged. It lost its disk and submitted another vector. The holders with the log were lost, and the
two survivors, which had both vectors, offered neither.

**Cause.** The voter uploaded before it knew whether its slot was free, and a holder without the log cannot tell two vectors apart.

**Fix.** A process that started during the round sets `AdmitRequest.is_slot_unknown`, and uploads only after `SlotFree`. A leader
sends that once phase 1 shows no admission of the voter and, after an abort, the search has found nothing to carry over. A vector that an
earlier attempt has admitted needs no such answer. A restart cannot be told from a rollback, so this applies to every restart.

**Cost.** One round trip to the leader before the upload, for each visit of an intermittent peer and for the round in which any other peer starts.

**Test.** `test_second_vector_does_not_block_the_carry_over_by_holders_without_the_log` in `tests/simulation/test_carry_over.py`. It replaces
`test_holder_without_the_admission_offers_neither_of_two_vectors`, whose request for any vector no longer exists.
