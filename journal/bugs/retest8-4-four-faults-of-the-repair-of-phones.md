# retest8-4 to retest8-7: four faults of the repair of phones

The tester of those repairs, a model, found each on real processes.

| id | symptom | cause | fix | test in `tests/clients/` |
| --- | --- | --- | --- | --- |
| retest8-4 | With 15 lost rounds and a paused gateway, `learn visit` timed out without a vote. | Since [phones-2](phones-2-one-server-declares-labels-lost.md), each lost round asked the next server, and waited 15 s for it again. | A visit asks the servers that have failed last. | `test_silent_server_is_asked_once_for_all_lost_rounds` |
| its lead | After a rate limit, the visit requested every lost round again. | A lost round leaves no file. | The visit remembers them, until a list replaces rounds. | The test after it |
| retest8-5 | A deleted state beside an intact copy gave a second vector, in Python and Java. | Only a damaged state was replaced by the copy. | A missing one is too. | `test_phone_with_a_deleted_state_continues_from_its_copy` |
| retest8-6 | A flipped bit in a checkpoint's ZIP directory ended every `learn visit`, as did an empty checkpoint. | A longer comment hides later members from `zipfile`, and the listed ones pass their CRC. | The member count must be that of the archive's end record. An empty regular file is renamed too, which loses nothing. | `test_checkpoint_with_hidden_members_or_no_content_is_moved` |
| retest8-7 | An expired phone without a ticket failed one visit if its genesis was damaged. | It loaded the genesis to send its signing key again. | It warns and goes on, since the servers have recorded that key. | `test_phone_without_a_ticket_enrolls_again_with_a_damaged_genesis` |

## Rejected

- Skipping a failed server for the rest of the visit: it may be the only second witness of a loss.
- Requiring only the checkpoint's header: a comment can also hide a single array before it.

## Cost

To reset a phone, delete its whole state directory, as the manual says; the state's file no longer suffices. A flipped bit that raises a checkpoint's member count was harmless, and now restarts the training.
