"""Turns votes into fragments, and sends them to the holders."""
