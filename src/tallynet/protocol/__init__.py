"""The peer protocol as a state machine without I/O. `peer.Peer` is the entry point.

The packages are layers; docs/architecture.md lists them, and CI enforces that imports point down.
"""
