# api-21: Java's `expectContinue` hung with a wrong token

## Found

The clients tester, a model. Reproduced with Java 17's `HttpClient`, which got no result in 8 s.

## Cause

The server answered 401 in place of `100 Continue`. HTTP allows that, but this client then never completes.

## Fix

The server sends `100 Continue` for every head whose body is within the limit, then its answer, and discards an unread
body. The Java program now prints the 401.

## Cost

A refused client uploads its body, over loopback. A body above 8 MiB still gets 413 in place of `100 Continue`.

## Test

`tests/runtime/test_api_failures.py`: `test_error_follows_100_continue`.
