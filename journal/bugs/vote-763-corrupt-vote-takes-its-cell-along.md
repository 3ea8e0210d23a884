# vote-763: a corrupt vote has the intact ones of its cell abandoned

- **Found by:** `test_seed_passes_with_a_few_pages_for_each_tally[12]`, after an unrelated change had moved its events.
- **Symptom:** After three recoveries and four aborts, the round ended without two votes that a running holder could have supplied. At least one had been acknowledged in the aborted attempt.
- **Cause:** Four of a cell's five holders were gone. The fifth had two fragments of each vote, as a substitute, and two suffice. One vote could not be rebuilt from them. The abort counted one fragment for each holder that had answered, concluded that no vote could be rebuilt, and gave up all.
- **Fix:** The third failure counts two fragments for each holder, and so gives up only the named vote. A fourth gives up the cell as before, which bounds the aborts.
- **Left:** With a second such vote in that cell, the intact ones are still given up. The guarantees allow that.
