# pages-3, 6 and 8: smaller errors of the dashboard and of `cluster status`

## Found

The testers of the pages and of a pilot, both models.

## Cause

| symptom | cause | fix |
| --- | --- | --- |
| A cohort that lost 7 of 10 phones rose to 100%. | Only shares were shown. | A column has the size and the earlier one, and the order counts the loss. |
| The estimate of the round's end was mostly absent. | Half of the observed time had under four votes. | The window keeps the last four votes, except those of the first 10 s. |
| No accuracy, and no reason | The section was omitted. | It names the number of voters that it needs. |
| A stall was shown while votes arrived; `cluster status` gave two counts. | A newer count was merged without its time and its reason. | Both follow the count. |
| `cluster status` counted a removed peer's old vote. | It summed the statuses of all rounds. | It counts those of the open attempt. |
| A new round showed the last vote of the previous one; a decided one showed the next target, and those without a vote as unconfirmed. | The page ignored the phase. | It omits them. |
| A cohort's backticks vanished. | Reasons were formatted like remedies. | They are plain text. |
| The report's language chart hid the gain. | Whole percents | One decimal |

## Fix

See the table.

## Cost

None.

## Test

`tests/operations/test_true_reports.py`. The removed peer's vote and the chart have none.
