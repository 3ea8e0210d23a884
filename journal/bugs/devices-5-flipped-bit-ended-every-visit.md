# devices-5: one flipped bit ended every visit

## Found

The tester of the devices, a model, flipped a bit of each file of a Python phone. `state/phone.bin`, `ticket.bin` and the checkpoint each ended every later visit. By reading, so did the Java state, the Java keyboard's file, and a deleted task file of a checkpoint; the tests below showed those.

## Cause

These errors were written for an operator who restores or deletes the file. A user's phone has none. Only `peer run` treated a damaged state as a lost one.

## Fix

| file | repair |
| --- | --- |
| the state, in Python and Java | It is copied to a `.damaged` file, and the phone begins again. Java keeps a second copy of its ticket for that, so it needs no backend. |
| `ticket.bin` | The state has a copy; before the first visit, `peer.json` and the signed list imply one. A ticket has no checksum, so it counts as damaged if it does not decode or differs from the copy in at most 16 bytes. Any other ticket has another signature, key or network. |
| `peer.json` | A visit with a ticket logs the error, and goes on without the file. |
| the checkpoint of `learn visit` | A ZIP archive that fails its checksums is renamed, and training restarts from the archived labels. Any other file is refused as before, since it may be a mistyped path. `learn train` has a user, and still stops. |
| a checkpoint's deleted task file | It is downloaded again, as a damaged one was. |
| the Java keyboard | It begins again, and learns the later rounds. |

A phone with a new state does not know its vote. The servers count only the first, but a second vector would reveal more of its text, and replace the first after an abort. So until its next receipt, a visit asks by a presence whether the open attempt has its vote, and then computes none. Two other designs were dropped. Skipping the open round could stall a small network that needs this phone. An empty first part gets a receipt only once a decision lists the vote. The report is unsigned and may miss a vote in flight, and then the old rule holds: the second vector gets the first one's receipt.

A damaged `genesis.msgpack` at first stayed open: no route of a gateway serves it, and the phone has no digest of it. A visit needs only its digest and its settings, so the state now stores those with the first receipt, and later visits do not read the file. The receipt keeps a damaged value from being stored for good, as a ticket was in retest-31. A whole copy was rejected, since the genesis grows with the roster. Before its first receipt, a phone has no second source, and `peer run` needs the whole file, as on any peer. That stays open, and `tests/clients/test_damaged_genesis.py` is expected to fail. The tests are `test_learning_visit_votes_with_a_damaged_file_of_a_peer` and the one after it. A damaged key, or the file of `--task`, is an error that names the file.

## Test

`tests/clients/test_stored_state.py`: `test_phone_replaces_a_damaged_state_and_sends_no_second_vector`, which replaces `test_damaged_state_is_an_error_and_is_kept`, and the two tests after it. `tests/clients/test_commands.py`: `test_learning_visit_continues_after_a_flipped_bit`. `tests/changes/test_learner_repairs.py` has the task file and the Java keyboard.

## Cost

A few hundred bytes of state, and a Python visit reads its state twice. A phone that begins again downloads all results, unless it has a `backlog`.
