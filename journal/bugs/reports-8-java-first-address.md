# reports-8: on a JDK, the Java phone tried one address of a name

## Found

The tester who tried public bug reports of other systems, a model, on real processes.

## Cause

`HttpsURLConnection` connects to the first address only.

## Fix

`AddressSelector` supplies the TCP socket. After a failure it takes the next address, and the connection is tried once for each. Android tries all by itself, and does not ask for that socket; that is from reading, and was not run.

## Test

`tests/clients/test_addresses.py`: `test_java_phone_connects_by_name`.

## Cost

None.
