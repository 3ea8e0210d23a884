# scale-20: returned servers stayed out of a long round

- **Symptom:** In a round of 1,000,000 phones on nine machines, three servers were silent for a minute. The next six checkpoints listed only the other six, although all nine were ready again.
- **Cause:** A checkpoint for the size of a height only ever restricts the layout, since an abort may have left servers out for their partial links. A returned server causes a checkpoint of its own only if the margin needs it, and six of nine have that margin.
  So the servers waited for the `Final`, which in such a fleet is hours away. No test had a round with several checkpoints after an outage.
- **Fix:** The checkpoints for size and for waiting phones list every server that answers the poll and that no cell reports as unreachable, with a new placement if the present one lacks it. A server that the last abort left out waits for 2^attempt heights.
- **Test:** `tests/gateway/test_long_rounds.py`
