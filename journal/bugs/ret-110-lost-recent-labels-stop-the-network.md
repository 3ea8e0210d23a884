# ret-110: losing every copy of a recent round's labels stops the network for good

- **Found by:** the second reader, a model, from a remark in [disk-9](disk-9-no-way-out-without-a-quorum.md). It was shown only in the simulator.
- **Symptom:** All 3 peers lose the labels of round 2, or of the last round, 3. After 1,500 s, all are still `catching_up`. By reading, `cluster recover` refuses too.
- **Cause:** Votes are coded against the last final labels, so a peer without them starts no attempt. Labels are stored as deltas back to a keyframe, every 16th round.
  [ret-13](ret-13-lost-rounds.md) covers only the rounds before that one.
- **First fix:** With [ops-190](ops-190-lost-labels-block-recovery.md), the operator could discard those rounds and decide them again. That broke promise 1, and caused
  [ops-191](ops-191-discarded-rounds.md) and [ret-241](ret-241-discarded-rounds-return-without-tallies.md).
- **Fix:** Peers without the labels take part in the fleet's ballots, and an `Abort` [resets the codec](../decisions/codec-reset.md). The discard procedure is deleted.
- **Tests:** `test_network_continues_after_every_copy_of_recent_labels_is_lost` in `tests/simulation/test_damage.py`, `tests/simulation/test_codec_reset.py`, and
  `tests/operations/test_lost_labels.py` on real processes.
