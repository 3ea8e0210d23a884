"""Many short rounds under overlapping random faults, with learners, joins and removals."""

from dataclasses import replace
from random import Random

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.workload import (
    DISK_ACTIONS,
    FAST_LINK,
    MEDIUM_LINK,
    Fault,
    SleepCycle,
    Workload,
    draw_outbound_only,
    get_own_cohort,
)
from benchmarks.votes import sampled

ACTION_WEIGHTS = {
    "kill": 12,
    "kill_proposer": 4,
    "kill_cell_leader": 4,
    "kill_cell": 2,
    "kill_all": 1,
    "pause": 6,
    "partition": 4,
    "kill_learner": 8,
}
# Disk losses are sequential, which keeps them within the bounds for safety. This share of the peers
# in 100 rounds, plus the removals, stays below the 30% that a retained tally survives.
DISK_LOSS_SHARE = 0.15
MAX_FAULT_SECONDS = 10
MIN_HOLDER_COUNT = 5  # with fewer, one disk loss and one removal can exceed the fault bounds


def build_soak(
    peer_count: int,
    seed: int,
    round_count: int = 300,
    faults_per_round: float = 0.7,
    has_partitions: bool = True,
    learner_share: float = 0.1,
    change_share: float = 0.1,
    outbound_only_fraction: float = 0.1,
    voting_seconds: float = 0.5,
    probe_count: int = 50_000,
    recovery_seconds: float = 30.0,
    has_damage: bool = False,
    minimum_label_votes: int = 1,
    intermittent_share: float = 0.0,
    awake_seconds: float = 8.0,
    asleep_seconds: float = 12.0,
) -> Workload:
    """Kills, pauses, partitions, wipes, rollbacks, and conflicting and invalid requests.

    Each partition is repeated in a random round as a one-way partition.
    The last round has no fault, starts after `recovery_seconds`, and must count every vote.
    With `faults_per_round=0`, it is the load for faults that are injected from outside.
    With `has_damage`, damaged databases replace half of the wipes and rollbacks.
    `intermittent_share` of the peers also run and sleep in turn, for `awake_seconds` and
    `asleep_seconds` on average, and vote when they wake. The last round waits until all are awake.
    """
    random, change_count = Random(seed), int(change_share * peer_count)
    peers = range(peer_count)
    joining = peers[peer_count - change_count :]
    leaving = random.sample(peers[: peer_count - change_count], change_count)
    permanent = sorted(set(peers).difference(joining, leaving))
    learners = random.sample(permanent, int(learner_share * peer_count))
    faults = [
        Fault(random.randint(1, max(1, round_count * 3 // 4)), action, [peer])
        for action, group in (("join", joining), ("remove", leaving))
        for peer in group
    ]
    weights = ACTION_WEIGHTS | {"partition": ACTION_WEIGHTS["partition"] * has_partitions}
    for _ in range(round(faults_per_round * (round_count - 1))):
        (action,) = random.choices(list(weights), list(weights.values()))
        group = random.sample(permanent, random.randint(1, max(1, len(permanent) // 4)))
        if action == "kill_all":
            action, group = "kill", peers
        elif action == "kill_learner":
            group = random.sample(learners, min(1, len(learners)))
        trigger = random.choice(["start", "half_acknowledged", "all_acknowledged"])
        times = random.random(), random.uniform(1, MAX_FAULT_SECONDS)
        faults.append(Fault(random.randint(1, round_count - 1), action, group, trigger, *times))
    if faults_per_round:
        interval = int(np.ceil(100 / (DISK_LOSS_SHARE * peer_count)))
        disk_actions = DISK_ACTIONS if has_damage else ("wipe", "rollback")
        for number in range(interval, round_count, interval):
            action, group = random.choice(disk_actions), random.sample(permanent, 1)
            faults.append(Fault(number, action, group, "half_acknowledged", 0, 1))

    outbound_only = draw_outbound_only(peer_count, seed, outbound_only_fraction)
    intermittent = frozenset(random.sample(peers, int(intermittent_share * peer_count)))
    faults += [
        replace(fault, action="one_way_partition", round_number=random.randint(1, round_count - 1))
        for fault in faults
        if fault.action == "partition"
    ]
    if intermittent:
        recovery_seconds += 2 * asleep_seconds
        holder_count = sum(not (outbound_only[p] or p in intermittent) for p in permanent)
        if holder_count < MIN_HOLDER_COUNT:
            raise ValueError(
                f"{holder_count} permanent peers are always on and accept connections; expected at "
                f"least {MIN_HOLDER_COUNT}. Raise --peers, or lower intermittent_share"
            )

    def generate_submit_times(round_number: int) -> NDArray[np.float64]:
        times = np.random.default_rng([seed, round_number]).random(peer_count) * voting_seconds
        return times + recovery_seconds * (round_number == round_count)

    changing, averaged_probe_count = {*joining, *leaving}, probe_count // 25
    minimum = {"minimum_label_votes": minimum_label_votes} if minimum_label_votes > 1 else {}
    return Workload(
        links=[FAST_LINK if peer % 4 else MEDIUM_LINK for peer in peers],
        round_count=round_count,
        generate_votes=sampled.build_sparse_votes(
            seed, probe_count, averaged_probe_count=averaged_probe_count
        ),
        generate_submit_times=generate_submit_times,
        faults=faults,
        cohorts=[get_own_cohort(p) if p in changing else f"c{p % 5}" for p in peers],
        outbound_only=outbound_only,
        intermittent_peers=intermittent,
        sleep_cycle=SleepCycle(awake_seconds, asleep_seconds, seed),
        learner_peers=learners,
        repeat_rate=0.05,
        extra_request_rate=0.05,
        probe_count=probe_count,
        averaged_probe_count=averaged_probe_count,
        settings={"straggler_timeout_seconds": 5} | minimum,
        inclusive_rounds=[round_count],
    )
