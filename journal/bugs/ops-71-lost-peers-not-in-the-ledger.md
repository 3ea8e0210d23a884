# ops-71: the ledger did not know the peers that a recovery had removed

**Found by** the tester of the operator's tools, a model.

**Symptom.** After `cluster recover --lost 1`, `membership sign` without `--peer` refused a new server at the address of peer 1.

**Cause.** The command signed its removals without writing the ledger.

**Fix.** It records them once a decision has applied them, which also keeps them out of new certificates' contacts. Recording them at the
signature would free the address of a peer whose removal is then refused. With a read-only directory, the recovery succeeds and warns.
A second model tester noted that a command which ends after the decision records nothing, and its retry was refused. A retry whose lost
peers are all removed now completes it (`test_retry_completes_a_command_that_ended_after_its_decision`).

**Test.** `test_address_of_a_lost_server_is_free_for_an_offline_signer` in `tests/operations/test_restores.py`.
