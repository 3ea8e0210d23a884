# When a next-word model abstains

## Problem

The first rule was: vote if the probe's last word is in a private context. The synthetic languages
share no word, so it passed there. On real text, "a" is a word of five languages, and German or
Italian quotations contain English. With a language absent, up to 43% of its probes took a foreign
label, and English fell to or below local-only accuracy.

An earlier measurement assigned each word to one language, and so counted 42% of the Czech probes as
foreign with everyone present. The definition in measurements-0.1.0.md replaces it.

## Options

Real text: `benchmarks/learning_text.py`, seed 1, in-process tally. Foreign labels, in percent of the
absent language's probes. Synthetic: seed 1, 1,000 voters, gap closed on the first 100 phones. One
language: own accuracy of 8 English phones, with probes from English text (11.55 alone).

| vote if | foreign: en | es | worst | synthetic: global, own | one language |
| --- | --- | --- | --- | --- | --- |
| the last word is known | 21.6 | 43.3 | 43.3 | 83.1, 78.2 | 12.84 |
| both words are known | 12.5 | 13.1 | 13.1 | 82.2, 76.7 | 12.74 |
| both, or half of the last word's probes have a known first word | 16.9 | 19.5 | 19.5 | 83.5, 78.2 | |
| half of each word's neighbors in the probes are known | 7.2 | 7.6 | 8.8 | 83.0, 78.0 | |
| the exact context is known | 1.7 | 1.4 | 1.7 | 72.7, 58.6 | |
| both are typed 0.5 × as often as in the probes | 6.0 | 4.2 | 6.0 | 82.3, 76.6 | |
| the same, 1 × | 1.8 | 2.8 | 2.8 | 82.3, 76.4 | 12.37 |
| the same, 2 × | 0.3 | 1.1 | 1.1 | 82.2, 75.1 | |
| **both reach 0.15 × the phone's median ratio** | 1.5 | 1.8 | 1.8 | 82.2, 76.7 | 12.66 |
| the same, but the only probe of a last word needs only that word | 2.9 | 3.3 | 3.3 | 83.0, 77.4 | 12.72 |
| 0.25 × the median ratio | 0.5 | 1.6 | 1.6 | 82.0, 76.4 | 12.63 |
| 0.5 × the median ratio | 0.1 | 0.5 | 0.5 | 82.3, 74.8 | 12.47 |

- Wrong guess: knowing both words would be enough. Quoted English gives most phones "of" and "the".
- An absolute ratio looked finished until it ran on one language. It works only because a phone's
  language is a small share of the probes; where it is all of them, 43% of the probes got no label.
  Dividing by the phone's median ratio removes that dependence.
- No threshold reaches zero, and each step costs accuracy. 0.15 is the lowest that was tried.
- Not tried: ignoring the labels of rounds in which the phone's cohort was absent. It would leave the
  labels wrong for everyone else.

## Held-out seeds

| | last word known | chosen rule |
| --- | --- | --- |
| real text, seed 11: foreign labels while absent, % (without Russian) | 16.2 to 39.6 | 0.2 to 1.7 |
| the same while present | 4.8 to 15.3 | 0.1 to 1.7 |
| English while absent (12.29 alone) | 12.09 | 12.98 |
| real text: global, own accuracy | 7.42, 11.71 | 7.27, 11.65 |
| synthetic, seeds 11 to 13: global gap | 82.4, 83.3, 83.0 | 82.2, 82.3, 82.2 |
| own gap | 80.9, 85.3, 83.0 | 79.2, 83.7, 81.1 |
| global gap, 100% rotation | 91.7, 93.2, 91.1 | 91.8, 92.5, 90.7 |
| vote in round 1, KB of codec payload | 29 | 18 |

The rule takes 2 ms a round. Small fleets lose more: with the demo's 24 phones, the own gap falls from
82.5 to 74.3%, because few phones of a language know both words of a rare probe.
