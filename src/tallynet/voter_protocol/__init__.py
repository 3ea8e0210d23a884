"""The formats and checks of docs/voter-protocol.md, without I/O. Gateways and phones share them."""
