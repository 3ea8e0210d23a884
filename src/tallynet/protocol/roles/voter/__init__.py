"""Saves this peer's vote, and gets it admitted."""
