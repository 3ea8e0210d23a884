"""What one run does: its links, votes, submit times and faults, and what its checks require."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.sleeping.fleet import Fleet

ABSTAIN = -1
PROBE_COUNT, CLASS_COUNT = 50_000, 32_000
ALL_PROBES = slice(None)
DAMAGE_ACTIONS = ("damage_rows", "damage_files")
DISK_ACTIONS = ("wipe", "rollback", *DAMAGE_ACTIONS)  # after these, a peer may lack its own vote
PARTITION_ACTIONS = ("partition", "one_way_partition")
LATE_START_ACTIONS = ("join", "change_keys")  # their peers are not in the genesis

Votes = NDArray[np.int32]  # by peer and probe
# A pure function of (round number, peers, probes), so that any host and the checker can call it.
VoteGenerator = Callable[[int, Sequence[int], slice], Votes]


@dataclass(frozen=True)
class Link:
    """One peer's access link. A packet is delayed by the sender's and the receiver's `delay_ms`."""

    uplink_kbps: int
    downlink_kbps: int
    delay_ms: float
    loss_rate: float = 0.0


@dataclass(frozen=True)
class Fault:
    """Starts `offset_seconds` after `trigger`, and is undone after `duration_seconds`, if any.

    | action | effect on `peers` |
    | --- | --- |
    | `kill` | SIGKILL, then a restart |
    | `wipe`, `rollback` | The same, with `state/` deleted or as it was two rounds earlier |
    | `damage_rows`, `damage_files` | The same, with the database damaged; see `disk_damage` |
    | `replace_disks` | A `wipe` of each in turn, once the last one's status says that is safe |
    | `pause` | SIGSTOP |
    | `partition` | Packets between them and all other peers are lost; it needs the emulator |
    | `one_way_partition` | The same, but only the packets that they send |
    | `kill_proposer`, `kill_cell_leader` | `kill` of the peer that has this role now |
    | `kill_cell` | `kill` of two thirds of the running peers of cell 0 |
    | `kill_learner` | Their training loops are killed and restarted at once |
    | `join`, `remove` | They first start now, or the operator removes them |
    | `change_keys` | The key orders of `key_changes`; then they start, with void certificates |

    The triggers count the acknowledgements of one host's own votes.
    """

    round_number: int
    action: str
    peers: Sequence[int] = ()
    trigger: Literal["start", "half_acknowledged", "all_acknowledged"] = "start"
    offset_seconds: float = 0.0
    duration_seconds: float | None = None
    # The first of `peers` are exchanged for the present proposer and so many cell leaders.
    leader_count: int = 0


@dataclass(frozen=True)
class SleepCycle:
    """Until the last round, each intermittent peer runs and sleeps in turn, whatever the rounds do.

    Each period is uniform from 0 to twice its mean. Sleep is a `kill` or a `pause`.
    """

    mean_awake_seconds: float
    mean_asleep_seconds: float
    seed: int


@dataclass(frozen=True, kw_only=True)
class Workload:
    links: Sequence[Link]  # by peer. Without the emulator, they are only the roster's hints.
    round_count: int
    generate_votes: VoteGenerator
    # By peer, the seconds from the round's start to its submit; NaN if it does not vote.
    generate_submit_times: Callable[[int], NDArray[np.float64]] | None = None
    faults: Sequence[Fault] = ()
    cohorts: Sequence[str] | None = None
    outbound_only: Sequence[bool] | None = None  # only in the roster: no firewall enforces it
    intermittent_peers: frozenset[int] = frozenset()  # the others are the acceptors
    sleep_cycle: SleepCycle | None = None
    declared_links: Sequence[Link] | None = None  # the roster's hints, if they are not `links`
    learner_peers: Sequence[int] = ()  # they vote through tallynet's training loop
    repeat_rate: float = 0.0  # the probability that a client repeats its PUT
    # The probability, for each peer and round, of each of: a conflicting vote, invalid votes, and
    # reads of an earlier round.
    extra_request_rate: float = 0.0
    probe_count: int = PROBE_COUNT
    class_count: int = CLASS_COUNT
    averaged_probe_count: int = 0
    # Further options of `tallynet cluster init`, by their names in the genesis.
    settings: Mapping[str, float] = field(default_factory=dict)
    # The rounds that must count every undisturbed vote, and those of peers that restarted in time.
    inclusive_rounds: Sequence[int] = ()
    # The rounds that must be aborted, and must still count every vote that was acknowledged.
    recovering_rounds: Sequence[int] = ()
    # If set, its sessions replace the rounds, submit times and faults. It needs the emulator.
    fleet: Fleet | None = None

    @property
    def peer_count(self) -> int:
        """Including the peers that join later."""
        return len(self.links)

    @property
    def minimum_label_votes(self) -> int:
        return int(self.settings.get("minimum_label_votes", 1))

    def get_submit_times(self, round_number: int) -> NDArray[np.float64]:
        generate_times = self.generate_submit_times
        return generate_times(round_number) if generate_times else np.zeros(self.peer_count)

    def compute_ideal_final_times(self) -> list[float]:
        return self.fleet.compute_ideal_final_times(compute_quorum(self.peer_count))

    def list_peers(self, *actions: str) -> list[int]:
        return sorted({int(p) for f in self.faults if f.action in actions for p in f.peers})


THIN_LINK = Link(uplink_kbps=256, downlink_kbps=1_000, delay_ms=75)
MEDIUM_LINK = Link(uplink_kbps=1_000, downlink_kbps=5_000, delay_ms=30)
FAST_LINK = Link(uplink_kbps=5_000, downlink_kbps=20_000, delay_ms=10)


def generate_mobile_links(peer_count: int, seed: int) -> list[Link]:
    """Return 20% thin, 50% medium and 30% fast links, shuffled."""
    pattern = [THIN_LINK] * 2 + [MEDIUM_LINK] * 5 + [FAST_LINK] * 3
    order = np.random.default_rng(seed).permutation(peer_count)
    return [pattern[index * len(pattern) // peer_count] for index in order]


def shuffle_peers(peer_count: int, seed: int) -> list[int]:
    """Return the peer indices in an order that is independent of that of the mobile links."""
    return np.random.default_rng([seed, 0, 1]).permutation(peer_count).tolist()


def draw_outbound_only(peer_count: int, seed: int, share: float) -> NDArray[np.bool_]:
    return np.random.default_rng([seed, 0, 4]).permutation(peer_count) < share * peer_count


def compute_quorum(peer_count: int) -> int:
    return (3 * peer_count + 4) // 5


def compute_acceptor_quorum(acceptor_count: int) -> int:
    """Two sets of 60% share two peers at every size from 4 on, except for 3 of 5."""
    return 4 if acceptor_count == 5 else compute_quorum(acceptor_count)


def get_own_cohort(peer: int) -> str:
    """A peer that joins or leaves has its own cohort, so each record shows if it is registered."""
    return f"peer-{peer}"
