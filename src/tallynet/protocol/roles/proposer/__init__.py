"""Closes the cells, and has the fleet accept one decision."""
