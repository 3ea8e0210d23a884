# outside-5: nothing reported an expired gateway certificate

## Found

The reviewer of assumptions about outside software, a model, on real processes. All phones failed, while the gateways were ready and logged nothing.

## Cause

Loading a certificate checks no dates.

## Fix

A gateway exports the first expiry of its chain and of the list's root, with an alert. From 14 days before, it logs `gateway_certificate_expiring` at its start and every hour. It does not refuse to start, since its peer is still needed.

## Test

`tests/gateway/test_published_addresses.py`: `test_gateway_reports_the_expiry_of_its_certificate`; and a case in `tests/operations/alert_cases.yml`.

## Cost

A gateway imports `cryptography.x509`.
