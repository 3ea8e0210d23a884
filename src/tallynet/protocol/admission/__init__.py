"""Step 2: holders store the fragments, and the cell leader admits the vote to the cell's log."""
