"""Workloads with large faults. Most have close majorities, so one wrong vote changes labels."""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.workload import (
    ALL_PROBES,
    DAMAGE_ACTIONS,
    FAST_LINK,
    Fault,
    Link,
    VoteGenerator,
    Votes,
    Workload,
    compute_acceptor_quorum,
    compute_quorum,
    draw_outbound_only,
    generate_mobile_links,
    get_own_cohort,
    shuffle_peers,
)
from benchmarks.votes import sampled
from benchmarks.workloads import calm
from benchmarks.workloads.ties import flip_labels_by_last_vote

HALF, ALL = "half_acknowledged", "all_acknowledged"
DOWNTIME_SECONDS = 45.0
RECOVERY_SECONDS = 15.0
UNTIL_END_SECONDS = 86_400.0  # a fault with a duration is undone before the final reads


def _build_close(
    peer_count: int, seed: int, round_count: int, faults: Sequence[Fault], **fields
) -> Workload:
    return Workload(
        links=generate_mobile_links(peer_count, seed),
        round_count=round_count,
        generate_votes=sampled.build_close_votes(seed),
        faults=faults,
        **fields,
    )


def _delay_second_round(peer_count: int) -> Callable[[int], NDArray[np.float64]]:
    """Round 2 starts once the peers that failed in round 1 have recovered."""
    delay = DOWNTIME_SECONDS + RECOVERY_SECONDS
    return lambda round_number: np.full(peer_count, delay if round_number == 2 else 0.0)


def build_mass_dropout(peer_count: int, seed: int, is_silent: bool = False) -> Workload:
    """30% are lost once all votes are acknowledged, and return; others half-way, for good."""
    peers, count = shuffle_peers(peer_count, seed), peer_count * 3 // 10
    action = "partition" if is_silent else "kill"
    faults = [
        Fault(1, action, peers[:count], ALL, duration_seconds=DOWNTIME_SECONDS),
        Fault(2, action, peers[-count:], HALF),
    ]
    submit_times = _delay_second_round(peer_count)
    return _build_close(peer_count, seed, 3, faults, generate_submit_times=submit_times)


def build_partition_heal(peer_count: int, seed: int) -> Workload:
    """Partitions of 70/30 and 50/50 that heal: from the start, then half-way and at the end."""
    peers, count = shuffle_peers(peer_count, seed), peer_count * 3 // 10
    faults = [
        Fault(1, "partition", peers[:count], duration_seconds=45),
        Fault(2, "partition", peers[::2], duration_seconds=30),
        Fault(3, "partition", peers[-count:], HALF, duration_seconds=20),
        Fault(4, "partition", peers[: peer_count // 2], ALL, duration_seconds=20),
    ]
    return _build_close(peer_count, seed, 4, faults, repeat_rate=0.5)


def build_split_at_quorum(peer_count: int, seed: int) -> Workload:
    """Partitions whose larger side is exactly the quorum, so it needs every one of its peers."""
    peers, quorum = shuffle_peers(peer_count, seed), compute_acceptor_quorum(peer_count)
    faults = [
        Fault(1, "partition", peers[: peer_count - quorum], duration_seconds=DOWNTIME_SECONDS),
        Fault(2, "partition", peers[quorum:], HALF, duration_seconds=UNTIL_END_SECONDS),
    ]
    times = _delay_second_round(peer_count)
    return _build_close(peer_count, seed, 3, faults, generate_submit_times=times, repeat_rate=0.2)


def build_split_below_quorum(peer_count: int, seed: int) -> Workload:
    """Partitions whose larger side is one peer short, for longer than the straggler timeout."""
    size = compute_quorum(peer_count) - 1
    faults = [
        Fault(number, "partition", shuffle_peers(peer_count, seed + number)[size:], trigger, 0, 40)
        for number, trigger in enumerate(("start", HALF, ALL), 1)
    ]
    return _build_close(peer_count, seed, 3, faults, repeat_rate=0.2)


def build_below_quorum(peer_count: int, seed: int) -> Workload:
    """55% vote at first, or one fewer than the quorum; the rest, or one more, 20 s later."""
    quorum = compute_quorum(peer_count)

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        peers, times = shuffle_peers(peer_count, seed + round_number), np.full(peer_count, 20.0)
        if round_number % 2:
            times[peers[: peer_count * 55 // 100]] = 0
        else:
            times[peers[: quorum - 1]], times[peers[quorum:]] = 0, np.nan
        return times

    fields = {"settings": {"straggler_timeout_seconds": 5}, "repeat_rate": 0.1}
    return _build_close(
        peer_count, seed, 2, [], generate_submit_times=generate_submit_times, **fields
    )


def build_cohort_minimum(peer_count: int, seed: int) -> Workload:
    """A fifth of the peers, which are a required cohort, vote long after the straggler timeout."""
    is_late = np.arange(peer_count) % 5 == 0
    return replace(
        _build_close(peer_count, seed, 2, []),
        generate_submit_times=lambda _: 15.0 * is_late,
        cohorts=np.where(is_late, "late", "early").tolist(),
        settings={"straggler_timeout_seconds": 3, "cohort_minimum_percent": 50},
    )


def build_crash_recovery(peer_count: int, seed: int) -> Workload:
    """The proposer is killed twice; then come pauses, wipes, rollbacks and a kill of all peers.

    Rounds 3 and 4 stay below their quorum until the wiped and rolled-back peers have restarted.
    """
    peers, tenth = shuffle_peers(peer_count, seed), max(1, peer_count // 10)

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        times = np.zeros(peer_count)
        if round_number in (3, 4):
            times[peers[peer_count * 55 // 100 :]] = 30 + 0.03 * peer_count
        return times

    faults = [
        Fault(1, "kill_proposer", (), HALF, 0, 10),
        Fault(1, "kill_proposer", (), ALL, 0.5, 10),
        Fault(2, "pause", peers[2 * tenth : 4 * tenth], HALF, 0, 15),
        Fault(2, "kill", peers[-tenth:], ALL, 0, 60),
        Fault(3, "wipe", peers[:tenth], HALF, 2, 1),
        Fault(4, "rollback", peers[tenth : 2 * tenth], HALF, 2, 1),
        Fault(5, "kill", peers, HALF, 0, 3),
    ]
    return _build_close(
        peer_count, seed, 6, faults, generate_submit_times=generate_submit_times, repeat_rate=0.2
    )


def build_churn(peer_count: int, seed: int) -> Workload:
    """Votes arrive over 20 s, while 2% of the peers are killed every 2 s, each for 3 to 10 s."""
    generator = np.random.default_rng([seed, 0, 2])
    faults = []
    for number in range(1, 5):
        for offset in range(0, 30, 2):
            peers = generator.choice(peer_count, max(1, peer_count // 50), replace=False)
            faults.append(Fault(number, "kill", peers, "start", offset, generator.uniform(3, 10)))

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        return np.random.default_rng([seed, round_number, 2]).uniform(0, 20, peer_count)

    return replace(
        _build_close(peer_count, seed, 4, faults, repeat_rate=0.1),
        generate_submit_times=generate_submit_times,
        settings={"straggler_timeout_seconds": 10},
    )


def build_join_in_round(peer_count: int, seed: int) -> Workload:
    """Half of the peers vote, a fifth of those are killed, and a join ends the height.

    The other half votes only after 85 s. The checkpoint of the join keeps all votes in place.
    """
    joiner, peers = peer_count - 1, shuffle_peers(peer_count - 1, seed)
    times = np.full(peer_count, 85.0)
    times[peers[: peer_count // 2]] = 0
    faults = [
        Fault(2, "kill", peers[: max(1, peer_count // 10)], "start", 20, UNTIL_END_SECONDS),
        Fault(2, "join", [joiner], "start", 5),
    ]
    return replace(
        _build_close(peer_count, seed, 2, faults),
        generate_votes=sampled.build_sparse_votes(seed),
        generate_submit_times=lambda round_number: times * (round_number == 2),
        cohorts=["first"] * joiner + [get_own_cohort(joiner)],
    )


def build_recovery_of_lost_cell(peer_count: int, seed: int) -> Workload:
    """Half of the peers vote, a fifth of those stop, and two thirds of a cell miss the abort.

    Its votes can be rebuilt only once those return. It needs at least 40 peers.
    """
    peers, times = shuffle_peers(peer_count, seed), np.full(peer_count, 70.0)
    times[peers[: peer_count // 2]] = 0
    faults = [
        Fault(2, "kill", peers[: peer_count // 10], "start", 10, UNTIL_END_SECONDS),
        Fault(2, "kill_cell", (), "start", 12, 30),
    ]
    return replace(
        _build_close(peer_count, seed, 2, faults),
        generate_votes=sampled.build_sparse_votes(seed),
        generate_submit_times=lambda round_number: times * (round_number == 2),
        settings={"holders_per_cell": peer_count // 8},
        recovering_rounds=[2],
    )


def build_cell_outage(peer_count: int, seed: int) -> Workload:
    """Half of the peers vote, a fifth of those are killed, and lost holders abort the attempt.

    A third of the peers accept connections, and so are holders. Three fifths of them are down for
    40 s in rounds 2 and 4, while over 60% of all peers run. The other half votes after 80 s.
    """
    peers, tenth = shuffle_peers(peer_count, seed), max(1, peer_count // 10)
    holders, times = peers[: peer_count // 3], np.full(peer_count, 80.0)
    times[peers[peer_count // 2 :]] = 0
    faults = []
    for number, offline_voters in ((2, peers[-tenth:]), (4, peers[-2 * tenth : -tenth])):
        lost_holders = np.random.default_rng([seed, number]).permutation(holders)
        faults += [
            Fault(number, "kill", offline_voters, "start", 19, 90),
            Fault(number, "kill", lost_holders[: -(-3 * len(holders) // 5)], "start", 20, 40),
        ]
    # In round 3, all peers vote once the offline ones have returned.
    schedule = {2: times, 3: np.full(peer_count, 40.0), 4: times}
    return replace(
        _build_close(peer_count, seed, 4, faults),
        generate_votes=sampled.build_sparse_votes(seed),
        generate_submit_times=lambda number: schedule.get(number, np.zeros(peer_count)),
        outbound_only=~np.isin(np.arange(peer_count), holders),
        settings={"straggler_timeout_seconds": 5},
        recovering_rounds=[2, 4],
    )


def build_damaged_disks(peer_count: int, seed: int, round_count: int = 8) -> Workload:
    """In each round but the first and the last, a tenth of the peers restart on damaged databases.

    They have voted, and the round is below its quorum until they have restarted.
    """
    peers, tenth = shuffle_peers(peer_count, seed), max(1, peer_count // 10)
    early_voters, times = peers[: peer_count // 2], np.full(peer_count, 20 + 0.03 * peer_count)
    times[early_voters] = 0
    faults = []
    for number in range(2, round_count):
        group = np.random.default_rng([seed, number]).choice(early_voters, tenth, replace=False)
        faults.append(Fault(number, DAMAGE_ACTIONS[number % 2], group, "start", 8, 1))
    return replace(
        _build_close(peer_count, seed, round_count, faults, repeat_rate=0.2),
        generate_votes=sampled.build_sparse_votes(seed),
        generate_submit_times=lambda number: times * (number > 1),
        inclusive_rounds=[round_count],
    )


def build_key_orders(peer_count: int, seed: int, minimum_label_votes: int = 3) -> Workload:
    """An enrollment key admits a peer and is revoked, and the operator key is rotated.

    The proposer is killed in three rounds. A label needs 3 votes, so tallies need permissions.
    """
    joiner, void_peer = peer_count - 2, peer_count - 1
    faults = [Fault(1, "change_keys", [void_peer]), Fault(2, "join", [joiner])]
    faults += [Fault(number, "kill_proposer", (), HALF, 0, 3) for number in (1, 3, 4)]

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        times = np.random.default_rng([seed, round_number]).uniform(0, 10, peer_count)
        times[void_peer] = np.nan
        return times

    return replace(
        _build_close(peer_count, seed, 6, faults, repeat_rate=0.1),
        generate_votes=sampled.build_sparse_votes(seed, averaged_probe_count=2_000),
        generate_submit_times=generate_submit_times,
        cohorts=["first"] * joiner + [get_own_cohort(joiner), get_own_cohort(void_peer)],
        averaged_probe_count=2_000,
        settings={"straggler_timeout_seconds": 10, "minimum_label_votes": minimum_label_votes},
    )


def build_repair(peer_count: int, seed: int) -> Workload:
    """Every disk is replaced in turn, so the tallies can be read only from repaired fragments.

    Each disk can take a minute, and `--time-limit` must cover all of them.
    """
    fault = Fault(2, "replace_disks", shuffle_peers(peer_count, seed), ALL)
    votes = sampled.build_sparse_votes(seed)
    return replace(_build_close(peer_count, seed, 2, [fault]), generate_votes=votes)


def build_long_absence(peer_count: int, seed: int, round_count: int = 501) -> Workload:
    """`trained`, where a peer with the slowest link misses every round after the first."""
    workload = calm.build_trained(peer_count, seed)
    peer = min(range(peer_count), key=lambda index: workload.links[index].downlink_kbps)
    times = np.where(np.arange(peer_count) == peer, np.nan, 0)
    return replace(
        workload,
        round_count=round_count,
        generate_submit_times=lambda number: times if number > 1 else np.zeros(peer_count),
        faults=[Fault(2, "kill", [peer], duration_seconds=UNTIL_END_SECONDS)],
    )


def build_cohort_lost(peer_count: int, seed: int) -> Workload:
    """One cohort of 30% is lost for good in round 2. The tally of round 1 must stay readable."""
    lost = range(peer_count * 3 // 10)
    cohorts = ["lost" if peer in lost else f"region-{peer % 3}" for peer in range(peer_count)]
    return _build_close(peer_count, seed, 3, [Fault(2, "kill", lost, HALF)], cohorts=cohorts)


def build_fastest_lost(peer_count: int, seed: int) -> Workload:
    """The same for the 30% with the fastest uplinks, which have the most roles."""
    links = generate_mobile_links(peer_count, seed)
    peers = sorted(range(peer_count), key=lambda peer: -links[peer].uplink_kbps)
    return _build_close(
        peer_count, seed, 3, [Fault(2, "kill", peers[: len(peers) * 3 // 10], HALF)]
    )


def _kill_role(peer_count: int, seed: int, action: str) -> Workload:
    faults = [Fault(4, action, trigger=HALF), Fault(6, action, trigger=ALL)]
    return replace(calm.build_keyboard(peer_count, seed), faults=faults)


def build_proposer_killed(peer_count: int, seed: int) -> Workload:
    """`keyboard`; the proposer is lost half-way through round 4, and the next at the end of 6."""
    return _kill_role(peer_count, seed, "kill_proposer")


def build_cell_leader_killed(peer_count: int, seed: int) -> Workload:
    """The same for two cell leaders."""
    return _kill_role(peer_count, seed, "kill_cell_leader")


def _rotate_probes(generate_votes: VoteGenerator) -> VoteGenerator:
    """Shift the probes by one in each round, so that nothing compresses against earlier labels."""

    def generate_rotated_votes(round_number: int, peers: Sequence[int], probes: slice) -> Votes:
        votes = generate_votes(round_number, peers, ALL_PROBES)
        return np.roll(votes, round_number, axis=1)[:, probes]

    return generate_rotated_votes


def build_leaders_lost(
    peer_count: int,
    seed: int,
    is_silent: bool = False,
    outbound_only_fraction: float = 0.6,
    voting_seconds: float = 0.0,
    has_large_votes: bool = False,
    server_kbps: int = 0,
) -> Workload:
    """A quarter of the servers, with the proposer and three cell leaders, fail in a burst of votes.

    In round 3 the votes are in transit, and in round 5 half are acknowledged. Round 4 starts
    once they have returned, and has no fault. With `voting_seconds`, the servers submit at once
    and the others uniformly within that window, and the last vote flips labels. With
    `has_large_votes`, votes and labels have the size of round 1's in every round. `server_kbps`
    gives the servers symmetric links of that rate.
    """
    outbound_only = draw_outbound_only(peer_count, seed, outbound_only_fraction)
    servers = [peer for peer in shuffle_peers(peer_count, seed) if not outbound_only[peer]]
    action, count = "partition" if is_silent else "kill", len(servers) // 4
    offset = max(0.3, 0.8 * voting_seconds)
    faults = [
        Fault(3, action, servers[:count], "start", offset, RECOVERY_SECONDS, leader_count=3),
        Fault(5, action, servers[::-1][:count], HALF, 0, RECOVERY_SECONDS, leader_count=3),
    ]

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        times = np.random.default_rng([seed, 1, round_number]).random(peer_count) * outbound_only
        return times * voting_seconds + 2 * RECOVERY_SECONDS * (round_number == 4)

    workload = replace(
        calm.build_keyboard(peer_count, seed),
        round_count=5,
        outbound_only=outbound_only,
        faults=faults,
        generate_submit_times=generate_submit_times,
    )
    if has_large_votes:
        workload = replace(workload, generate_votes=_rotate_probes(workload.generate_votes))
    if server_kbps:
        server_link = Link(server_kbps, server_kbps, FAST_LINK.delay_ms)
        links = [link if outbound_only[i] else server_link for i, link in enumerate(workload.links)]
        workload = replace(workload, links=links)
    return flip_labels_by_last_vote(workload, seed) if voting_seconds else workload
