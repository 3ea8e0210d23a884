# A voter did not use what its own disk has of its vote

Three bugs with one topic. The first two were leads of earlier readers, models. A developer, a model, reproduced them in
the simulator and found the third there. The tests are in `tests/simulation/test_own_vote.py`.

| symptom | cause | fix |
| --- | --- | --- |
| After a restart, a repeated vote gets 202 in place of 200, and the status says `pending`, until the leader answers. | `Voter` read the `ADMISSION` rows of earlier attempts only. | It starts with the row of the current height, and still asks the leader. |
| A tally is reported as lost, although the voter of the missing vote runs and has it. | Holders had carried the vote over, so its row named an earlier height, and `rebuild_vote` skipped it. | The vote's id decides. It is encoded again if the number of slices differs. |
| A tally is reported as lost for good if a `RestoreRequest` to a server that has its own vote is late or lost. | That server's answer that it has no fragments counted toward the proof. | `FragmentsReply.has_vote` keeps it among the open sources, so the round stays missing and is repaired. |

A slow link to the voter did not show the third, since both requests share it. Dropping the `RestoreRequest`s did.
