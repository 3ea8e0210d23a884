"""The two cases that pull against each other: a silent voter has vanished, or is only slow."""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.workload import FAST_LINK, Fault, Link, Workload, shuffle_peers
from benchmarks.workloads import calm, live
from benchmarks.workloads.ties import flip_labels_by_last_vote

SATELLITE_LINK = Link(uplink_kbps=1_000, downlink_kbps=10_000, delay_ms=300, loss_rate=0.01)
NARROW_LINK = Link(uplink_kbps=128, downlink_kbps=512, delay_ms=150, loss_rate=0.01)
LATE_VOTE_SECONDS = 2.0  # the slow voters submit this long before the last one, or later


def build_vanishing_voters(
    peer_count: int,
    seed: int,
    round_count: int = 6,
    voting_seconds: float = 25.0,
    outbound_only_fraction: float = 0.9,
    vanishing_share: float = 0.04,
    last_submit_share: float = 0.8,
    min_voting_seconds: float | None = None,
    loss_rate: float = 0.005,
    late_seconds: float = 0.0,
    paused_server_share: float = 0.0,
) -> Workload:
    """`live_fleet_control`, while voters lose their signal before or during their upload.

    Half of them are cut off up to 3 s before their submit, and half up to 0.3 s after it. They are
    drawn from those that submit within `last_submit_share` of the window. With `late_seconds`,
    their submits move to so many last seconds of the window, in which `paused_server_share` of
    the servers pause too. All return 24 s after the last submit, and the last vote flips labels.
    """
    control = live.build_live_fleet_control(
        peer_count, seed, voting_seconds, loss_rate, outbound_only_fraction, min_voting_seconds
    )
    generator = np.random.default_rng([seed, 3])
    servers = np.flatnonzero(~control.outbound_only)
    faults, previous_peers = [], np.array([], int)
    schedule = {number: control.get_submit_times(number) for number in range(1, round_count + 2)}
    for number in range(1, round_count + 1):
        submit_times, end = schedule[number], schedule[number].max()
        late_start = max(0.0, end - late_seconds) if late_seconds else 0.0
        return_time = end + live.RETURN_SECONDS * (2 if late_seconds else 1)
        is_eligible = control.outbound_only & (submit_times < last_submit_share * end)
        candidates = np.setdiff1d(np.flatnonzero(is_eligible), previous_peers)
        count = min(len(candidates), max(2, round(vanishing_share * peer_count)))
        previous_peers = generator.choice(candidates, count, replace=False)
        if late_seconds:
            submit_times[previous_peers] = generator.uniform(late_start, end, count)
        for position, peer in enumerate(previous_peers):
            delay = generator.uniform(0, 0.3) if position % 2 else generator.uniform(-3, 0)
            offset = max(late_start, submit_times[peer] + delay)
            faults.append(Fault(number, "partition", [peer], "start", offset, return_time - offset))
        for peer in generator.choice(servers, math.ceil(paused_server_share * len(servers)), False):
            offset = generator.uniform(late_start, end)
            faults.append(Fault(number, "pause", [peer], "start", offset, return_time - offset))
    workload = replace(
        control, round_count=round_count, faults=faults, generate_submit_times=schedule.__getitem__
    )
    return flip_labels_by_last_vote(workload, seed) if late_seconds else workload


def build_slow_last_voter(
    peer_count: int,
    seed: int,
    round_count: int = 6,
    voting_seconds: float = 25.0,
    outbound_only_fraction: float = 0.9,
    slow_share: float = 0.02,
    silent_share: float = 0.0,
    min_voting_seconds: float | None = None,
    has_wrong_hints: bool = False,
    has_slow_servers: bool = False,
) -> Workload:
    """`live_fleet_control`, where the last voter has a satellite or 128 kbit/s link.

    The two links take turns, and further slow voters submit just before. The last vote flips
    labels. With `silent_share`, peers that have voted fall silent while the slow votes are in
    transit. With `has_wrong_hints`, the roster declares 5,000 kbit/s for the 128 kbit/s links.
    The slow voters are outbound-only or, with `has_slow_servers`, any peers.
    """
    control = live.build_live_fleet_control(
        peer_count,
        seed,
        voting_seconds,
        outbound_only_fraction=outbound_only_fraction,
        min_voting_seconds=min_voting_seconds,
    )
    is_eligible = control.outbound_only | bool(has_slow_servers)
    candidates = [peer for peer in shuffle_peers(peer_count, seed) if is_eligible[peer]]
    slow_peers = candidates[: max(2, round(slow_share * peer_count))]
    links = list(control.links)
    for position, peer in enumerate(slow_peers):
        links[peer] = (SATELLITE_LINK, NARROW_LINK)[position % 2]
    overstated_links = [FAST_LINK if link == NARROW_LINK else link for link in links]

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        times = control.get_submit_times(round_number)
        end = times.max()
        times *= (end - LATE_VOTE_SECONDS) / end
        generator = np.random.default_rng([seed, 4, round_number])
        times[slow_peers] = generator.uniform(end - LATE_VOTE_SECONDS, end, len(slow_peers))
        times[slow_peers[round_number % 2]] = end
        return times

    faults, generator = [], np.random.default_rng([seed, 5])
    for number in range(1, round_count + 1) if silent_share else ():
        times = generate_submit_times(number)
        early_voters = np.flatnonzero(times < times.max() / 2)
        peers = generator.choice(early_voters, max(1, round(silent_share * peer_count)), False)
        offset = times.max() + generator.uniform(-LATE_VOTE_SECONDS / 2, LATE_VOTE_SECONDS / 2)
        faults.append(Fault(number, "partition", peers, "start", offset, 4 * live.RETURN_SECONDS))
    workload = replace(
        control,
        links=links,
        declared_links=overstated_links if has_wrong_hints else None,
        round_count=round_count,
        generate_submit_times=generate_submit_times,
        faults=faults,
    )
    return flip_labels_by_last_vote(workload, seed)


def build_thin_links(peer_count: int, seed: int, uplink_kbps: int = 128) -> Workload:
    """One round of `random_votes`, in which every peer has a thin uplink."""
    link = Link(uplink_kbps, downlink_kbps=1_000, delay_ms=75)
    return replace(
        calm.build_random_votes(peer_count, seed), links=[link] * peer_count, round_count=1
    )
