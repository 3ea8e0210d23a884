"""Whether an uplink suffices to lead a cell, whose voters all exchange messages with its leader."""

# For each acceptor with a pending vote: the pongs, the acknowledgements of its lease renewals, its
# admission and its part of the batches.
LEADER_KBPS_PER_VOTER = 2


def compute_leader_load(acceptor_count: int, uplink_kbps: int) -> float:
    """Return the share of the uplink that the role can need. Above 1, the leader is too slow."""
    return LEADER_KBPS_PER_VOTER * acceptor_count / uplink_kbps
