# pages-2, pages-4: a phone had no traffic counters, and no dashboard

## Found

The tester of the pages, a model, in a browser. The sleeping demo said that a round costs a phone 0 bytes, and the dashboard of a running phone sent an empty reply.

## Cause

Both read metrics that only an always-on peer had. The demo took a missing counter for 0, and its test compared the page with that same 0.

## Fix

A phone counts the HTTP bodies that it sends and receives, under the peers' metric names. The figure of an always-on device includes what the phones receive. The page omits what only a peer knows.

## Cost

None. The figure omits TLS and HTTP headers, and the chart says so.

## Test

`tests/operations/test_diagnosis.py::test_dashboard_shows_a_running_phone_and_its_traffic`; `tests/demo/test_demo.py::test_rounds_finish_while_most_phones_sleep`.
