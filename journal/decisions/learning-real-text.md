# A keyboard that learns on real text

## Problem

On real text, the first release's voting gave the count model no more than the public text gives it
without a network, and a pretrained GRU that distilled the hard labels got worse. Its probes were
two-word contexts with one label each, asked again in every round, and phones voted from a backoff
model, so most labels repeated the public text.

The starting point was an offline recipe: vote from private n-gram counts, give a frequent context
several probes that each accept a part of the vocabulary, and use the labels as a table.

All figures here are from seed 1 of `benchmarks/real_text` (553 phones, 854,000 public words), which
is never reported. Top-1 is in percent, on test words of the vocabulary. Rows use 62 phones unless
they say otherwise, so differences under 0.05 points are noise. Times are CPU times on a shared machine.

## The network

40 phones, after local fine-tuning.

| pretraining | top-1 | perplexity | time |
| --- | --- | --- | --- |
| one target per window of 4 tokens, dense AdamW | 15.2 | 246 | 315 s |
| every position of 8 tokens, sparse Adam (7 settings) | 14.3 to 14.9 | 272 to 289 | 135 s |
| **every position of 8 tokens, dense AdamW** | 15.15 | 260 | 160 s |

- Wrong guess: sparse Adam would be a free speedup. It matches dense Adam in fine-tuning (265 against
  267), but not in pretraining, and a higher rate for the embedding did not repair it.
- Windows have the better perplexity (their test was 25% longer, so the rows are not quite comparable).
  Sequences were chosen because they halve the cost of a token, on phones and in every baseline.
- Fine-tuning is flat around 2 epochs at 0.004: five other settings gave 15.05 to 15.21.

## The mixture

Each table takes a share of the mass, a logistic function of what the three sources know about the
context. The coefficients are fitted once, on many phones; a phone fits only 11 offsets.

| change | without labels | with labels |
| --- | --- | --- |
| plain counts | 16.55, perplexity 223.3 | 17.65, 205.5 |
| labels weighted by the phone's preference for their word | | 17.78, 203.9 |
| **public counts weighted too** | 16.64, 221.5 | 17.77, 203.0 |
| votes to the power 1.3; discounted by 1.5 | | 17.77; 17.78 |

Weighting the public counts helps only the control, so it *lowers* the reported gain by 0.1. It stays,
because the control must be tuned too. With the final probes (17.86), none of these gained over 0.02:
adding each label's suffix as a label, a unigram table of the labels, three more features, a stronger
prior for the offsets.

Coefficients fitted to one situation gain at most 0.03 points over the shipped ones: after round 1, after
round 20, and with 123 phones. After round 1 they lower the perplexity by 1% more, which is why many
phones refuse that round's model.

A reranker of the best 12 words gains 0.2 points if linear, and 0.5 with 32 hidden units, equally with
and without labels. It was left out: it is a second fitted model, and says nothing about voting.

## The probes

The ceiling is every n-gram that 3 phones have typed: 807,000 labels in 213,000 contexts, and 18.23.
20 rounds have 940,000 probes for them.

| schedule | labels | contexts | top-1 | perplexity |
| --- | --- | --- | --- | --- |
| one probe per context | 139,000 | | 17.49 | 220.0 |
| the recipe: n^0.8 buckets, 30% extensions | 424,000 | 126,000 | 17.78 | 203.9 |
| n^0.7 buckets | 369,000 | | 17.76 | 208.2 |
| 45% extensions | 391,000 | | 17.72 | 206.3 |
| extensions of extensions, from 3 rounds | 422,000 | | 17.77 | 204.2 |
| extensions from all earlier labels | 442,000 | 145,000 | 17.88 | 203.4 |
| **rare contexts share probes** | 430,000 | | 17.86 | 203.6 |

Adding the ceiling's missing labels in parts showed where the rest is. All 282,000 missing labels of
known contexts add nothing to top-1, and lower the perplexity by 6%. The 101,000 labels of contexts
that were never asked add 0.43 points. Such a context elects a word once in 8 to 30 times, and 90% of
those words are among the 2,000 most frequent. So up to 16 of them now share one probe.

- Wrong guess: sharing would recover most of the 0.43. It recovers a fifth. Over half of those contexts
  are not in the public text, and their parent is itself a missing label.
- A first attempt gained nothing, because the extensions of the most voted labels got so many buckets
  that a round had room for only a thousand.
- Extending all earlier labels gains as much as sharing, but a waking phone would need every round's
  labels before it could vote.
- With shared probes, extending the extensions too adds only 0.2% more contexts, or 2% if a phone
  remembers all earlier probes. Halving the spelling probes adds 1%.
- Not tried: hashing private n-grams straight to probes. It needs no discovery, but a vote would let
  its holders test guesses of any private phrase.

## Slang

Reserving classes for new words would make a probe's meaning depend on all earlier labels. Subword
classes would make the table and the network predict pieces. So an unknown word is one class, which
labels can elect, and spelling probes say which words it stands for. A trie of prefixes would take a
round per few letters and publish prefixes; masking each word with its own fingerprint takes one round
and publishes none. In 20 rounds the fleet spelled 1,985 words, among them "lol", "haha" and "omg",
from only 6 phones of chat and tweets.

## The `neural` model

With the first release's task and labels (seed 11, 27 phones, 10 rounds), it reaches 14.4, and that
release's count model 15.1. So it was first removed from new tasks. But as the base of the
mixture, in place of half of the word frequencies, its embeddings win: 17.62 against 17.53 (25 phones,
standard error 0.04), with a 3% lower perplexity and without PyTorch. It stays in that form. The
benchmarks of both former models on synthetic text are in commit `f8d2ba2`.

## FedAdam

160 rounds of 2 phones, then local fine-tuning; 20 phones, whose control is 15.00.

| setting | top-1 | MB per phone |
| --- | --- | --- |
| **server rate 0.015, momentum 0.5, client rate 0.5** | 16.25 | 7.7 |
| server rate 0.007; 0.03 | 15.85; 16.26 | |
| momentum 0.9; epsilon 1e-4; one phone per round | 16.23; 16.26; 16.16 | |
| client rate 0.2; 1.0 | 16.11; diverged, so gradients are now clipped | |
| **quantized, with steps of 1 root mean square** | 16.11 | 0.94 |
| steps of 3 up and 2 down | 15.86 | 0.51 |

That is 10 trials, against about 35 for the probes and the mixture, and all of them short. It was too
few, as the long runs on seed 11 showed (gains without and with the cache):

| run | gains |
| --- | --- |
| quantized, 1,000 rounds with the settings above; 3.0 MB | +1.23, +0.79: hardly above 160 rounds |
| **800 rounds, server rate 0.007, a finer download step**; 3.1 MB | +1.64, +1.05 |
| the labels, on the same phones; 3.6 MB on the wire | +2.21, +1.14 |
| float16, 1,600 rounds, fine-tuned at 0.004; **at 0.002** | +2.06, +1.30; +2.22, +1.41 |
| 2 epochs on all text in one place, untuned | +1.46, +0.90 |

So with the cache, the labels' lead at equal bytes is within the noise. The float16 run still has the
higher server rate, and is probably a lower bound. Central training was meant as its ceiling, fell below
it, and was removed as misleading.

## Against the targets

The gain with the cache is 1.11 (1.17, 1.02 and 1.13 by seed), against 1.22 on the tuning seed and a
target of 1.2. The perplexity falls by 7.3%, against a target of 8%. The gate never refused the model
of round 20, so it changes neither figure; it acts in early rounds and in small fleets.

A frozen `distilgpt2`, with its own tokenizer and the votes of seed 11's 317 English phones, gains 0.59
points of top-1 over itself with the cache (15 phones, standard error 0.13), and 6% of perplexity.

`learn build` takes 22 s and 300 MB for 112 MB of text, where the first release took 43 s and 956 MB.
Half of that time is a dictionary lookup per word. A cache of tokenized words was slower.

## The minimum of 3 votes in the demo

Synthetic text, all of it present from round 1, seed 1 (5 phones: seed 5); global and own top-1.

| phones | alone | minimum 1 | minimum 3 |
| --- | --- | --- | --- |
| 5 | 4.5, 15.1 | 14.8, 15.9 | 4.5, 15.1 |
| 24 | 7.0, 16.4 | 17.2, 18.6 | 14.1, 18.1 |
| 200 | 7.1, 15.9 | 19.5, 20.3 | 19.4, 20.3 |
