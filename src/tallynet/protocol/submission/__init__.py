"""Step 1: the voter saves its vote, and a disperser sends its fragments to the cell."""
