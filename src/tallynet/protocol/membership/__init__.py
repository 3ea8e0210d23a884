"""The registered peers, and the signed joins and removals that change them."""
