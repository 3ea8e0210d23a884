# outside-9: a host name with an underscore excluded Java phones

## Found

The reviewer of assumptions about outside software, a model, on real processes.

## Cause

The JDK's check of host names refuses every such name.

## Fix

For such a name, the library compares it with the certificate's DNS names itself, without wildcards. Refusing the name in a roster was rejected: it would break networks that have no Java phone.

## Test

`tests/clients/test_addresses.py`: `test_java_phone_connects_by_name`, also with the certificate of another name. Not run on Android.

## Cost

None.
