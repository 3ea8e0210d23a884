# hang-63: the pings of many phones fill a server's thin uplink

- **Found by:** a search of new simulator seeds (502547). A developer, a model, traced it.
- **Symptom:** 276 phones had three servers, two of them with 128 kbit/s. After an abort, those two queued 75 to 95 s of small
  messages, and no vote was admitted in 210 s. On real processes the queue drops packets instead: connections time out, their
  handshakes add to the load, and the peers report `no_quorum` or `isolated`.
- **Cause:** A waiting phone pings each server that it needs after 2 s of silence, and repeats its request for admission. The
  answers alone exceed the uplink, and a late answer causes more pings. The servers' messages to each other wait behind them, so
  the wait never ends: that round sent 84,000 pings, 71,000 pongs and 22,000 progress reports.
- **Fix:** Explicit congestion feedback. A peer with more than 32 connections measures the acknowledgements of small frames too.
  Its uplink is *overloaded* while many of them are late ([hang-80](hang-80-slow-phones-look-like-an-overload.md) has the rule). Twice
  the duration of the overload, at most 30 s and decaying, is its delay, which each pong announces. Both sides add it to their
  timeouts, and to the intervals of pings, requests for admission and progress reports. Dead peers acknowledge nothing, so they
  do not count. The delay follows the overload's duration and not the age of a frame, so the end of a partition adds little.

  Seconds until all of 280 peers have the round, with 3 servers at 128 kbit/s and votes of 2 probes. Each is one run; the real
  ones use `tc` with a drop-tail queue, and were sampled every 11 s. They precede the fix of hang-80.

  | case | before | after |
  | --- | --- | --- |
  | simulated | not final in 200 | 25 |
  | real, queue of 2 s | not final in 249 | 68 |
  | real, queue of 0.2 s | not run | 115 |
  | real, queue of 2 s, all servers restart before the votes | not run | 102, with 260 votes |

- **Tried without success:** A phone lengthened its timeouts and its ping interval for a server whose suspicion had been cleared
  twice in 30 s. That saved 7% of the pings, and the round still stalled.
- **Not built:** Priority for the messages between servers, and dropping an answer whose predecessor is still queued. The queue
  is in the network, where a peer cannot reorder it, and TCP's acknowledgements of the pings would remain.
- **Left:** Packet loss can still break a connection between the servers. In the last two rows, most peers reported `no_quorum`
  for up to 30 s.
- **Cost:** One byte in each pong. During an overload, and for up to 2 minutes after it, a silent failure of that server or of one of
  its peers is noticed up to 60 s later. A peer with more than 32 connections wakes twice a second while any frame is in transit.
- **Tests:** `tests/simulation/test_overloaded_servers.py`, and those of an overload in `tests/runtime/test_transfer_monitor.py`.
