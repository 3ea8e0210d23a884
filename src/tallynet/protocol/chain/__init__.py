"""What a peer keeps of each round: decisions, labels and its own vote."""
