# api-250: the read of a shared body waited for its full size

- **Found by:** the third tester of the clients, a model, on real processes.
- **Symptom:** A read of an 80 MB tally that a slow client was receiving got 503, 23 s after the reservation that delayed it had ended.
- **Cause:** Since [api-210](api-210-large-tally-read-starved.md), a reservation can delay a shared body. The read then waited for the capacity of a second copy.
- **Fix:** A read waits for the byte count that the encoder required, which is 0 for a shared body.
- **Test:** `test_delayed_read_of_a_shared_body_needs_no_capacity`.
