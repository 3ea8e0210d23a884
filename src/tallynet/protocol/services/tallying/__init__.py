"""Stores fragments, and runs the tasks that turn closed sets into labels."""
