# api-102: a read of labels disconnected a fast reader of a tally above 128 MiB

- **Found by:** the tester of the clients, a model, on real processes, in 7 of 8 reads.
- **Cause:** Such a tally exceeded the limit for all bodies by itself, so any other large body displaced it.
- **Fix:** One body counts as at most three quarters of the limit. Two such tallies still cannot be in transfer together.
- **Test:** `test_body_above_the_limit_leaves_room_for_a_smaller_one` in `tests/runtime/test_http_server.py`.
