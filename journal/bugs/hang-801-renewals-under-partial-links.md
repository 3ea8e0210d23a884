# hang-801: partial links of many servers cause one renewal after another

- **Found by:** simulator seed 7900249 on `7f68d8a0`: 60 peers, of which 24 have partial links. The phase had 11 checkpoints in 190 s, and its budget is 8. One round had nine of them, and took 121 s.
- **Not new:** The same fault schedule has 11 renewals in the whole run there, 5 before `ebfb1e7e`, and 7 on `dcd0d721`; only the first exceeds the budget. One schedule cannot show whether that commit made it more likely.
- **Probable cause, from reading and from the decisions' reachable peers:** `ReturnedServers` doubles its delay only for a set of servers that equals an earlier one. Each poll here reaches other servers, so the delay stays 0.
- **Not tried:** counting every renewal since the last `Final`, whatever its servers. That would also delay the renewal of a wiped server.
- **Test:** `test_partial_links_of_many_servers_cause_few_checkpoints` in `tests/simulation/test_regressions.py` is expected to fail. A change of the protocol can make its schedule pass without a fix.
