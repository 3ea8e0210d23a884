"""A next-word model that learns from the votes of private n-gram counts."""
