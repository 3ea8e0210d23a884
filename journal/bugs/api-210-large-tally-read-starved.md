# api-210: later range reads starved the read of a whole tally

- **Found by:** the second tester of the clients, a model, on real processes.
- **Symptom:** Beside four clients that read 40 MB ranges in a loop, a read of 80 MB got 503 after 40 s.
- **Cause:** Since [api-172](api-172-reads-that-wait-for-capacity.md), a waiting read reserved nothing, so smaller ones took all freed capacity.
- **Fix:** The responses that overtake the oldest waiting read must fit beside it, including further readers of a shared body. The read now takes 3 to 4 s.
- **Cost:** A reservation outlasts its wait by up to 20 s while the tally is fetched again, and delays other large reads for that time.
- **Tests:** The last two in `tests/runtime/test_response_capacity.py`.
