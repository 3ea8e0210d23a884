# outside-8: a phone with an early clock could not connect

## Found

The reviewer of assumptions about outside software, a model, on real processes. With a clock 8 days before the network's creation, both clients timed out.

## Cause

Certificates were valid from 7 days before their creation.

## Fix

They are valid from 1950 to 9999. Having the clients ignore dates was rejected: that would also accept the expired certificates of an operator's own authority.

The certificates of an existing network keep their dates until they are issued again; `docs/gateways.md` has the steps.

## Test

`tests/clients/test_addresses.py`: `test_certificates_are_valid_at_any_time_of_a_phone_clock`.

## Cost

None.
