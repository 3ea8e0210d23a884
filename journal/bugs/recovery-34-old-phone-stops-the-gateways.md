# recovery-34: after a recovery, a phone of 0.3.0 stopped all gateways

## Found

The tester of the recovery fixes, a model, on real processes. A recovery with an old operator directory used list sequence 2 again. A phone of 0.3.0 showed its certificate of the lost list 2, and no gateway signed any more.

## Cause

A result names only the sequence of its list, so the certificate passed as one of the new list 2, and so as proof of a fork after the recovery.

## Fix

A request with `issued` has passed the comparison of lists, so its phone has discarded the lost rounds. Without `issued`, evidence of a round that a list with a lineage has replaced counts only if it extends a round that was decided since.

A test then showed a second way, in both clients of this release: if the recovery came during a visit, they repeated their evidence under the new list, before the discard. They no longer repeat it.

| option | why not |
| --- | --- |
| Let a list also lift the evidence of its own sequence | After a recovery, no phone could report a rollback until the next list. |
| Ignore all evidence without `issued` | A fleet of 0.3.0 could report no rollback at all. |
| Append the list's issue time to each result | It is the complete fix. But a result ends with two optional fields that 0.3.0 decodes, so it needs a new statement or a field within a nested one, and a cluster version. The tester's network was still at version 7, where it would not have helped. |

## Test

`tests/gateway/test_lost_list_evidence.py`, and `test_evidence_of_a_lost_list_is_not_repeated_under_the_list_of_a_recovery` in `tests/clients/test_replaced_rounds.py`.

## Cost

After a recovery, a phone of 0.3.0 stops the gateways only with the first round of a later fork, and not if that is the first round of the recovery. It still stops itself with any round.

## What remains

A phone that names a current list can still show a certificate of a lost one: one that has followed a further list as 0.3.0 and was then updated, or a modified one. `test_updated_phone_stops_no_gateway_with_a_certificate_of_a_lost_list` is expected to fail. No label is wrong, and another list with `--first-replaced-round` ends the stop.
