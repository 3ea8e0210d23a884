# guards-4: unread labels took 1.7 GB of a gateway

- **Found by:** the tester of the gateways' guards, a model, on real processes. An earlier review had predicted it.
- **Symptom:** At 1,000,000 probes, 950 connections of one address requested the labels and read nothing. The gateway's resident memory grew from 340 to 2,025 MiB.
- **Cause:** Each connection kept its own copy of its answer for up to 120 s, without a budget. The peer's channel to a worker had none either.
- **Fix:** A worker keeps at most 128 MiB of answers, and [evicts](../decisions/fair-budgets.md) as for bodies. `TCP_NOTSENT_LOWAT` keeps the kernel from taking megabytes more for each. While 128 MiB wait in a worker's channel, the peer replaces large answers by 503.
- **Rejected:** Sharing one copy of the body. A client can ask for other rounds and offsets, so only a budget is a bound.
- **Cost:** An evicted download resumes at its offset.
- **Tests:** `test_unread_answers_are_bounded_and_yield_to_a_reader`.
