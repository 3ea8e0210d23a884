# hang-705: a chunk request of a later height stopped a peer

## Found

Simulator seed 5050: "height 3 is not decided".

## Cause

A peer that kept the chunks of its last decision refused any other request at that request's height. It has no chain tag for a height that it has not reached.

## Fix

It ignores such a request.

## Cost

The requester turns to another source after its timeout.

## Test

`tests/simulation/test_early_chunk_request.py`.
