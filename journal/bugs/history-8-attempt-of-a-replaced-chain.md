# history-8, clients-7: a running phone kept the attempt and the proof of a replaced chain

## Found

The tester of recorded histories, a model, on real processes. The tester of the clients found it too (clients-12), and a second symptom (clients-7). With the old attempt, a vote stayed `pending` until its timeout. With the old proof of freshness, the phone never became ready.

## Cause

A recovery reset the stored state, but each field in memory needed its own reset, and only the admission had one.

## Fix

`PhoneState.discard_rounds` raises a generation. All that a running phone knows of a chain is in one `_ChainState`, which belongs to one generation. An answer to a request of an earlier generation is dropped.

## Test

`tests/simulation/test_replaced_phone_state.py`.

## Cost

After a recovery, a running phone answers 503 until it has a new proof of freshness.
