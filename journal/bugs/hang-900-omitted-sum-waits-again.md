# hang-900: a sum that a checkpoint had omitted waited for the whole delay again

- **Found by:** the stored run of seed 1036, once the polls of a network of version 7 carried a few bytes of evidence about the upgrade.
- **Symptom:** `first_missing_round` stayed set for over 150 s after all faults had ended (simulated; checkpoint delay 60 s).
- **Cause:** A checkpoint omitted two sums because keepers had restarted. The next one recorded the sum that was confirmed first. The proposer remembered an omission for one height only, so the other sum waited as if it were new.
- **Fix:** The proposer remembers the last round whose sum it has omitted.
- **Test:** `tests/simulation/regressions/seed_1036.json`.
