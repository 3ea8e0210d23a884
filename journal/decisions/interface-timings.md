# Timing every interface, and reading files as people save them

## Problem

[The earlier timings](operation-timings.md) preceded the gateways, the orders, the Java library and the Unicode tokenizer. Each of those was now timed on a small and a large
input, and compared with `c73fe01` where that has the feature. [Performance](../../docs/performance.md#other-costs) has the current figures.
The machine had 32 cores and a load of 80 to 180 from other work, so comparisons use CPU time; even that varies by up to 30%.

Nothing grew faster than its input. The worst gap was in the text, which no benchmark of the network reads.

## Text

The text is a new shuffle of the corpora of `benchmarks/real_text`, in four languages. The versions ran alternately, three times each, and the outputs before and after were equal.

| CPU seconds | `c73fe01` | before | after |
| --- | --- | --- | --- |
| `learn build`, 2 MB | 1.8 to 2.0 | 4.2 to 4.9 | 2.9 to 3.3 |
| `learn build`, 21 MB | 5.2 to 7.1 | 21.6 to 26.8 | 15.6 to 18.0 |
| `learn predict`, 0.1 MB of private text | 1.5 to 1.9 | 1.7 to 2.4 | 1.7 to 2.3 |
| `learn predict`, 11 MB | 7.8 to 8.0 | 18.7 to 19.2 | 13.0 to 14.2 |
| Java suggestions, 0.1 MB | | 3.3 to 4.2 | 3.4 to 3.7 |
| Java suggestions, 11 MB | | 46.5 to 66.0, in 1.4 GB | 20.1 to 25.0, in 0.8 GB |

**Java** ran its Unicode patterns and a new `BreakIterator` for every occurrence of a word. A vote on 11 MB took 56 s of CPU, close to the example's deadline of 60 s. It now splits each distinct chunk once,
and counts the forms by those shared objects. The two changes were not measured apart. The profile that remains is flat: hash lookups, and the sorts of the n-grams.

**Python** had that cache, so the first guess was that it is too small. One run each, on the 11 MB:

| option | tokenizing | selecting the forms | chosen |
| --- | --- | --- | --- |
| before | 9.0 s | 2.7 s | |
| a cache of 2^20 chunks, not 2^16 | 8.0 s | 1.9 s, which is noise | no: it keeps its memory, and 72% of the misses are first occurrences |
| no garbage collection | 6.9 s | 1.2 s | no: a library must not switch it off |
| `TypedWord` as a struct that the collector ignores, and a fast path for an ASCII word with punctuation | 6.0 s | 1.3 s | yes |

The held-out rule also made an array for each message, which took 2.2 s in a profile; it now slices one list. Its gain alone was not measured.

The fast path broke the test vectors at first: their generator recorded only the segments that Python asked ICU for, and Java asks for all. It now uses the general path.

**Python is still 1.7 to 3 times as slow as `c73fe01` on large texts.** That release ran one regular expression on each line; this one keeps the form, the case and the context of each word.
With 0.1 MB of private text, the two are about equal.

## A visit after missed rounds

Half of its CPU time for each round was `numpy.savez_compressed`, whose level is fixed. For 50,000 labels, level 6 takes 27 ms for 98.7 KB, and level 1 takes 4.5 ms for 105.6 KB.
With level 1, a visit after 20 rounds takes 0.9 s of CPU instead of 1.4, and 4.6 s instead of 9.0 at 500,000 probes (one run each). At 50,000 probes the wall time stayed 4.4 s:
the phone waits about 0.13 s for each answer, and a gateway serves only four uncached old rounds a second after a burst, so that was not pursued.

## Left as it is

- **An order takes 7 s** in an idle network, at any size. By the code, `CheckpointPolicy` waits until the reachable peers have settled, also for an order that changes no layout.
  A repeated `get_versions` takes 1 s, apparently until the next poll. Both are rare operations, and part of the protocol.
- **The first read of an old round** on the slowest link, just after a restart that follows 44 missed rounds, takes 3.1 to 4.9 s; `c73fe01` takes 2.2 s (three runs each). The next 22 rounds, newest first, take
  20 to 21 s against 18 s. The cause was not traced; background transfers may share the link.
- **A restart** takes 0.48 to 0.51 s of CPU against 0.35 s, a `round` command up to 0.05 s more, and an audit 0.08 s more. A peer imports 777 modules against 650, and none of them dominates.
- **A repeated `gateway import`** of 400,000 keys takes as long as the first one, 18 s.

## Files

Samples of each file were saved again in 11 to 60 ways: other encodings, separators, line ends, titles, empty rows and number formats.

| file | result |
| --- | --- |
| roster | The same entries, or an error that names the row and the value. |
| public and private text, from which the vocabulary and the probes come | The same result. An empty line of `--contexts` is an empty message, and gets its line of output. |
| `gateway.json`, `request.json` | The same values. A comment or a quoted number is refused, with its position or its field. |
| vote (by hand: text, `.npz`, floats, a column) | Refused, with the cause. |
| keys of `gateway import` | **A damaged first key of under 65 characters was skipped as a title, without a message.** A second column was refused, even in the command's own output, and so was UTF-16. |

The key file now has one cell on each line that is a whole key. An earlier line is a title only if it has no run of 24 hexadecimal digits, and the command says what it has ignored.
Ignoring every other column would silently drop a `cohort` column, and a phone's cohort cannot be changed by a second import, so that header is refused.
