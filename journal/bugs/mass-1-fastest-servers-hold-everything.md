# mass-1: the fastest 30% took a tally that had "full redundancy"

- **Found by:** the tester of mass dropouts, a model, on real processes with default settings.
- **Symptom:** Of 20 servers and 24 outbound-only peers, the 13 fastest lost their disks while `first_missing_round` was null. A final tally was `lost`, and so were 13 votes of an open round.
- **Cause:** The four thin servers held nothing, so 16 holders had 4 slices. The placement never went below a quarter of the holders, and the status limited the loss to three quarters of the holders, not of the servers.
- **Fix:** Both use [one tolerated loss](../decisions/tolerated-loss.md). In cluster version 8 this fleet has 2 slices. In version 7 the layout stays, and each vote is reported as missing until a fold has stored it.
- **Cost:** Twice the fragment bytes in this fleet; the decision has the table.
- **Tests:** `test_votes_survive_the_loss_of_fast_servers_beside_thin_ones`, and the seeded tests of both `test_tolerated_loss.py`, whose oracle is `tests/loss_oracle.py`.
