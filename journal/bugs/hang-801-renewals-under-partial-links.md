# hang-801: partial links of many servers cause one renewal after another

- **Found by:** simulator seed 7900249 on `7f68d8a0`: 60 peers, of which 24 have partial links. The phase had 11 checkpoints in 190 s, and its budget is 8. One round had nine of them, and took 121 s.
- **Not new:** The same fault schedule has 11 renewals in the whole run there, 5 before `ebfb1e7e`, and 7 on `dcd0d721`; only the first exceeds the budget. One schedule cannot show whether that commit made it more likely.
- **Cause, from reading and from the decisions' reachable peers:** `ReturnedServers` doubles its delay only for a set of servers that equals an earlier one. Each poll here reaches other servers, so the delay stays 0.
- **Confirmed** by a directed run: of 30 servers, five others are stopped every 20 s, for 300 s. It had 11 renewals, all of different sets.
- **Fix:** Every renewal of the open round doubles the delay, up to eight times `checkpoint_delay_seconds`. A server that is wiped or knows of unprotected votes keeps the old rule. The directed run has 5 renewals.
  The stored schedule, under three seeds, had 5, 1 and 1 renewals in the affected round before, and 3, 2 and 2 after (simulated), so it proves little.
- **Rejected:** A count for each server, since nearly each set of the stored run has a new one. No upper limit, since a rolling restart in a long round would then get no renewal.
- **Cost:** From a round's second renewal on, returned servers get their roles up to 4 minutes after the last decision. In that time, new votes have only the holders that were present.
- **Test:** `tests/simulation/test_renewal_backoff.py`. The stored schedule is an ordinary regression.
