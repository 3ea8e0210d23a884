# api-1: one HEAD request ended a peer

## Found

The clients tester, a model. A HEAD request with no token and a head above 64 KiB made every peer exit with 1. A web
page could send it.

## Cause

The size check raised before the connection had noted the method, so the error had a body, which h11 refuses for HEAD.
More generally, every exception of a connection's task or of a route reached `Driver.stop`.

## Fix

The method is known before the size is checked. A connection catches every exception, logs `request_failed` and closes
only itself. The routes reach the protocol through `GuardedRequests`, which is now the only path from a request to
`Driver.stop`. The log has the exception's type and location, because its message can quote a token. The server also
yields between pipelined requests, which could block the event loop without a token.

## Cost

None expected; not measured.

## Test

`tests/runtime/test_api_failures.py`: `test_oversized_head_request_gets_400_without_a_body`,
`test_exception_of_a_route_closes_only_its_connection`, `test_other_events_run_between_pipelined_requests`, and the
seeded `test_any_request_gets_an_answer_and_raises_nothing`.

## Attempts and wrong guesses

A 500 answer was considered. Every status of the API promises something about the request's effect, and a closed
connection already means that it is unknown.
