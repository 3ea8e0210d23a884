# ret-17: phones that slept through a server replacement were stranded

## Found

The membership tester, a model. They stayed `catching_up`, although the old servers still ran.

## Cause

A removed peer dropped every frame, so that its old height would reassure nobody.

## Fix

It answers the requests for heights, decisions and labels of peers that are behind it, and still none at its own height.
Before it submits, `membership submit` names the devices that may know only the servers of the batch.

## Cost

A removed server learns of no later removal, so it serves its history to a key that is revoked afterwards.

## Test

`tests/cli/test_removals.py`: `test_phone_that_slept_through_a_replacement_learns_the_new_server_from_the_old_one` and
`test_device_is_stranded_if_it_can_know_no_remaining_server`.
