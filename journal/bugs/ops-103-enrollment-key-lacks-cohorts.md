# ops-103: an enrollment key signed a second spelling of a cohort

- **Found by:** the tester of the operator's tools, a model. It is a gap of ops-12.
- **Symptom:** `JA` was signed beside `ja`. With a cohort minimum, each round then waited for that one phone.
- **Cause:** `keys add` copied only the servers' certificates into the new ledger, but marked the chain as merged.
- **Fix:** It copies all certificates. They are no secret: each is in the chain. A directory from before the fix still lacks them.
- **Failed:** The key then returned another key's void certificate, as its tester, a model, showed. It now refuses that request.
- **Test:** `test_enrollment_key_knows_the_cohorts_of_earlier_phones` in `tests/cli/test_command_effects.py`.
