# api-172: waiting tally reads held memory and blocked others, and fast readers of labels were disconnected

- **Found by:** the tester of the clients, a model, on real processes.
- **Symptom:** With 1,000,000 probes and one slow reader, 15 waiting reads kept the peer at 1.65 GB, and a read of 400 kB got 503. Up to 15 of 48 readers of one round's labels were disconnected.
- **Cause:** A read waited for capacity with its tally and with the encoder's lock. Each response with labels had its own body.
  Also, found by reading: each waiting read advanced the stall clock, so ten of them cut the 5 s to 0.5 s.
- **Fix:** A read waits without the lock. After 10 s it frees its tally, and fetches it again once there is capacity. Equal labels share a body. The clock advances once per poll interval.
  In the same scripts: a peak of 923 MiB and then 687 MiB, the small read within a second, and no disconnection.
- **Cost:** A second fetch after a long wait. Smaller reads could starve a large one, until [api-210](api-210-large-tally-read-starved.md). Different bodies above 128 MiB in sum still disconnect a reader, as the manual says.
- **Test:** `tests/runtime/test_response_capacity.py`.
