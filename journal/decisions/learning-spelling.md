# Electing slang without showing private words

## Problem

A vote had every recurring word outside the vocabulary ([learn-300](../bugs/learn-300-votes-spell-private-words.md)). The earlier design had rejected a trie because it
publishes prefixes and is slow. That compared the labels of both designs, and forgot that servers read the votes.

## Options

All but the last were rejected by reasoning, without a run.

| option | why not |
| --- | --- |
| Vote a hash first, and spell only elected hashes | A server can test guesses against the hash. So it can with threshold secret sharing whose key derives from the word. |
| Two letters in a round | Half the rounds, but the last step completes every word that differs from a shared one in its last two letters. |
| A trie with an end marker, as in TrieHH | The marker reveals a private `zonk` beside a shared `zonkish`, and `zonkishx` shows all its letters. It takes n + 1 rounds. |
| A trie for each word length | It has neither fault, but shows every password's length in round 1. |
| **A trie whose edges say whether exactly one more symbol follows** | `zonk` stops at `zon`, and `zonkishx` at `zonkis`. It takes n rounds, and shows a length only when all but two symbols are public. |

One case remains, and no scheme of plain votes removes it. If the labels so far fit both `zonkish` and `zonkisa`, some vote must tell them apart, and its phone cannot know
beforehand that it is alone. Voting the last symbol in two halves only hides the case from a test: half a byte nearly identifies a letter.

## Symbols

Bytes alone would take 2 rounds for a Cyrillic letter and 3 for an Indic one. Code points alone need 2.2 million cells for each prefix, which a small vocabulary does not have, and
would vote a Chinese character of a name at once. So the task lists up to 256 characters, and all others are bytes. A step reveals at most 10 bits.

## Probes

Each pair of a prefix and an edge is one class of one probe, so two words cannot mix, as they could if a symbol were spread over several probes. Pairs that share a probe compete, and the loser
votes again in the next round, with another rotation. The trie therefore keeps its prefixes, in place of only the newest level. That also makes it a best-first search, since a prefix has at
least the votes of its words.

The price is that a prefix's index depends on all labels of the epoch. A phone that is more than one round behind abstains on these probes. A phone that finds a round's labels lost would
misread every later index and suggest garbage, so it ignores these probes until the next epoch. Indices from a hash of the prefix would heal by themselves, but their collisions would delay
words in small tasks.

## Forms

A key would lose Persian joiners and capitals on the other phones, and typed forms would split the votes. So a phone spells its form and that form's lower case. The one with more votes is
suggested, and the capitalized one on a tie.

## Result

On seed 1 of the real text (553 phones, 20 rounds), the trie elects 8,068 words with the same 6% of the probes. Whole words elected 1,985, since each took 16 probes whether or not anybody shared it.
On seed 11 it elects 8,090. Only 8% of them arrive in the fewest possible rounds, and the median is 5 rounds late. Competition for probes is the likely cause; more spelling probes were not tried.
