# devices-1: a running phone on a thin link never got the record of a large round

## Found

The tester of the devices, a model, on real processes: with 10,004 participants at 32 kbit/s, and 40,004 at 128 kbit/s, `get_record` got 503 after 10 s whatever its `timeout`. `learn train` needs that record, so it stopped for good.

## Cause

Three things added up. The download had a fixed 10 s and ended with its request. The record lists each participant as JSON, about six bytes each, although the phone also downloads the decision, which has them as a bitmap. And the training loop asks for the same record several times in a round.

## Fix

A final record is fetched by a task that outlives the request, as labels are, and the last four stay in memory until a recovery. The phone asks the gateway to omit the participants, and takes them from the certified decision. A gateway of 0.3.0 ignores that parameter. Decisions, settings, members and attendance now get the rest of the request's `timeout`, and at least 30 s as before.

A longer timeout alone would not have done: a gateway closes a connection after 120 s, and the JSON of 1,000,000 participants has about 7 MB.

## Test

`tests/clients/test_running_phone_faults.py`: `test_download_of_a_record_outlives_its_request_and_is_not_repeated`.

## Cost

Four records in the memory of a running phone. The list of members is still one unresumable answer; no learner reads it.
