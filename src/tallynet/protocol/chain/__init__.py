"""Step 6: each peer appends the decision to its chain, and serves the labels and the record."""
