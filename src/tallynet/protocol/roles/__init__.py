"""The roles of a peer. One reaches another only by a message or a return value."""
