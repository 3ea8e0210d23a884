"""The server side of docs/voter-protocol.md. See journal/decisions/gateway.md."""
