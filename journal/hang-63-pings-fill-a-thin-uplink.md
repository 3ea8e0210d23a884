# hang-63: the pings of many phones fill a server's thin uplink (open)

- **Found by:** a search of new simulator seeds (502547). A developer, a model, traced it.
- **Symptom:** 276 phones had three servers, two of them with 128 kbit/s. After an abort, those two queued 75 to 95 s of small
  messages, and no vote was admitted in 210 s. With three such servers, a round of 200 peers takes 30 s, and one of 280 is
  not final in 240 s. All figures are simulated.
- **Cause:** A waiting phone pings each server that it needs after 2 s of silence, and repeats its request for admission. The
  answers alone exceed the uplink. The servers' messages to each other wait behind them, so the wait never ends: that round
  sent 84,000 pings, 71,000 pongs and 22,000 progress reports.
- **Tried:** A phone lengthened its timeouts and its ping interval for a server whose suspicion had been cleared twice in
  30 s. That saved 7% of the pings, and the round still stalled.
- **Not tried:** Priority for the messages between servers, and dropping an answer whose predecessor is still queued.
- **Test:** `tests/simulation/test_overloaded_servers.py`, which is expected to fail.
