# reports-7: `--listen [::]:PORT` refused IPv4

## Found

The tester who tried public bug reports of other systems, a model, on real processes.

## Cause

`socket.create_server` sets `IPV6_V6ONLY`.

## Fix

`[::]` opens one socket for each family, also for `--gateway-listen` and `--metrics-listen`. A dual-stack socket was rejected: it reports IPv4 clients in IPv6 form, which every limit and log would have to undo.

## Test

`tests/gateway/test_published_addresses.py`: `test_ipv6_wildcard_accepts_both_families`.

## Cost

The port must also be free in IPv4.
