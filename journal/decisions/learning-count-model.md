# The count model, its probes and its label caps

## Problem

The starting recipe (abstain, vote from private counts, cap 1.5, probes drawn from public text)
closed 71.7% of the own-text gap between local-only and centralized training. The target is 75%,
with at least 90% of the local-only slang accuracy.

## Options

Seed 1, 1,000 voters, exact tally in process, accuracy of the first 200 phones. Local only: global
7.28, own 15.94, slang 85.27. Centralized: 22.64, 22.19, 0. Caps are (last word, both words).

| probes | caps | global | own | slang | gap, global | gap, own | slang / local |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as drawn, with repeats | 1.5, 1.5 | 19.53 | 20.42 | 79.71 | 79.8 | 71.7 | 93.5 |
| as drawn | 1.5, 2 | 19.56 | 20.48 | 79.05 | 80.0 | 72.7 | 92.7 |
| as drawn | 1.5, 3 | 19.63 | 20.56 | 76.95 | 80.4 | 73.9 | 90.2 |
| as drawn | 2, 1.5 | 19.66 | 20.53 | 72.82 | 80.6 | 73.4 | 85.4 |
| as drawn | 2.5, 1.5 | 19.73 | 20.66 | 71.62 | 81.1 | 75.5 | 84.0 |
| as drawn | 1, 3 | 19.17 | 19.91 | 78.97 | 77.4 | 63.6 | 92.6 |
| the 50,000 most frequent contexts | 1.5, 1.5 | 19.31 | 20.33 | 79.61 | 78.3 | 70.2 | 93.4 |
| most frequent | 1.5, 2 | 19.35 | 20.41 | 78.50 | 78.6 | 71.5 | 92.1 |
| most frequent | 2, 2 | 19.47 | 20.51 | 71.88 | 79.4 | 73.0 | 84.3 |
| the first 50,000 distinct contexts | 1.5, 1.5 | 19.94 | 20.78 | 79.52 | 82.5 | 77.5 | 93.3 |
| **distinct** | **1.5, 2** | 19.98 | 20.86 | 78.71 | 82.7 | 78.7 | 92.3 |
| distinct | 1.5, 3 | 20.05 | 20.93 | 76.26 | 83.1 | 79.8 | 89.4 |
| distinct | 2, 1.5 | 20.08 | 20.89 | 72.49 | 83.3 | 79.2 | 85.0 |
| distinct | 2, 2 | 20.10 | 20.94 | 71.88 | 83.5 | 79.9 | 84.3 |
| distinct | 2.5, 1.5 | 20.14 | 21.02 | 71.17 | 83.7 | 81.2 | 83.5 |
| distinct | 1, 3 | 19.61 | 20.31 | 78.63 | 80.3 | 69.9 | 92.2 |

- Removing repeated probes alone gains 5.8 points of the own-text gap, at no cost in slang.
- The second cap, from 1.5 to 2, alone gains 1.0 to 1.2 points and costs about 1% of the slang.
- No cap alone meets both targets. A first cap of 2 ties with slang that was typed twice, which
  probably explains the step from 93% to 85%.
- Wrong guess: the most frequent contexts should cover the most test text. They are worse than the
  probes as drawn. A likely cause is that they cover fewer last words; that was not measured.

On seeds 11, 12 and 13 the choice closes 82.4, 83.3 and 83.0% (global) and 80.9, 85.3 and 83.0%
(own), and keeps 92.3, 91.9 and 92.0% of the slang.

## Voting on every probe

The same seeds close 23.2, 24.2 and 26.8% (global) and 0.8, 0.5 and 4.8% (own). The worst language
is 1.7 to 1.9 points below local-only, and a vote grows from 16 KB to 23–27 KB. So it is a flag.

## An absent language

A label of -1 keeps the context's previous label. On the synthetic corpus, bilingual phones still
label 98 to 100% of the absent language's probes, always in that language, but from less text.
Accuracy of the absent phones before, after distilling the three missed rounds, and one round later:

| seed | smallest language (1.5%) | second language (25%) |
| --- | --- | --- |
| 11 | 18.80, 18.44, 18.80 | 19.87, 19.60, 19.87 |
| 12 | 19.71, 19.30, 19.71 | 21.08, 20.85, 21.08 |
| 13 | 18.76, 18.40, 18.76 | 21.64, 21.39, 21.64 |

That result depends on disjoint vocabularies. [learning-abstention.md](learning-abstention.md) has
real text, and the stricter rule that it led to. The figures in this file are of the earlier rule.

## CPU time

`np.unique` and `np.isin` sorted arrays that were already sorted. A stable sort of the two runs and a
binary search cut the distillation of 50,000 labels from 24–33 ms to 5–6 ms (three alternating runs
on a busy machine), with equal accuracies.

## Real text

Voting closes 62% of the global gap (69% with full rotation). On own text it beats the centralized
model, whose single unigram law mixes all seven languages, so that gap has no meaning there. No
parameter was tuned on this text.
