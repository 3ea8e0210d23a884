# outside-1: a Python phone on an IPv6-only network could not connect

## Found

The reviewer of assumptions about outside software, a model, on real processes. If the gateway's name also had an A record, every visit timed out.

## Cause

One source address was chosen for the name, and `socket.create_connection` binds it in every family.

## Fix

`connect_socket` chooses a source for each address. The handshake on the peers' port uses it too.

## Test

`tests/clients/test_addresses.py`: `test_source_address_is_chosen_for_each_address_of_a_name`.

## Cost

None.
