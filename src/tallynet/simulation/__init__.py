"""A deterministic simulator that drives the production `Peer`. See docs/testing.md."""
