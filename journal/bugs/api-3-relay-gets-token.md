# api-3: a relay got the token and the vote

## Found

The clients tester, a model. With `http://localhost:PORT`, a process on `[::1]:PORT` forwarded the challenge to the
peer, and then read the request.

## Cause

The proof showed that the peer had listened for longer than the connection had existed, but not at the address to which
the client had connected.

## Fix

`Client` connects only to 127.0.0.1, the one address of the API, and refuses other hosts than that and `localhost`. Its
challenge names the port, and a peer gives no proof for another. The format of the proof is unchanged, so other clients
keep working.

## Cost

A reverse proxy at another address or port no longer works with `Client`: it cannot be told from the relay. A tunnel
that keeps 127.0.0.1 and the port does.

## Test

`tests/test_client_contract.py`: `test_relay_gets_no_token`, for `localhost`, another address and another port.

## Attempts and wrong guesses

Binding the proof to the client's own port would also have excluded every tunnel. Mapping `localhost` to 127.0.0.1 alone
would have left the same relay on any mistyped port.
