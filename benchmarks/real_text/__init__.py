"""The comparison of label voting with its baselines on real text."""
