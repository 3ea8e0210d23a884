# retest-1: an acknowledged vector got `already_voted` after a lost disk

- **Found by:** the tester of the fix of [answers-2](answers-2-lost-disk-changes-the-answer.md), a model, on real processes.
- **Symptom:** An abort lost an acknowledged vector, its voter was wiped, and a second vector was counted. The first then got `already_voted`. No tally was wrong.
- **Cause:** Only a voter that the round does not list considered the admissions that its disk has lost.
- **Fix:** A listed one answers `vote_unknown` too.
- **Limit:** A voter that has refused a vector in that round keeps answering `already_voted`. It stores that it has refused one, but not which, and that answer must not change either. That stays open, under answers-2 in the README.
- **Test:** `test_acknowledgement_of_an_aborted_attempt_never_becomes_already_voted` in `tests/simulation/test_repeated_refusal.py`. The tester's script now needs `--allow-small-cells`.
