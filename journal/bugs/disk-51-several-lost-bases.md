# disk-51: a peer that had lost two bases of its last labels never got them

## Found

A search over random damage to 6 rows of 3 simulated peers, during the work on disk-50. 14 of 160 cases stalled, although each row had two copies.

## Cause

The peer asked only for the newest missing row. Its sources had gaps in their decisions, so they could send a stored delta but not decode it,
and sent it only to a peer that had the base. They also withheld round 1 and keyframes, which need no base.

## Fix

After a failed search, a peer without its last labels also asks for the earlier missing rows, back to the keyframe. All 160 cases pass.

## Test

`tests/simulation/test_stored_chain.py`: `test_peer_fetches_several_bases_from_peers_that_cannot_decode_them`.
