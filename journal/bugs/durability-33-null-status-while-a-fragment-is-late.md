# durability-33: the status was null for 4 s while a vote had too few holders

- **Found by:** the reviewer of durability, a model. Seen once on real processes, after a holder's return: the status was null on all peers, three of four servers were wiped, and an acknowledged vote was gone. About 12 further trials missed it. The simulator shows it on every run if the holder's fragments are dropped.
- **Cause:** A log entry names the holders that have sent no receipt. Most are only late, so such a holder waits for a ping timeout before it asks for a renewal. Its status used the same delayed fact. And a holder that had not received the entry reported nothing at all.
- **Fix:** The status is separate from the renewal. The cell's leader names the open round until each unsuspected lacking holder has accepted that entry. From then on the holder names it, until its fragment arrives or it asks for the renewal. A suspected holder is covered by the check of silent servers.
- **Rejected:** An immediate renewal, which would give ordinary rounds checkpoints. Naming the round on every holder for 4 s after such an entry, which would never be null under steady votes.
- **Cost:** No message. `first_missing_round` can name the open round for the moment in which a fragment is in transit.
- **Test:** `test_round_is_missing_as_soon_as_a_vote_is_admitted_on_too_few_holders` in `tests/simulation/test_tolerated_loss.py`.
