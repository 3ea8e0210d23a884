# operator-13: a phone of 0.2.0 never registered after a replacement of the servers

## Found

The tester of the operator's tools, a model, on real processes. It learned the new gateways from an old server, but each visit ended with ENROLLING.

## Cause

It sent its signing key only to the servers of its genesis and contacts. A removed one cannot have it recorded.

## Fix

The answer to that handshake names the eight newest servers of the sender's registry, and the phone also sends its key to one that it did not know. The field is last in its array, so a phone of 0.3.0 ignores it.

An old server must still run until the phone has visited.

## Test

`tests/cli/test_removals.py`: `test_phone_without_a_ticket_sends_its_key_to_the_successor_of_a_removed_server`.

## Cost

A second handshake for such a phone.
