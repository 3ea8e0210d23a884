# hang-701: an overload that has ended delays the close

- **Found by:** a developer, a model, in a trace of `vanishing_voters` with 60 real peers ([closing the cells](../decisions/closing-the-cells.md)).
- **Symptom:** A round took 43.7 s after its last submit. The cell's leader had 256 kbit/s, and had sent the previous round's labels.
- **Cause:** Its overload of 26 s decays by a quarter of a second each second, and was added to every ping interval, suspicion and lease. It still awaited four vanished voters when they returned.
  The allowance for a slow transfer to one peer decays in the same way.
- **Fix:** An allowance explains only a silence that began during it. A peer's own overload no longer applies to a peer that was heard 4 s after its last sample, unless 20 pings pass in a second, which
  would renew it. The allowance for a slow transfer no longer delays the suspicion of a peer that was heard 20 s after it. What pongs announce is unchanged, so the voters still ping less.
- **Rejected:** Ending the overload at a timely pong, which is timely only because the voters ping less. Ending it at the decision, since a thin relay still sends the labels after that.
- **Test:** `test_allowance_explains_no_silence_that_begins_well_after_it` in `tests/protocol/test_recovery_budget.py`.
