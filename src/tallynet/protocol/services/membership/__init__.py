"""Brings signed joins and removals to the proposer."""
