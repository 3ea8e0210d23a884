# hang-611: a proposer with a slow clock waited a second time to record a sum

- **Found by:** the simulator, seed 1049 on `b1cd4dc7`.
- **Cause:** A checkpoint omitted its sums, because keepers had restarted. The next height had another proposer, which records them at once only if that checkpoint came a whole `checkpoint_delay` after the `Final`.
  By its clock, 30% slow, it had come after 67 of 78 s. So two rounds stayed missing for another delay.
- **Fix:** Half of the delay counts as late. The cost is at most one earlier checkpoint in a round.
- **Test:** `test_omitted_sum_waits_for_no_second_delay_under_a_proposer_with_a_slower_clock`.
