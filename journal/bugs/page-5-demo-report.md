# page-5: the demo's report was misleading

## Found

The pages tester, a model. With `--sleeping`, "a phone" was said to upload 11.8 kB, while phones sent 1 to 4. After
`--kill-in-round 2`, the phones were said to have restarted, and never voted again.

## Cause

The mean included the always-on devices. The other phones finished the remaining rounds while the killed ones were
starting.

## Fix

The report gives both groups their own mean. The round after a fault starts once every phone has completed the faulty
round.

## Cost

None expected; not measured.

## Test

`tests/demo/test_demo.py`: `test_rounds_finish_while_most_phones_sleep`,
`test_restarted_phones_vote_in_the_next_round`.
