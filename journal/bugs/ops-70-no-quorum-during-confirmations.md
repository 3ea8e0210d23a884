# ops-70: a wait for confirmations hid the loss of most disks

**Found by** the tester of the operator's tools, a model.

**Symptom.** Two of three servers lost their disks while a round waited for confirmations. The third kept the healthy cause
`waiting_for_confirmations` until the phones had run, so the critical alert had no cause to fire.

**Cause.** `diagnose_round` tested for an unconfirmed decision before the reason that the heartbeats carry.

**Fix.** That reason comes first. The status still has the counts of confirmations.

**Test.** `test_lost_disks_are_reported_while_a_round_waits_for_confirmations` in `tests/simulation/test_confirmations.py`.
