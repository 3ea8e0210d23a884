# The keyboard in Java

## Problem

A phone without Python must derive the same probes as the others, or its votes count for the wrong words. Android 8 has Unicode 9, and Java 8's patterns lack most Unicode properties.

## Decisions

| question | choice | rejected |
| --- | --- | --- |
| What does the phone read? | The task file as it is, with a MessagePack reader of 70 lines | An exported table would be a second format, and would not let the phone vote. |
| Word boundaries | `java.text.BreakIterator`, which is ICU on Android. The test vectors record ICU's segments, so that a desktop JDK can run them. | A port of UAX #29 would still lack the dictionaries. |
| Character classes, letter tables, coefficients | Generated from the Python objects, with each property as explicit ranges; a test keeps the file current | Hand-written copies would drift, and an old phone would not know new emoji. |
| Offsets and model selection | Left out | With the present prior, offsets are worth under 0.05 points on real text (measured with the network as the base). Selection needs the round of each label, and matters in early rounds and small fleets. |

## Checks

Beside the vectors, a comparison with Python found no difference in 7,600 lines of the Universal Declaration of Human Rights (NLTK's `udhr2`, about 390 languages), nor in 8 rounds of a real task
with 50,000 probes, under a heap limit of 256 MB. In Python, each of the prefixes of 57,000 words of that corpus matched its word. The corpus also showed that Amharic, Yi, much of Tibetan, and Chinese with ASCII
commas had no plain words, which is fixed.

Nothing has run on Android. Its regular expressions are ICU's, not the JDK's, so the generated patterns are the first thing to test there.
