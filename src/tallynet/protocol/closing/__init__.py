"""Step 3: the cells report to the proposer, which closes them."""
