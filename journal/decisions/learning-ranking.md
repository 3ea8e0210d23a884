# Trying to pass FedAdam

## Problem

The labels gain 1.11 points of top-1 over no network, and FedAdam 1.43. All figures here are from the tuning seed 1, on 111 to 166 phones, after the change to
hashed held-out messages. The standard error of a difference between two rows is about 0.03.

## How much the labels can give

| labels | gain |
| --- | --- |
| 20 rounds: 421,000 | 1.21 |
| the same, with the true number of phones in place of their votes | 1.24 |
| and the missing ones of known contexts (311,000) | 1.31 |
| and those whose context is a label, but was not asked (18,000) | 1.29 |
| and those whose context is no label (34,000) | 1.31 |
| every n-gram that 3 phones have typed: 796,000 | 1.54 |

So passing FedAdam needs two thirds of everything that is missing. FedAdam also learns from n-grams that only one phone has typed, which a minimum of 3 votes forbids.

## Schedules

None beat the present one, which has 1.20 in the same simulation.

| change | gain |
| --- | --- |
| 30% extensions in place of 17%; also with doubled sizes | 1.17; 1.19 |
| 12% extensions | 1.18 |
| sizes n^0.84 | 1.16 |
| each round asks the largest unasked contexts of the pool and of **all** earlier labels | 1.19, with 441,000 labels |
| the same with larger extensions (3 settings, one without votes for known labels) | 0.97 to 1.08 |

Wrong guess: a schedule with the whole history would find the missing contexts. It spends its probes on more buckets, and never reaches the rare contexts that decide top-1.

## The mixture

| change | without labels | with labels | gain |
| --- | --- | --- | --- |
| none | 17.22 | 18.43 | 1.21 |
| 0.4 added to the logit of each label table | | 18.55 | 1.32, but unfair |
| prior precision of the offsets 20 in place of 2 | 17.28 | 18.46 | 1.18 |
| a linear reranker of the best 10 words | 17.47 | 18.70 | 1.23 |
| a reranker with 64 hidden units (3 settings) | 17.70 to 17.79 | 18.92 to 18.99 | 1.13 to 1.29 |

These changed the gain by 0.03 or less, or lowered it: preferences against the fleet's word frequencies, other preference exponents, votes to the power 1.3, another weight for
labels that the phone has typed itself, and adding public counts to the votes.

The second row showed that the likelihood is the wrong objective. Labels have a good head and no tail, and only the head is suggested. So the fit now also has a ranking term,
for both sides. On 111 other phones:

| weight of the ranking term | precision | without labels | with labels | gain | perplexity with labels |
| --- | --- | --- | --- | --- | --- |
| 0 | 2 | 17.37 | 18.48 | 1.11 | 197.8 |
| 3 | 30 | 17.42 | 18.61 | 1.19 | 197.7 |
| 10 | 10; 30; 100 | 17.45; 17.45; 17.41 | 18.61; 18.63; 18.65 | 1.16; 1.19; 1.24 | 198.1 to 198.6 |
| 30 | 30 | 17.45 | 18.65 | 1.20 | 198.8 |

## Decision

Weight 10 and precision 20. It needs no new mechanism, and raises the accuracy with labels by about 0.14. A precision of 100 has the best gain only because it hurts the control.
Weight 30 suggested a frequent word before one that had followed the context, in a text of four lines.

The larger reranker would add another 0.35 points with and without labels, and is the best remaining step for users. It was left out because it would extrapolate from 553 phones to
the counts of 40,000, with nothing to test that on.

## A second step, after the reported seeds

With that alone, seeds 11 to 13 gave 1.20, 1.02 and 1.09: a mean of 1.106, against 1.111 before, although the accuracy with labels had risen from 18.51 to 18.67. The control had gained as much.
The offsets are fitted by likelihood, so they undo a part of the ranking term. These rows are again from seed 1, on 277 phones, with standard errors of 0.01 to 0.02:

| change | top-1 | perplexity |
| --- | --- | --- |
| without labels | 17.33 | 210.5 |
| the same, with 0.25 less for the private tables; for the public ones | 17.33; 17.28 | |
| with labels | 18.54 | 194.5 |
| no offsets for the label tables | 18.55 | 195.3 |
| 0.25 more for the label tables, after the fit | 18.59 | 195.5 |
| votes to the power 1.25 | 18.57 | 195.6 |
| **both** | 18.61 | 196.7 |
| both, with 0.5 | 18.63 | 199.0 |

Both are adopted, for 1% of perplexity; the coefficients were not fitted again. So the reported seeds have been evaluated twice. No value was chosen on them, but their first result prompted this step.

The second evaluation gave **1.17** (1.27, 1.09 and 1.16), from 17.56 to 18.73, and FedAdam 1.42. The goal is missed. The perplexity now falls by 6.1%, not 7.3%, and after round 1 it
rises by 2.6%, not 1.0%, although top-1 gains 0.22 there. Phones select by perplexity, so they refuse more early models that would suggest better. Selecting by the unbiased mixture was not tried.

The reported bytes fell from 3.6 to 1.1 MB only because the measure changed: from the TCP payload of real peers to the encoded votes and labels, as for FedAdam. The traffic of real peers was not measured again.
