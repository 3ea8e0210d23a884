# Distilling the labels into the network

## Problem

A keyboard that ships only a network cannot use the table of labels. The target was 1.5 points of
top-1 over the control, in 60 core-seconds. It is missed: every option below gains under 1.

Each target is the pretrained network's own distribution, of which the labels replace a share. The
network is then fine-tuned on the phone's text. Seed 1 of `benchmarks/real_text`; 1,200 steps of 1,024
targets, about 50 core-seconds.

## Options

20 phones, whose control has top-1 15.00 and perplexity 267. Differences under 0.2 are noise.

| inputs | setting | top-1 | perplexity |
| --- | --- | --- | --- |
| public text that drifts into sampled labels | rate 0.01 | 15.31 | 267 |
| | rate 0.02; 0.004 | 14.76; 15.51 | 298; 262 |
| | twice the steps | 15.40 | 271 |
| | one probe per context | 15.38 | 275 |
| a label's context | votes as they are | 15.59 | 251 |
| | one probe per context (6 settings) | 15.55 to 15.89 | 260 to 278 |
| **a label's context and word** | votes squared | 15.92 | 258 |
| labels of the phone's own words, 400 steps | | 15.51 | 257 |
| the same, from the fine-tuned network, with no fine-tuning after | | 14.92 | 346 |

40 phones, whose control has 15.15 and 260:

| a label's context and word | top-1 | perplexity |
| --- | --- | --- |
| votes squared | 15.97 | 251 |
| **votes to the power 2.5, more weight on the public count** | 16.00 | 252 |
| sequences of 8 | 15.81 | 252 |
| one probe per context | 16.05 | 257 |

- A task with one probe per context distills no better, and its table is worse, so there is no such option.
- Votes are much flatter than frequencies, since a phone votes once for "of the". The table does not
  mind, because its weight is low where the network is sure. A distilled target does, hence the power.
- Wrong guess: training on 4 tokens and predicting from 8 loses the labels. Predicting from 4 is worse.
- FedAdam gains 1.25 points from 4.8 million real words, so this network may simply need more than
  1.2 million targets. An offline experiment with a window network, which trains only on each label's own
  position, reported 1.8 points; that was not reproduced with this one.
