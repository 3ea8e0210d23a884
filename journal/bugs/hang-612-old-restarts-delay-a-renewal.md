# hang-612: restarts of earlier rounds delayed a server's renewal

- **Found by:** the simulator, seed 3536 on `b1cd4dc7`: a rolling restart in each of six rounds.
- **Cause:** The delay of a renewal doubles with each earlier one of the same servers, until a `Final` lists every renewed server. That rule is for the sides of a partial link, which take turns.
  Here each `Final` lacked another server, so none ended the count, and the restarts of all earlier rounds counted. A server then reported `first_missing_round` for over 150 s.
- **Fix:** The renewal of servers that had not been absent stops counting once a `Final` lists them. A crash loop within one round is still slowed down.
- **Test:** `test_restarts_in_earlier_rounds_do_not_delay_a_renewal`.
