# When a classifier of feature vectors abstains

## Problem

A classifier that knows 2 of 10 digits predicts one of them for every probe. Without abstention,
voting reaches 0.41. Class probabilities do not exist for every estimator, so the rule uses distance:
vote if the nearest private row is within `radius` times the median distance between private neighbors.

## Options

10 rounds, tally in process. Digits: seeds 0 to 4, 0.198 alone. Breast cancer: seeds 0 to 59,
0.863 alone, features not scaled.

| radius | digits | breast cancer |
| --- | --- | --- |
| 1 | 0.939 | 0.894 |
| 1.25 | 0.946 | 0.895 |
| **1.5** | 0.914 | 0.900 |
| 2 | 0.559 | 0.901 |
| 3 | 0.408 | 0.905 |
| infinite | 0.408 | 0.906 |

Skewed data needs a small radius and identically distributed data a large one. 1.5 leaves a margin
to both targets (0.85 and 0.89), but is near the drop at 2: for strongly skewed data, 1.25 is safer.

Seeds 100 to 119 give 0.910 on digits (0.865 to 0.940) and 0.900 on breast cancer (0.854 to 0.939).
The trees alone score 0.873 on those seeds, above the expected 0.855, so the gain is 0.027.
