"""Step 5: the proposer has every registered peer accept one decision."""
