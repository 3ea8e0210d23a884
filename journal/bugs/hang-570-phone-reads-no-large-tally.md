# hang-570: a phone could not read a large tally

- **Found by:** a model, in `soak --peers 30 --set intermittent_share=0.7`: the final audit never ended.
- **Cause:** The API asks for buffer capacity under a timeout of 0. The gateway's stand-in for that wait was `asyncio.sleep(0)`, which suspends, so each read ended in 503 after 30 s.
- **Fix:** The stand-in returns without suspending (`runtime/gateway/reads.py`).
- **Test:** `test_phone_reads_a_large_tally` in `tests/cli/test_intermittent.py`.
