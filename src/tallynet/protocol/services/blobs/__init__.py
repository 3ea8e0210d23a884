"""Stores immutable values on their keepers, and fetches them. See journal/decisions/blobs.md."""
