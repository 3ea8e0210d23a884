# outside-6: a repeated vote never completed behind a round-robin proxy

## Found

The reviewer of assumptions about outside software, a model, on real processes. After one failed upload, a vote got no receipt in 120 s.

## Cause

A repeated vote is sent in parts, and each part reached another server.

## Fix

Once a part does not advance the offset, both clients send the whole payload in one request. If that does not complete either, the server has failed.

A link that is too thin for a whole vote in 30 s still needs a proxy that keeps a connection on one gateway.

## Test

`tests/clients/test_addresses.py`: `test_vote_is_sent_whole_if_each_part_reaches_another_server`, in Python and Java.

## Cost

Behind such a proxy, about two parts are sent in vain.
