# clients-9: a truncated answer counted as an empty one (also outside-10)

## Found

The tester of the clients, a model, on real processes. A read that broke off before its payload was served as 200 with 0 bytes. The reviewer of assumptions about outside software, a model, found that with `backlog` both clients took such an answer for lost labels, and skipped them.

## Cause

The transports returned whatever had arrived, so that a download could resume. A body that ends between two sections is well formed.

## Fix

Each transport reports whether the body has its declared length. An incomplete one is accepted only for a GET whose payload section has begun, since that is the last one. A read also requires its payload section.

That first fix left a proxy that cuts an answer and declares the shorter length, or none. A new section that marks the loss would not come from servers of 0.3.0.
So a phone that gets a result without labels asks for that round without `backlog`, and gets either the labels or `labels_lost`.

## Test

`tests/clients/test_truncated_answers.py`, in Python and Java. `tests/clients/test_running_phone_faults.py`: `test_read_without_its_payload_is_repeated`.

## Cost

One more request for a round whose labels are lost.
