"""Background work: catching up, heartbeats, repair and uplink measurement."""
