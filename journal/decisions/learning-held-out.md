# Which messages a keyboard holds out

## Problem

The newest tenth was held out. After any edit, 130 lines of alignment guessed which messages had been voted, and four bugs remained (learn-100, 110, 213 and 254).

## Decision

A message is held out if a keyed hash of its words and of its number among identical messages is 0 modulo 10. No edit of another message changes that.

| question | choice | why |
| --- | --- | --- |
| One key for the fleet? | One for each phone | Otherwise no phone would vote a rare phrase that the hash selects. |
| A random key? | A digest of the text, when it first has 1,000 words | With a random one, `learn evaluate` without a checkpoint would print other figures each time, and no run could be compared with an in-process tally. |
| Short texts | Voted whole; their checksums are exempt for ever | With one message on each of three phones, the hash would lose the label 27% of the time. |
| A text without line ends | Cut into parts of 100 words | Otherwise one phone in ten would vote nothing. |
| Older checkpoints | Their checksums, and all but the newest tenth of the present text, are exempt | Formats 1 and 2 recorded nothing, and format 3 only a prefix of the message that its split cut. |

## Costs

- A long text now withholds a tenth, where it withheld at most 2,000 words.
- Held-out messages have learned neighbors, so their accuracy overstates that on later text. `learn evaluate` says so. On 68 phones of seed 11, the count model had 16.67% on held-out
  messages and 15.14% on later text; with labels, 18.05% and 16.65%. So the gain is not overstated: 1.38 against 1.51, with a standard error of 0.11.
- An upgraded phone starts with a hundredth of its text held out.
- The tests of the alignment asserted exact counts of a held-out end. They are replaced by `test_held_out.py`, which makes the same edits and asserts that no voted message is held out.
