# reports-4: a Java phone kept a void ticket

## Found

The tester who tried public bug reports of other systems, a model, on real processes. After a key's rotation, it never stored the ticket that was issued again.

## Cause

`hasTicket` stayed true, and applications store a ticket only if it is false.

## Fix

It is false after a visit that ends with `invalid_ticket`. The ticket itself stays, since errors are unsigned. A Python `Phone` had read its ticket only once; it now does so in each visit.

## Test

`tests/clients/test_stored_state.py`: `test_phone_takes_a_new_ticket_after_a_refusal` and `test_python_object_reads_its_ticket_in_each_visit`.

## Cost

None.
