"""The logic of an attempt that involves several roles. attempt.py constructs all of it."""
