# retest-31, 32, 34 and 35: faults of the repair of a damaged phone

The tester of [that fix](devices-5-flipped-bit-ended-every-visit.md), a model, found these on real processes. The tests are in `tests/clients/test_stored_state.py`.

| id | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| retest-31 | A Python phone overwrote each correct `ticket.bin` with a damaged one. | The state had copied the ticket before any server had accepted it, and a small difference counted as damage to the file. | The copy counts only once the phone is registered, and never against a file that differs only in `authorization`. | `test_copy_of_a_damaged_ticket_does_not_replace_a_correct_one` |
| retest-32 | After damage to their states, 8 of 20 phones sent a second vector. | A presence without a nonce asks only one gateway, which had been down during the first vote. | It has a nonce, so the gateway asks a quorum. The phone also checks that the round is still open. | `test_phone_replaces_a_damaged_state_and_sends_no_second_vector`, whose gateway now needs the nonce |
| retest-34 | After a recovery, an update of the application and a damaged state, a Java keyboard kept replaced rounds, and a Python phone failed for good. | The new state began with the shipped list, and so never passed the list that replaces rounds. | It discards the rounds from the earliest replacement in that list's lineage. | `test_phone_with_a_damaged_state_discards_the_rounds_that_its_shipped_list_replaces` |
| retest-35 | With a damaged `peer.json`, visits failed at the first final round. | The label archive reads that file too, and the first test had no final round. | It then keeps every round. | `test_label_archive_keeps_every_round_if_its_configuration_is_damaged` |

## Cost

After damage, a phone's first vote waits for a poll of the servers. It also learns the rounds since the first recovery again, although it may have had the right ones.
