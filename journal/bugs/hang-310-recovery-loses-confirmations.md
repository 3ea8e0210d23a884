# hang-310: after a recovery, phones never confirm a decided round again

- **Symptom:** The servers are restored from backups that were taken while a round awaited confirmations, which with sleeping phones is a large share of the time.
  `cluster recover` succeeds, and the round keeps its result, but it does not become final: the test gave up after 120 s, in both of its cases.
- **Cause:** The recovery's server list named the *next* round as `first_replaced_round`. So a phone kept its acknowledged confirmation, which the restored
  disks lack, and sent no second one. A phone that already held the round as final called every server stale. A round needs a majority, so the others cannot make up for them.
- **Fix:** A list that replaces rounds begins no later than the first round that is not final on the publishing server. That is in `sign_server_list`, so it also covers a
  `gateway publish` after a failed command. The phones discard that round, fetch the same result, and confirm it.
- **Test:** `tests/clients/test_recovery.py`, on real processes.

| option | verdict |
| --- | --- |
| Phones repeat an acknowledged confirmation in every visit | One more certificate for each visit of each phone, and it does not help those that hold the round as final. |
| Phones confirm their last final round if a status shows it as unconfirmed | It needs a new rule in every client, including those that are shipped. |
| **The list names that round** | Chosen. It costs each phone one download after a recovery, also after one that has lost no confirmation, and the check of that round's receipt. |
