"""Background work: catching up, repair and uplink measurement."""
