# The neural model and FedAvg

## Problem

One epoch on private text plus labels per round erases slang: from 67.9% to 19.1%.

## First attempt: change the distillation

Seed 1, 20 phones, 10 rounds, tally in process. "Smallest" is a single phone, so it is noisy.

| distillation | global | own | smallest | slang |
| --- | --- | --- | --- | --- |
| none (local only) | 5.85 | 14.55 | 17.51 | 67.85 |
| one mixed epoch | 16.09 | 16.91 | 17.31 | 19.09 |
| one mixed epoch, then one private epoch | 15.97 | 16.55 | 16.50 | 46.64 |
| a sample of about 2 labels per last word | 14.67 | 15.84 | 16.24 | 54.82 |
| a sample of about 4 labels per last word | 15.33 | 16.39 | 15.94 | 48.76 |
| centralized, 3 epochs | 16.38 | 16.76 | 14.57 | 10.64 |

Sampling is the analogue of the count model's cap. At similar slang accuracy it loses more global
accuracy than the private epoch, so the private epoch was chosen at first.

On seed 11 with 100 phones that choice kept 57% of the slang (40.1 against 69.9), and the smallest
language ended at 14.75 against 15.13 alone. Both missed their targets.

## Second attempt: private counts beside the embeddings

A slang word has about 3 private examples, and its output row is a negative sample in every epoch
over 48,000 labels. More private training trades accuracy for slang and never reaches the target.
Seed 1, 6 rounds of the count model's labels from 200 phones, measured on 10 phones, 3 of them in the
smallest language:

| model | global | own | smallest | slang |
| --- | --- | --- | --- | --- |
| embeddings alone, local only | 5.6 | 14.9 | 17.1 | 71.2 |
| no private epoch after the mixed one | 19.9 | 18.5 | 17.1 | 27.0 |
| 1 private epoch | 19.5 | 17.8 | 16.8 | 56.3 |
| 3 private epochs | 19.0 | 16.7 | 16.1 | 63.5 |
| 1 private epoch with 10 times smaller Adagrad accumulators | 18.4 | 15.6 | 14.7 | 63.7 |
| count + 3 P, no private epoch | 19.6 | 19.3 | 18.9 | 76.6 |
| count + 6 P | 19.8 | 19.3 | 18.8 | 66.8 |
| count + 1.2 P / max P | 19.3 | 19.2 | 18.9 | 78.3 |
| **count + 2 P / max P** | 19.4 | 19.3 | 18.7 | 77.5 |
| count + 2.5 P / max P | 19.7 | 19.3 | 18.6 | 73.6 |
| count + (2 + 0.1 count(last)) P / max P | 19.8 | 19.3 | 18.5 | 71.7 |
| count + 2 P / max P, local only | 5.9 | 16.0 | 18.2 | 79.0 |

P is the softmax of the embeddings, and count is the private count of (last word, word). Dividing by
max P needs no sum over the vocabulary. It also suits both models that were trained on hard labels,
whose P is peaked, and those trained on text. With counts, 3 initial private epochs do as well as 8,
and the private epoch of each round is gone.

The embeddings by themselves still lose slang: the counts keep it. They also raise the local-only
baseline, against which [the figures](measurements-0.1.0.md#the-bridge) are compared.

## What it votes

Seed 1, 100 phones, 50,000 probes, 10 rounds, measured on 22 phones:

| votes | global | own | smallest | slang |
| --- | --- | --- | --- | --- |
| the model's current predictions (labels frozen after round 4) | 16.4 | 18.8 | 18.5 | 80.8 |
| its predictions before any distillation | 16.6 | 19.0 | 18.5 | 81.2 |
| **the count model's, from the same private text** | 17.5 | 19.6 | 18.8 | 81.1 |

Counts also save the product of every probe with every output row.

## FedAvg

The embeddings alone, 2 local epochs a round from reset Adagrad accumulators, updates weighted by example
count, 10 rounds, untuned. Seed 11, 1,000 phones, own-text accuracy by first language:

| averaging | global | own | A | B | C | D | E | F |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 16.28 | 16.11 | 18.40 | 17.03 | 14.93 | 12.15 | 0.19 | 0.00 |
| row-wise | 19.53 | 19.31 | 19.77 | 19.43 | 18.70 | 19.04 | 18.07 | 4.26 |
| voting, count model | 18.53 | 19.84 | 20.56 | 19.87 | 18.95 | 19.45 | 18.82 | 18.80 |

Both upload 516 KB per phone and round. Row-wise averaging beats fixed-probe voting on global text
by one point; full rotation (19.88) passes it. The comparison is between different models.

The same commands on the refactored learning code give global, own and F accuracies of 16.27, 16.17
and 0.00 (plain), and 19.55, 19.41 and 5.77 (row-wise), with the same upload. Each takes 25 core-minutes.
