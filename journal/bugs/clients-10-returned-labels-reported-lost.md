# clients-10: labels that had returned were reported as lost

## Found

The tester of the clients, a model, on real processes. Every server served the labels again, and the phone answered 410 once more.

## Cause

The request that answered 410 also started a fetch. Its finding waited in a set for the next request, however much later that came.

## Fix

The phone records when the fetch began, and a request accepts a loss only from one that began after it.

## Test

`tests/clients/test_running_phone_faults.py`: `test_labels_that_have_returned_are_served`.

## Cost

Each 410 costs two requests to gateways, and up to 2 s if another came just before.
