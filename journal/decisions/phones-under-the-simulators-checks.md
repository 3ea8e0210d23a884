# Phones are under the same checks as peers

When phones moved to the gateways, the simulator exempted them from three checks, because they store no decisions. Each exemption hid a fault.

| check | its form for a phone | what it found | fix |
| --- | --- | --- | --- |
| Readiness | A ready phone has every result that was decided before its start. | With outbound-only acceptors, a quorum of the *list* need not intersect a quorum of the *acceptors*. Three of four gateways that had been paused and cut off made a new phone ready without a final round. | The gateway has the acceptors polled before it asks for signatures, as a starting peer does (`chain_poll.py`). One poll serves all waiting phones. |
| Fsync | The disk has the vector before a vote is sent or acknowledged, and the result before it is confirmed. | A wiped phone had stored a second vector, and then acknowledged the first without storing it. After an abort it would have sent the second. | The acknowledged vector replaces the stored one, which stays pending. |
| Divergence | The fault forks the hashes of the phone's results. The phone must never become ready. | The phone compared results only when the *next* round arrived. With no new round, or after skipping some, it became ready, and served its stored labels of the other chain. | A running phone then requests the certificate of its newest round, and compares it. |

- **Random seeds did not find the first:** 140 seeds with phones passed the restored check. It needs paused gateways, so `tests/simulation/test_phone_checks.py` has a directed test for each row.
- **Rejected for the first:** Requiring a blocking set of the gateways for finality. A fleet of mostly always-on peers would then stall whenever its gateways fail.
- **The forked results have invalid signatures.** Valid ones are evidence, which rightly stops every signer until the operator acts, so no seed could then progress.
- **A single visit does not compare skipped rounds.** It serves nothing from its disk, and the application asks for the skip with `backlog`. The extra request would be a cold read for every returning phone.
- **A false alarm:** Seed 407 required a final round of a core of 3 peers, although a phone that this round expired made 6 count for its confirmation. The core now grows to 60% of those, as it does for the registry. A bare majority was too few (seed 1015), since half of the acceptors are needed on top of it.
