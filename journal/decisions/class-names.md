# Class names, and the arrays of a learner

## Problem

Each site numbered the class names that it had. The task's digest covered only `class_count`, so the network
counted votes for different classes together, and accuracy fell from 0.919 to 0.254.

## Options

| option | result |
| --- | --- |
| Require `class_names` in `Task` | Proves nothing: a learner still brings its own integers |
| Detect a permutation between a peer's votes and the labels | Not built: a weak model looks the same, and the majority's sites see nothing |
| Refuse a task without names | Stops every network of format 1, whose digest has none |
| **A learner takes the task, and names as targets** | No site chooses a number. The loop refuses a learner without the task's names |

A task without names still runs, and logs a warning. That remains a way to a wrong result.

## Digests

int32 and int64 probes had different digests, and stored text tasks are int32. So integers are hashed as int32
where they fit, and floats as float64. `Task.has_digest` also accepts the digest of the pool's own dtype, which is
the one that a network of format 1 has.

## The evidence rule

It compared all pairs: 38 s to construct and 29 s a vote, for 60,000 rows and 50,000 probes. The median spacing now
comes from 1,024 rows. A vote stays exact: a sample of rows settles most probes, a k-d tree prunes the rest, and
the result for unchanged probes is kept. CPU seconds on one thread of a shared machine, Gaussian rows, one run:

| columns | probes | construct | first vote | later votes |
| --- | --- | --- | --- | --- |
| 2 | like the rows | 0.16 | 0.23 | under 0.01 |
| 20 | like the rows | 0.47 | 0.44 | under 0.01 |
| 20 | half of them far away | 0.29 | 0.43 | under 0.01 |
| 20 | half of them spread 2.2 times wider | 0.40 | 3.5 | under 0.01 |
| 100 | the same | 1.2 | 15.7 | under 0.01 |

The last rows are the limit of an exact search: in many dimensions no box prunes a probe that is just outside the
radius. `learning_tabular.py` is unchanged: 0.910 on digits and 0.900 on breast cancer.

## Tasks without names, again

A task without names still only warned if every site had all classes, in another order.

| option | result |
| --- | --- |
| Refuse a new `FeatureLearner` on such a task | Built and dropped. It is the only complete fix, but it stops the example of 0.1.0, which is right whenever the sites share their numbers. |
| Refuse if the best relabelling agrees far better with the labels | Not built: a site whose rare classes are outvoted looks the same. |
| **Refuse if classes outvote each other in a cycle** | Chosen. Before its first distillation, a learner compares its private model's vote with the labels. |

The first table's guess that a weak model looks like a permutation was wrong for cycles: a weak model or a rare class is
outvoted in one direction. A class needs 15 votes, and 75% of them with one other label. The check costs one prediction, once.

It misses a site of the majority, which loses nothing, and ties: with two sites that swap two classes, both get the
lower index, and there is no cycle. Only names exclude that.
