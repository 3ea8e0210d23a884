# Settings change through key orders, and apply at a `Final`

- **Problem:** The settings were fixed in the genesis. About 45 components had copied them at the start of the process.
- **Decision:** A settings order is a `KeyOrder` with the action `configure` and a map of the changed fields. Any decision records it. A later `Final` applies or refuses it in
  `Decision.order_verdicts`. `records/settings_history.py` derives each round's settings from those two fields alone, so the audit and the operator's commands use the same code as a peer.
  `chain/order_checks.py` is the one rule, which the HTTP API, the proposer and the acceptors all call.
- **Why no new kind of order:** Key orders already have a sequence, a signature, a path to the proposer with a backup leader, a checkpoint, the operator's ledger, and a place in a recovery.
  The field that was reserved for a whole order carries the verdicts instead.
- **Why two steps:** If only a `Final` could record an order, the command would wait for hours in a sleeping fleet, and the order would die with the one peer that held it. A task also needs the time in between.
- **Why verdicts are explicit:** A rule that every reader evaluates would need the registry of that height, and no input from outside the chain. Acceptors verify what is applied, and take a refusal on trust, since it changes nothing.
- **Why recording checks only the signature:** Orders form one sequence. If an invalid one could not be recorded, every later order of the operator's ledger would be stuck behind it.
- **Rejected: keeping a quorum order pending until a round reaches it.** One lucky round, weeks later, would apply it, and the next round would never end.
- **Rejected: a retention for each round.** After 100 became 2, round 50 would outlive round 51, and 20 call sites assume one first retained round. That round is now the maximum over all periods, so it never falls.
- **A round is confirmed under its own settings,** but the limit on the required confirmations takes the higher quorum of that round and the next. Removals after the `Final` are judged by the next round's quorum, and that argument needs the same number.
- **Expiry:** A gateway deletes its activity rows by the old window, and writes none with 0. After a longer window, it would have reported phones that had only confirmed. It now waits until every round of the window has run under that length.
- **The server list promises `minimum_label_votes` to phones,** so an order below the list's value is refused, and the command publishes the list first.
- **Wrong guess:** I took "read the settings by round" for enough. A catch-up verifies the newest labels before it applies the fetched decisions, so it decoded them under the old minimum, and closed the connection, forever.
  The simulator found that in 3 of the first 70 seeds with orders. Such a peer now fetches those labels afterwards, which costs it one round trip.
