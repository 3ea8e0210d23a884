"""Checks the documented promises on real processes under faults. It imports no `tallynet` code."""
