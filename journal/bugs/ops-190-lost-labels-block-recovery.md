# ops-190: lost recent labels made a recovery impossible

Superseded by [the codec's reset](../decisions/codec-reset.md).

- **Found by:** the tester of the operator's tools, a model, on real processes.
- **Symptom:** After one flipped bit in the recent labels of the only surviving server, `cluster recover` timed out, although the status recommended it.
  A second, intact survivor that was one round behind could not recover either.
- **Cause:** A peer without the last final labels starts no attempt ([ret-110](ret-110-lost-recent-labels-stop-the-network.md)), and nothing could shorten its chain. The wait of
  [ops-102](ops-102-recovery-misses-a-running-phone.md) for later decisions never ended, since a peer applies those only together with their labels.
- **Fix:** For a stopped peer that cannot decode its last labels, `cluster recover` names the last round that it can decode. With `--after-round` for exactly that round,
  it copies the database, discards the later rows and marks the peer as wiped, in one commit. That equals a restored backup, so the peer fetches the rounds again
  if another has them, and only an ordinary recovery decides them again. The status and both refusals name this step.
- **Rejected:** Ignoring a source without labels would give up rounds that a running peer has, and leave that peer on another chain. Shortening the chain at the start would be automatic.
- **Cost:** The rounds from the lost labels on are decided again. The step is needed on each such peer.
- **Test:** `tests/operations/test_lost_labels.py`.
- **Since then:** The [codec reset](../decisions/codec-reset.md) has replaced this procedure. The tests have the same faults, and now expect every round to stay.
