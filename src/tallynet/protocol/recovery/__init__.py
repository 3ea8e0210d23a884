"""Detects failures, and recovers what a peer has missed or lost."""
