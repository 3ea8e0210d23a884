"""Ordinary rounds of a real fleet: votes arrive over a time window, while peers drop out."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.workload import (
    Fault,
    Workload,
    draw_outbound_only,
    generate_mobile_links,
    shuffle_peers,
)
from benchmarks.votes import next_word, sampled
from benchmarks.votes.corpus import Corpus
from benchmarks.workloads import calm

MEDIAN_SUBMIT_FRACTION = 0.32
RETURN_SECONDS = 12.0  # after the last submit
GROUP_COUNT = 7  # of each kind of fault; the peers of a group fail together


def build_live_fleet_control(
    peer_count: int,
    seed: int,
    voting_seconds: float = 25.0,
    loss_rate: float = 0.005,
    outbound_only_fraction: float = 0.6,
    min_voting_seconds: float | None = None,
) -> Workload:
    """`keyboard` with lognormal submit times, packet loss and NAT, but no faults.

    With `min_voting_seconds`, every three rounds have windows of that length, of `voting_seconds`
    and of their geometric mean, in an order that depends on `seed`.
    """
    keyboard = calm.build_keyboard(peer_count, seed)
    windows = np.geomspace(min_voting_seconds or voting_seconds, voting_seconds, 3)
    np.random.default_rng([seed, 6]).shuffle(windows)

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        generator = np.random.default_rng([seed, 1, round_number])
        times = generator.lognormal(np.log(MEDIAN_SUBMIT_FRACTION), 0.6, peer_count)
        times[times.argmax()] = 1
        return np.minimum(times, 1) * windows[round_number % len(windows)]

    return replace(
        keyboard,
        links=[replace(link, loss_rate=loss_rate) for link in keyboard.links],
        outbound_only=draw_outbound_only(peer_count, seed, outbound_only_fraction),
        generate_submit_times=generate_submit_times,
    )


def build_live_fleet(
    peer_count: int,
    seed: int,
    round_count: int = 6,
    voting_seconds: float = 25.0,
    loss_rate: float = 0.005,
    outbound_only_fraction: float = 0.6,
) -> Workload:
    """`live_fleet_control`, while 8% of the peers restart or lose their signal in each round.

    3% restart early enough to vote, and 3% are cut off early. 2%, which have voted, are cut off
    between 1.5 s before and 2 s after the last submit. None of that would delay a central server.
    """
    end = voting_seconds
    workload = build_live_fleet_control(peer_count, seed, end, loss_rate, outbound_only_fraction)
    generator = np.random.default_rng([seed, 2])
    faults: list[Fault] = []
    previous_peers = np.array([], int)  # their faults may still be in effect

    def draw_groups(candidates: np.ndarray, share: float) -> list[np.ndarray]:
        peers = generator.choice(candidates, max(1, round(share * peer_count)), replace=False)
        return np.array_split(peers, min(GROUP_COUNT, len(peers)))

    for number in range(1, round_count + 1):
        eligible = np.setdiff1d(np.arange(peer_count), previous_peers)
        submit_times = workload.get_submit_times(number)
        late_groups = draw_groups(eligible[submit_times[eligible] < 0.68 * end], 0.02)
        eligible = np.setdiff1d(eligible, np.concatenate(late_groups))
        early_groups = draw_groups(eligible, 0.03)
        eligible = np.setdiff1d(eligible, np.concatenate(early_groups))
        for group in draw_groups(eligible, 0.03):
            offset, duration = generator.uniform(0, 0.4 * end), generator.uniform(2, 5)
            faults.append(Fault(number, "kill", group, "start", offset, duration))
        for groups, window in ((early_groups, (0, 0.6 * end)), (late_groups, (end - 1.5, end + 2))):
            for group in groups:
                offset = generator.uniform(*window)
                duration = end + RETURN_SECONDS - offset
                faults.append(Fault(number, "partition", group, "start", offset, duration))
        previous_peers = np.concatenate(early_groups + late_groups)
    return replace(workload, round_count=round_count, faults=faults)


def build_live_fleet_new_probes(peer_count: int, seed: int) -> Workload:
    """`live_fleet` with other probes in every round."""
    votes = next_word.build_new_probe_votes(Corpus(peer_count, seed))
    return replace(build_live_fleet(peer_count, seed), generate_votes=votes)


def build_large_fleet(
    peer_count: int,
    seed: int,
    round_count: int = 6,
    voting_seconds: float = 15.0,
    outbound_only_fraction: float = 0.0,
    first_dropout_round: int = 4,
    last_dropout_round: int = 5,
    pause_share: float = 0.005,
    restart_share: float = 0.01,
    kill_round: int = 6,
    kill_share: float = 0.3,
    probe_count: int = 50_000,
) -> Workload:
    """For separate machines: cheap votes with uniform submit times, and no partition.

    In each dropout round, some peers restart at its start. Others, which have voted, fall silent
    half a second before the last submit. In `kill_round`, 30% are killed for good half-way.
    """

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        times = np.random.default_rng([seed, 1, round_number]).random(peer_count)
        return times / times.max() * voting_seconds

    faults = []
    for number in range(first_dropout_round, last_dropout_round + 1):
        peers = np.random.default_rng([seed, 2, number]).permutation(peer_count)
        restarted, others = np.split(peers, [int(np.ceil(restart_share * peer_count))])
        early_voters = others[generate_submit_times(number)[others] < voting_seconds * 2 / 3]
        paused = early_voters[: int(np.ceil(pause_share * peer_count))]
        faults.append(Fault(number, "kill", restarted, "start", voting_seconds / 15, 0.0))
        faults.append(Fault(number, "pause", paused, "start", voting_seconds - 0.5, RETURN_SECONDS))
    killed = shuffle_peers(peer_count, seed)[: int(kill_share * peer_count)]
    faults.append(Fault(kill_round, "kill", killed, "start", voting_seconds / 2))
    return Workload(
        links=generate_mobile_links(peer_count, seed),
        round_count=round_count,
        generate_votes=sampled.build_sparse_votes(seed, probe_count),
        generate_submit_times=generate_submit_times,
        faults=faults,
        cohorts=[f"c{peer % 7}" for peer in range(peer_count)],
        outbound_only=draw_outbound_only(peer_count, seed, outbound_only_fraction),
        probe_count=probe_count,
        inclusive_rounds=calm.ALL_ROUNDS,
    )
