# limits-3: one read of a tally took a server above its documented memory

- **Found by:** the tester of limits, a model, with a tally of 45 million entries.
- **Symptom:** One audit took a server of 1 GB to 1.2 GB. One read through a phone took it to 1.85 GB, and its worker to 0.8 GB.
- **Cause:** The clients asked for all rows at once. The server decoded all parts, joined them, and encoded them; the path to a phone copied that body three more times.
- **Fix:** A read with `partial=true` ends after about 4 million entries, at a part of the stored tally, and says so with 206. The client, and so the audit and the commands, and a phone's API repeat it and join the answers themselves. A gateway refuses a phone's answer above 64 MiB. The encoder writes one page at a time.
- **Result:** In one run of each, the main process peaked at 232 and 306 MiB, and a worker at 117 MiB.
- **Rejected:**
  - Streaming one answer. The format has all classes before all counts, and their number in front, so it needs three passes or a temporary file. A phone's answer is one message in any case.
  - Ranges that the client chooses. Only the server knows the parts, and the worst case of 24,000 voters would decode each part nearly three times.
- **Cost:** One request for each 4 million entries. Before the tally is stored, the server assumes that all votes differ: 12 requests for 1,000 voters of 50,000 probes. A phone of 0.3.0 must give `start` and `stop` for over 64 MiB.
- **Not covered:** A program that asks a server's own API for everything without `partial` still costs it two copies of the tally, and a refused phone one. Until the tally is stored, the parts that a reader has fetched stay in memory for 20 s.
- **Tests:** `tests/runtime/test_partial_tallies.py`, `test_phone_joins_the_parts_of_a_tally_for_a_client_that_reads_it_whole`.
