# hang-80: slow phones kept idle servers overloaded

- **Found by:** the tester of the fixes, a model, on real processes. The fix of [hang-63](hang-63-pings-fill-a-thin-uplink.md) caused it.
- **Symptom:** Packets to every second phone waited 1 s. A lost quorum was then not reported in 400 s. Of 8 fast phones that lost
  their NAT mappings, 5 to 8 missed each round.
- **Cause:** Late acknowledgements on a quarter of the connections counted as an overload, whichever link delayed them. Fewer pings
  could not end it, so the delay stayed at 30 s for all peers. No heartbeat report expired while its sender had any delay.
- **Fix:**
  - An overload needs packet loss on a quarter of the acknowledged connections, or late acknowledgements on nearly all.
  - Without loss, its delay grows in steps of 1 s, and only during 20 or more pings a second.
  - A heartbeat report outlives its sender's silence only by the delay.

  The lost quorum now shows within 40 s, and none of the 8 phones is excluded.
- **Tried without success:** To require many pings despite loss. With a queue of 0.2 s, the round of hang-63 then took over 240 s.
- **Cost:** If nearly all peers of a server have slow links, or many have lossy ones, that still counts as an overload. With only
  slow phones, 6 to 8 of the 8 still missed each round. So an overload also extends the straggler timeout, by up to 60 s. Then none did.
- **Tests:** The last three of `tests/simulation/test_overloaded_servers.py`, and the last of `tests/runtime/test_transfer_monitor.py`.
