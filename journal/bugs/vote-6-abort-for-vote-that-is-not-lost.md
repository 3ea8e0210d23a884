# vote-6: an attempt aborts for a vote that is not lost

**Found by** the journal, which had admitted it; a tester, a model, showed it on real processes.

**Symptom.** A delegate heard 3 of 5 holders, which had one fragment among them. It declared the vote lost, although the other two had two
fragments each.

**Cause.** `Rebuild.is_lost` took answers from 60% of the holders as proof. A holder can have several fragments, so no share is.

**Fix.** A failed rebuild refuses if any source, or its voter, is silent, and the requester asks the next holder. Its report names them,
and the proposer judges it as in vote-5. Refusals are now kept for each vote, since one lost vote would otherwise turn the requester away from
every source. The 60% remain only as the pacing of rebuilds.

**Cost.** During a real loss, the holders try the vote in turn until the abort.

**Test.** `test_delegate_that_hears_three_of_five_holders_aborts_no_attempt` in `tests/simulation/test_carry_over.py`.
