# guards-6: the keys of removed servers stopped all signing

- **Found by:** the tester of the gateways' guards, a model, on real processes.
- **Symptom:** A phone showed a result that two removed servers' keys had signed under the first list. Every gateway stopped signing. After the operator's repair, a result of an earlier round stopped them again.
- **Cause:** Evidence counted under any list that the network ever had, whatever had become of its servers.
- **Fix:** Evidence counts only while one of its valid signers is not removed. That also applies to evidence that is already stored, and other evidence is not stored.
- **Rejected:** Requiring a quorum of signers that are not removed. A certificate has no surplus signature, so the removal of one server would void true evidence of a fork. Binding each list to the rounds in which it was the newest: the old keys could still forge those rounds.
- **Cost:** True evidence is ignored once all of its signers are removed. The phone that holds it still refuses the other chain.
- **Tests:** `test_evidence_needs_a_signer_that_is_not_removed`.
