# gateway-1: disk replacements dropped the vote ids of expired phones

## Found

The gateway tester, a model. After each disk was replaced in turn, a phone that had expired got no id for its counted vote. Once
it returned, nobody in its batch did.

## Cause

The repair copied only the ids of registered members, and an expired phone is none. After its return, the archive lacked a member,
and was rejected as a whole.

## Fix

Only the ids of removed devices are omitted. An archive of 0.3.0 that lacks phones no longer ends a search, since another server
may have all ids. But its ids are kept, served and copied if the search finds no more.

## Cost

The archives keep 20 bytes for each vote of an expired phone.

## Test

`tests/simulation/test_data_kinds.py`: `test_procedure_keeps_every_kind` and
`test_archives_that_lack_a_phone_still_serve_and_keep_the_other_ids`.
