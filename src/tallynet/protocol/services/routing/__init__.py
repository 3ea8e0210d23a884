"""Carries messages between the proposer and the fleet, with bounded fan-in."""
