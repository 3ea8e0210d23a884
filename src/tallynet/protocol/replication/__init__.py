"""What the cells' logs and the fleet's log share: acceptors, ballots and leader takeover."""
