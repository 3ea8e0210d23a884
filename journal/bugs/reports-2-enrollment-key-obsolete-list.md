# reports-2: an enrollment key installed an obsolete server list

## Found

The tester who tried public bug reports of other systems, a model, on real processes. After a change of the TLS authority, each new Python phone of that key failed at every gateway.

## Cause

The key signs offline, and knows only the lists from before its creation.

## Fix

If all URLs of an unregistered Python phone have failed, it asks a server of its genesis or contacts on the peers' port, and takes the newest list as its fallback. A warning in `publish` was rejected, since it repairs no phone.

Where that port is private, the key still needs `membership sign --peer`.

## Test

`tests/gateway/test_published_addresses.py`: `test_change_of_the_authority_strands_no_phone`.

## Cost

Up to 8 s of such a visit, at most once in 20 s. The handshake also enrolls the phone, whether or not it has the open task.
