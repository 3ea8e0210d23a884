# core-3: a superseded sum of one vote outlived the erasure

## Found

The core tester, a model. A round was folded with one vote, then with four, and its `Final` added none. Every server kept the
first sum, which is that vote.

## Cause

The deletion was a side effect of examining a newly recorded sum, and here the final sum was recorded before the round was final.
In reading, three more cases appeared: a server that is no keeper never deleted, a share that arrived after the deletion stayed,
and `last_erased_round` ignored blobs.

## Fix

`SumEraser` runs on every server when a round of several heights has its final sum, at a start, and after each later write. A
server that lacks the manifest fetches it. `last_erased_round` stays below the round until the deletion is committed.

## Cost

A server that has blobs of such a round and is no keeper fetches its manifest.

## Test

`tests/simulation/test_restored_sums.py`: `test_sum_of_one_vote_is_erased_if_the_final_adds_no_vote` and
`test_share_that_arrives_after_the_erasure_is_erased_also_by_a_server_that_is_no_keeper`.

## Attempts and wrong guesses

The first version ran only on servers, but every peer asked it for `last_erased_round`, which then stayed behind on outbound-only peers.
It also ignored a round that still lacks its final sum. `test_every_peer_reports_the_erasure_of_a_round_with_a_checkpoint_once_it_has_its_sum` covers both.

The finder's script assumes 128 parts for its 2,048 probes. Since [hang-630](hang-630-removal-waits-for-many-small-blobs.md) that takes 50,000, so its copy has 51,200 probes; it prints OK.
