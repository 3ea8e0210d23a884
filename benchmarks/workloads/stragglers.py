"""The two cases that pull against each other: a silent voter has vanished, or is only slow."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.workload import ABSTAIN, Fault, Link, Votes, Workload, shuffle_peers
from benchmarks.workloads import calm, live

SATELLITE_LINK = Link(uplink_kbps=1_000, downlink_kbps=10_000, delay_ms=300, loss_rate=0.01)
NARROW_LINK = Link(uplink_kbps=128, downlink_kbps=512, delay_ms=150, loss_rate=0.01)
TIED_PROBE_STRIDE = 50
LATE_VOTE_SECONDS = 2.0  # the slow voters submit this long before the last one, or later


def build_vanishing_voters(
    peer_count: int,
    seed: int,
    round_count: int = 6,
    voting_seconds: float = 25.0,
    outbound_only_fraction: float = 0.9,
    vanishing_share: float = 0.04,
    last_submit_share: float = 0.8,
) -> Workload:
    """`live_fleet_control`, while voters lose their signal before or during their upload.

    Half of them are cut off up to 3 s before their submit, and half up to 0.3 s after it. They are
    drawn from those that submit within `last_submit_share` of the window.
    """
    workload = live.build_live_fleet_control(
        peer_count, seed, voting_seconds, outbound_only_fraction=outbound_only_fraction
    )
    generator = np.random.default_rng([seed, 3])
    faults, previous_peers = [], np.array([], int)
    for number in range(1, round_count + 1):
        submit_times = workload.get_submit_times(number)
        is_eligible = workload.outbound_only & (submit_times < last_submit_share * voting_seconds)
        candidates = np.setdiff1d(np.flatnonzero(is_eligible), previous_peers)
        count = min(len(candidates), max(2, round(vanishing_share * peer_count)))
        previous_peers = generator.choice(candidates, count, replace=False)
        for position, peer in enumerate(previous_peers):
            delay = generator.uniform(0, 0.3) if position % 2 else generator.uniform(-3, 0)
            offset = max(0.0, submit_times[peer] + delay)
            duration = voting_seconds + live.RETURN_SECONDS - offset
            faults.append(Fault(number, "partition", [peer], "start", offset, duration))
    return replace(workload, round_count=round_count, faults=faults)


def build_slow_last_voter(
    peer_count: int,
    seed: int,
    round_count: int = 6,
    voting_seconds: float = 25.0,
    outbound_only_fraction: float = 0.9,
    slow_share: float = 0.02,
    silent_share: float = 0.0,
) -> Workload:
    """`live_fleet_control`, where the last voter has a satellite or 128 kbit/s link.

    The two links take turns, and further slow voters submit just before. The other votes tie on
    every 50th probe, so the last one flips those labels. With `silent_share`, peers that have voted
    fall silent while the slow votes are in transit.
    """
    control = live.build_live_fleet_control(
        peer_count, seed, voting_seconds, outbound_only_fraction=outbound_only_fraction
    )
    candidates = [peer for peer in shuffle_peers(peer_count, seed) if control.outbound_only[peer]]
    slow_peers = candidates[: max(2, round(slow_share * peer_count))]
    links = list(control.links)
    for position, peer in enumerate(slow_peers):
        links[peer] = (SATELLITE_LINK, NARROW_LINK)[position % 2]

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        last_regular_time = voting_seconds - LATE_VOTE_SECONDS
        times = control.get_submit_times(round_number) * last_regular_time / voting_seconds
        generator = np.random.default_rng([seed, 4, round_number])
        times[slow_peers] = generator.uniform(last_regular_time, voting_seconds, len(slow_peers))
        times[slow_peers[round_number % 2]] = voting_seconds
        return times

    def generate_votes(round_number: int, peers: Sequence[int], probes: slice) -> Votes:
        votes = control.generate_votes(round_number, peers, probes).copy()
        indices, last_voter = np.asarray(peers, int), slow_peers[round_number % 2]
        ranks = indices - (indices > last_voter)
        classes = np.where(ranks < (peer_count - 1) // 2 * 2, ranks % 2, ABSTAIN)
        classes[indices == last_voter] = 1  # a tie goes to class 0
        is_tied = np.arange(control.probe_count)[probes] % TIED_PROBE_STRIDE == 0
        votes[:, is_tied] = classes[:, None]
        return votes

    faults, generator = [], np.random.default_rng([seed, 5])
    for number in range(1, round_count + 1) if silent_share else ():
        early_voters = np.flatnonzero(generate_submit_times(number) < voting_seconds / 2)
        peers = generator.choice(early_voters, max(1, round(silent_share * peer_count)), False)
        offset = voting_seconds + generator.uniform(-LATE_VOTE_SECONDS / 2, LATE_VOTE_SECONDS / 2)
        faults.append(Fault(number, "partition", peers, "start", offset, 4 * live.RETURN_SECONDS))
    return replace(
        control,
        links=links,
        round_count=round_count,
        generate_votes=generate_votes,
        generate_submit_times=generate_submit_times,
        faults=faults,
    )


def build_thin_links(peer_count: int, seed: int, uplink_kbps: int = 128) -> Workload:
    """One round of `random_votes`, in which every peer has a thin uplink."""
    link = Link(uplink_kbps, downlink_kbps=1_000, delay_ms=75)
    return replace(
        calm.build_random_votes(peer_count, seed), links=[link] * peer_count, round_count=1
    )
