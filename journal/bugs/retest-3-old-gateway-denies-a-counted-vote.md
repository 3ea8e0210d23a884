# retest-3: the manual omitted that gateways of 0.3.0 still deny an old counted vote

- **Found by:** the tester of the fix of [answers-1](answers-1-counted-vote-of-an-old-round-is-closed.md), a model, in a mixed network.
- **Symptom:** A gateway of 0.3.0 answered `round_closed` to a counted vote of an old round, against the new text of the guarantees.
- **Cause:** The fix deleted the exception, which still holds for that release.
- **Fix:** "While 0.3.0 remains" lists it. No change of this release can alter that gateway's answer, so there is no test.
