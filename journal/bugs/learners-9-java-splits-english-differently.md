# learners-9: Java and Python split ordinary English differently

- **Found by:** the tester of task changes and learners, a model, and as outside-11 by a second tester, also a model.
- **Symptom:** On a desktop JDK, a typographic apostrophe, `50%`, `$5` or a dash gave other words than in Python, and so other votes.
- **Cause:** `java.text.BreakIterator` is ICU only on Android. The test vectors replaced the segmenter with recorded segments, so none ran it.
- **Fix:** `WordBoundaries` has the rules of UAX #29, with classes that `generate_java.py` writes. Only text in a script that needs a dictionary goes to the
  platform. ICU4J would have been the library's only dependency, for a platform that no phone has.
- **Found on the way:** A comparison on 200,000 random strings then had 291 differences. The ones that were inspected all had a final sigma, whose lower case in
  a JDK depends on the same iterator. With Python's rule as a pattern, none remained. And a run of 3,000 joined emoji overflowed Java's stack, a lead of the
  same tester; that repetition is now possessive.
- **Left:** A desktop JDK still segments Chinese, Japanese and Thai by simpler rules than ICU.
- **Cost:** A larger `Tables.java`.
- **Test:** `tests/clients/test_java_words.py`.
