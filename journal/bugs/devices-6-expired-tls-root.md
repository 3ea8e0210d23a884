# devices-6: an expired TLS root stranded Python phones

## Found

The tester of the devices, a model, with an operator's own root. After its expiry, renewal and publication, Python phones still failed, while the Java phone had never stopped.

## Cause

OpenSSL checks the dates of a trust anchor, and the JDK does not. A phone gets the renewed root only over a connection that the old one has authenticated.

## Fix

If the list's root is an authority outside its dates, the Python phone gives OpenSSL a copy with the same name, key, serial number and extensions, and with open dates. The dates of all other certificates are checked as before, which `X509_V_FLAG_NO_CHECK_TIME` would not have done. The operator withdraws a root by a list. `gateway publish` still refuses an expired root, for the phones of 0.3.0, and the warning now names that command.

## Test

`tests/clients/test_addresses.py`: `test_both_clients_accept_an_expired_authority`.

## Cost

Each connection parses the root once more.
