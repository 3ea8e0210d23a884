"""Limits on what a phase of a run may cost. They catch storms and loops, not small regressions.

The constants are at least five times the 99th percentile of seeds; see
journal/decisions/one-simulator.md.
"""

import contextlib
from collections.abc import Iterator

from tallynet.protocol.records.decision import Abort, Checkpoint, Decision
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.violation import ViolationError

# One peer may send this much for each second and each peer of the network.
MESSAGES_PER_SECOND = 12
BYTES_PER_SECOND = 2_500
VOTES_PER_ROUND = 25  # the same for each round, in the bytes of uncompressed votes
# The mean of the running peers in a round that has long been waiting for votes.
QUIET_MESSAGES_PER_HOUR = 3_000
_QUIET_SECONDS = 120
# Added to the peer count and the duration, for the fixed costs of small networks and short phases.
_EXTRA_PEER_COUNT, _EXTRA_SECONDS = 4, 10


def count_interruptions(simulation: Simulation) -> int:
    """Count the aborts and the checkpoints, except those that only record a final round's sum."""
    return sum(
        isinstance(item.outcome, Abort | Checkpoint) and not _is_routine(item)
        for item in simulation.chain.decisions
    )


def count_repeated_checkpoints(simulation: Simulation) -> int:
    """Count the routine checkpoints that record neither a phone nor a round's first final sum."""
    count, recorded_rounds = 0, set[int]()
    for decision in simulation.chain.decisions:
        rounds = {s.round_number for s in decision.stored if s.round_number < decision.round_number}
        count += _is_routine(decision) and decision.phones is None and rounds <= recorded_rounds
        recorded_rounds |= rounds
    return count


def _is_routine(decision: Decision) -> bool:
    """Also without a fault, checkpoints record a final round's sum, and register expired phones."""
    has_final_sum = any(stored.round_number < decision.round_number for stored in decision.stored)
    return (
        isinstance(outcome := decision.outcome, Checkpoint)
        and (has_final_sum or decision.phones is not None)
        and not (
            outcome.returned_servers or outcome.recovered or decision.joins or decision.removals
        )
    )


@contextlib.contextmanager
def enforce_budgets(simulation: Simulation, max_abort_count: float) -> Iterator[None]:
    network, settings = simulation.network, simulation.scenario.genesis.settings
    start_time, start_round = simulation.scheduler.now, simulation.last_final_round
    start_abort_count = count_interruptions(simulation) + count_repeated_checkpoints(simulation)
    simulation.reset_counters()
    yield
    seconds, peer_count = simulation.scheduler.now - start_time, len(simulation.nodes)
    peer_seconds = (peer_count + _EXTRA_PEER_COUNT) * (seconds + _EXTRA_SECONDS)
    vote_count = peer_count * (1 + simulation.last_final_round - start_round)
    vote_bytes = settings.probe_count * settings.class_count.bit_length() / 8
    byte_limit = BYTES_PER_SECOND * peer_seconds + VOTES_PER_ROUND * vote_count * vote_bytes
    abort_count = count_interruptions(simulation) + count_repeated_checkpoints(simulation)
    usage = [
        ("the network", "aborts and checkpoints", abort_count - start_abort_count, max_abort_count)
    ]
    for peer, transport in network.transports.items():
        name, message_limit = f"peer {peer}", MESSAGES_PER_SECOND * peer_seconds
        usage.append((name, "messages sent", network.message_counts[peer], message_limit))
        usage.append((name, "bytes sent", transport.link.sent_bytes, byte_limit))
    for subject, unit, value, limit in usage:
        if value > limit:
            detail = f"{subject} has {value} {unit} in {seconds:.0f} s; the limit is {limit:.0f}"
            raise ViolationError("budget", detail)


def check_quiet_round(simulation: Simulation) -> None:
    simulation.reset_counters()
    simulation.scheduler.advance_time(_QUIET_SECONDS)
    peer_hours = len(simulation.list_processes()) * _QUIET_SECONDS / 3_600
    if (rate := simulation.network.message_counts.total() / peer_hours) > QUIET_MESSAGES_PER_HOUR:
        detail = f"peers send {rate:.0f} messages an hour; the limit is {QUIET_MESSAGES_PER_HOUR}"
        raise ViolationError("quiet_round", detail)
