# hang-712: the simulator took a long decoding for a busy loop

- **Found by:** `test_seed_passes_with_many_steps_for_each_task[3]` on `e57ebcb2`: "the deadline of peer 2 does not advance". Later commits move its events, and pass.
- **Trace:** Virtual time advanced at each of the 201 timers, by 0.38 s in all. Half of them followed the end of one part of a stored tally; at the others, the CPU time of the check had exceeded the work queue's delay of 1 ms.
- **Cause:** The check counts timers without a delay, and allows 200 in a row. That test lowers the budget of an event to 2 µs, so a peer decodes one part in each check, and a tally can have 128 parts. The work is finite, and the peer has no bug.
- **Not changed:** Counting only while virtual time stands still would miss every real loop of a peer whose events take CPU time. So the false alarm can recur in that test.
