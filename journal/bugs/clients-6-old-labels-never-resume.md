# clients-6: old labels never arrived over a link that breaks

## Found

The tester of the clients, a model, on real processes. With a disconnection after each 60,000 bytes, the newest round arrived, but an older one got 503 for good.

## Cause

`fetch_old_labels` was a second download path, without the resumption of the first.

## Fix

Both use one function. The state keeps the prefixes of up to four old rounds, so a learner's visit continues them too. Java fetches no old labels.

## Test

`tests/clients/test_label_archive.py`: `test_download_of_an_old_round_is_resumed`.

## Cost

Up to four partial payloads in the state.
