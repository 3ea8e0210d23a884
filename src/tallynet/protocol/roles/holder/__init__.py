"""Stores fragments of the cell's votes, and accepts the cell's log."""
