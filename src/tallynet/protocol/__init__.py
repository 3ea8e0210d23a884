"""The peer protocol as a state machine without I/O. `peer.Peer` is the entry point.

A vote passes through `submission`, `admission`, `closing`, `tallying`, `deciding` and `chain`.
"""
