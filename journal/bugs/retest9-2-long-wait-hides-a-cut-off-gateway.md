# retest9-2: vote-179 recurred once a round had been open for minutes

- **Found by:** a tester, a model, on real processes, in 2 of 3 runs. The simulator showed it in 12 of 30 choices of the servers and of a wait from 640 to 1,020 s.
- **Symptom:** 640 s into the straggler wait, a phone's gateway was killed. The phone turned to one that had just been cut off with another server. The round was decided 11 s later, and the phone got 409 `round_closed`.
- **Cause:** The fix of vote-179 needs the proposer to suspect the cut-off gateway before the phone's search ends, 14 s after the last report. But its pings back off to 30 s, and an empty report is not repeated.
  The same happened when the phone left a gateway that kept running.
- **Fix:** When a search ends, the proposer pings each gateway that it has not heard in the last 4 s, and awaits its answer or its suspicion. A suspected one then gets the 90 s of vote-179.
  Before the pings back off, each running gateway is heard within that time, so nothing is sent. No message changed.
- **Rejected, by reading:** Pings at the moment of the exit come too late for a departure, which the proposer learns of only when the lease ends. Pings without a backoff would end the quiet of a long round.
- **Cost:** After a long wait, a round whose last awaited phone stops closes a round trip and up to two ticks later. Each phone that leaves a report, also by voting, can cause one ping to each gateway, at most every 4 s.
- **Not covered:** A search that ended before a takeover gets no such check from the new proposer, which requests all reports at once.
- **Test:** The cases with 640 s of `test_round_waits_for_a_phone_that_turns_to_a_gateway_which_has_just_been_cut_off` in `tests/simulation/test_silent_gateways.py`. The script on real processes was not repeated.
