"""Time, messages, the disk and failure detection, as the other layers see them."""
