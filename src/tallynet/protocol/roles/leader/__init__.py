"""Admits the votes of one cell to its log."""
