# Word boundaries, typed forms and prefixes

## Problem

[learn-302](../bugs/learn-302-misspelled-suggestions.md). Each earlier fix had added characters to a pattern.

## Boundaries

| library | result |
| --- | --- |
| `regex`, with its UAX #29 flag | Already a dependency, but it cuts Thai, Khmer, Lao and hiragana into single letters: `ごはん` becomes three words. |
| **ICU, through `icu4py`** | Dictionaries for those scripts, 6 µs for a line of 8 words, and wheels for Linux, macOS and Windows. It installs 43 MB. Android has the same library. |

ICU cuts at a hyphen, and at an accent that is typed for an apostrophe. UAX #29 names hyphens as a tailoring, so ICU gets a copy of the text in which these are apostrophes between letters.
Its Japanese dictionary cuts inflections finely (`食`, `べ`, `ま`, `した`). A later ICU may cut differently, which changes a few votes but no probe's meaning.

## Forms

- Case folding would merge `Maße` and `Masse`, and folding the Turkish i's would merge `sık` and `sik`. So the key is only the lower case.
- No form is invented. The lower case of a Turkish `Irmak` would be misspelled, so a word that was seen only at a sentence's start keeps its capital.
- NFC is applied only if it shortens the form. It takes apart letters that Hindi and Bengali keyboards type as one.
- The public forms are outside the task's digest. A file in capitals must give the same task as a clean one, and forms affect no vote.
- Stored tasks keep their tokenizer and suggest keys, so that their stored predictions hold.

## Prefixes

Dropping every mark would let `é` match `entrée` and a Hindi consonant pair match any vowels between them. So a prefix needs the word's base letters and a subset of its diacritics, in the same
syllable, since a Vietnamese tone mark moves (`hòa`, `hoàng`). Vowel signs are letters. The letters that keyboards derive without a Unicode decomposition (`đ`, `ı`, small kana) are a short table.
