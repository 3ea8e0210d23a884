"""Everything that a run depends on, and its derivation from a seed."""

import contextlib
import enum
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, fields, replace
from random import Random

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import structs

from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Genesis, Member, Settings
from tallynet.protocol.versions import NEWEST_VERSION, OLDEST_VERSION
from tallynet.simulation.link import MOBILE_LINKS, UNLIMITED_LINK, LinkClass
from tallynet.simulation.machine import MachineClass
from tallynet.simulation.server_lists import derive_simulated_key, sign_server_list

OPERATOR_PRIVATE_KEY = bytes(32)  # of every simulated network

# (minimum, maximum) peer count: share of the seeds. The cost of a run grows faster than its size.
_PEER_COUNT_FRACTIONS = {
    (1, 2): 4,
    (3, 5): 34,
    (6, 12): 42,
    (13, 30): 17,
    (31, 80): 2.7,
    (81, 300): 0.3,
}
_LINK_MIXES = ((UNLIMITED_LINK,), MOBILE_LINKS, (LinkClass(1, 128, 512, 150), *MOBILE_LINKS))

# From this seed on, scenarios are those of churn.py, so that no lower seed changes its meaning.
FIRST_CHURN_SEED = 100_000_000


class Fault(enum.Enum):
    CRASH = enum.auto()
    CRASH_GROUP = enum.auto()
    SILENT_DEPARTURE = enum.auto()
    RESTART_ALL = enum.auto()
    PAUSE = enum.auto()
    STALL_DISK = enum.auto()
    WIPE = enum.auto()
    ROLLBACK = enum.auto()
    ISOLATE = enum.auto()
    PARTITION = enum.auto()
    FLAPPING_PARTITION = enum.auto()
    PARTIAL_LINKS = enum.auto()
    DUEL = enum.auto()
    SPLIT_HISTORY = enum.auto()
    MESSAGE_TYPE_LOSS = enum.auto()
    SPURIOUS_FAILURE = enum.auto()
    CLOCK_JUMP = enum.auto()
    JOIN = enum.auto()
    REMOVAL = enum.auto()
    DIVERGENCE = enum.auto()
    CORRUPTION = enum.auto()
    DAMAGE = enum.auto()


# After these, a peer can be from before the fork, and may rightly follow the diverged peer.
_EXCLUDED_BY_DIVERGENCE = {
    Fault.WIPE,
    Fault.ROLLBACK,
    Fault.SPLIT_HISTORY,
    Fault.JOIN,
    Fault.DAMAGE,
}
_INDEPENDENT_FAULTS = [
    fault for fault in Fault if fault not in (Fault.DIVERGENCE, Fault.CORRUPTION, Fault.DAMAGE)
]


class DiskModel(enum.Enum):
    """Which disks may be lost or go back."""

    # In each consensus instance: at most M rollbacks, and at most half of the disks in all.
    BOUNDED = enum.auto()
    # Any minority of each instance, and the other peers have no fault at all.
    FRESH_MAJORITY = enum.auto()
    # Any number of wipes and no rollback. The network may stop, so only safety is checked.
    UNLIMITED_WIPES = enum.auto()


@dataclass(frozen=True)
class LinkFaults:
    """The probabilities apply to each frame: the messages of one step to one destination."""

    loss_probability: float = 0.0
    duplication_probability: float = 0.0
    delay_probability: float = 0.0
    max_delay_seconds: float = 0.0
    is_reordering: bool = False


@dataclass(frozen=True)
class Workload:
    """The behavior of the clients during the safety phase."""

    max_vote_delay_seconds: float = 1.0
    skip_probability: float = 0.0  # that a client votes late or never in a round
    sleep_probability: float = 0.0  # that a device goes offline once its vote is acknowledged
    request_interval_seconds: float = 2.0  # mean time between two random requests in the network


@dataclass(frozen=True)
class Sleep:
    """When the intermittent peers run; see `DailyCycle`."""

    day_seconds: float = 0.0  # with 0, nothing stops or starts them
    waking_fraction: float = 1.0  # of a day: the part in which they start, small for one time zone
    max_stay_seconds: float = 0.0  # after the acknowledgement
    wipe_probability: float = 0.0  # for each start. No bound applies: they accept nothing.


@dataclass(frozen=True, kw_only=True)
class Scenario:
    seed: int
    genesis: Genesis
    timing: Timing = field(default_factory=Timing)
    links: tuple[LinkClass, ...] = (UNLIMITED_LINK,)  # peer i has link i modulo their number
    packet_loss_rate: float = 0.0  # of each link; TCP repeats the packets
    max_latency_seconds: float = 0.05  # each frame takes 20% to 100% of it, beyond its links' time
    # How long each chunk of a proposal blocks its connection, as labels do on a slow link.
    chunk_seconds: float = 0.0
    min_sync_seconds: float = 0.0
    max_sync_seconds: float = 0.01
    cpu_scale: float = 0.0  # multiplies every CPU time; events queue while a process is busy
    # Peer i runs on machine i modulo their number. Without any, each peer has a core of its own.
    machines: tuple[MachineClass, ...] = ()
    max_clock_drift: float = 0.0
    is_encoded: bool = True  # whether messages pass through the wire format
    failure_report_probability: float = 1.0  # that an undeliverable frame is reported to its sender
    agreement_probability: float = 0.0  # that a vote has a probe's usual class, not a random one
    workload: Workload = Workload()
    sleep: Sleep = Sleep()
    # The safety phase ends at whichever of the two limits comes first.
    round_count: int = 3
    safety_seconds: float = 60.0
    link_faults: LinkFaults = LinkFaults()
    fault_weights: Mapping[Fault, float] = field(default_factory=dict)
    fault_interval_seconds: float = 5.0
    max_fault_seconds: float = 20.0
    trigger_probability: float = 0.0  # that a fault waits for a certain message or write
    disk_model: DiskModel = DiskModel.BOUNDED
    is_maintenance: bool = False  # an operator replaces disks and peers, in place of any fault
    is_handover: bool = False  # servers are replaced during faults that `Handover` draws
    is_churn: bool = False  # rounds span the decisions and faults that `Churn` draws
    settings_order_count: int = 0  # see `SettingsOperator`
    has_task_orders: bool = False  # whether most of those are for tasks

    @property
    def is_fault_free(self) -> bool:
        return not self.fault_weights and self.link_faults == LinkFaults()


def build_member(
    index: int,
    uplink_kbps: int = 0,
    cohort: str = "",
    accepts_inbound: bool = True,
    is_intermittent: bool = False,
) -> Member:
    member = Member(index, b"", "", 0, uplink_kbps, 0, cohort, accepts_inbound)
    return convert_to_phone(member) if is_intermittent else member


def convert_to_phone(member: Member) -> Member:
    signing_key = derive_simulated_key(member.index).public_key
    return structs.replace(member, is_intermittent=True, signing_key=signing_key)


def build_genesis(
    settings: Settings,
    members: Iterable[Member],
    has_gateways: bool = False,
    cluster_version: int = NEWEST_VERSION,
) -> Genesis:
    """`cluster_version` replaces that of `settings`, as in `create_cluster`."""
    settings = structs.replace(settings, cluster_version=cluster_version)
    public_key = Ed25519PrivateKey.from_private_bytes(OPERATOR_PRIVATE_KEY).public_key()
    entries, server_list = tuple(members), b""
    if has_gateways or any(member.is_intermittent for member in entries):
        server_list = sign_server_list(settings, (m.index for m in entries if m.is_dialable))
    return Genesis(settings, public_key.public_bytes_raw(), entries, server_list)


def generate_scenario(seed: int) -> Scenario:
    scenario = _generate_newest_scenario(seed)
    is_upgrading = scenario.settings_order_count > 0  # `SettingsOperator` orders the upgrade
    if Random(f"version {seed}").random() >= (0.5 if is_upgrading else 0.05):
        return scenario
    return set_oldest_version(scenario)


def set_oldest_version(scenario: Scenario) -> Scenario:
    settings = structs.replace(scenario.genesis.settings, cluster_version=OLDEST_VERSION)
    return replace(scenario, genesis=structs.replace(scenario.genesis, settings=settings))


def _generate_newest_scenario(seed: int) -> Scenario:
    if seed >= FIRST_CHURN_SEED:
        return _generate_churn_scenario(seed)
    scenario, random = _generate_always_on_scenario(seed), Random(f"handover {seed}")
    if random.random() < 0.07 and len(scenario.genesis.members) <= 30:
        return _convert_to_handover(random, scenario)
    scenario, random = _generate_scenario_without_handover(seed), Random(f"settings {seed}")
    # The other scenarios promise progress only under the settings that they have chosen.
    if random.random() < 0.2 and not (scenario.is_maintenance or scenario.is_fault_free):
        scenario = replace(scenario, settings_order_count=random.randint(1, 6))
        return replace(scenario, has_task_orders=random.random() < 0.5)
    return scenario


def _generate_scenario_without_handover(seed: int) -> Scenario:
    scenario, random = _generate_always_on_scenario(seed), Random(f"sleep {seed}")
    if random.random() < 0.3 and len(scenario.genesis.members) > 1 and not scenario.is_maintenance:
        return _add_sleep(random, scenario)
    return scenario


def _add_sleep(random: Random, scenario: Scenario) -> Scenario:
    members = scenario.genesis.members
    always_on_count = min(len(members) - 1, random.choice([1, 3, 3, 4, 5, len(members) // 2]))
    members = [convert_to_phone(m) if m.index >= always_on_count else m for m in members]
    sleep = Sleep(
        day_seconds=random.choice([20, 60]),
        waking_fraction=random.choice([0.2, 1, 1]),
        max_stay_seconds=random.choice([0, 2, 15]),
        wipe_probability=random.choice([0, 0.05, 0.3]),
    )
    if Fault.DIVERGENCE in scenario.fault_weights:  # see `_EXCLUDED_BY_DIVERGENCE`
        sleep = replace(sleep, wipe_probability=0)
    settings = structs.replace(
        scenario.genesis.settings,
        target_participation_percent=random.choice([60, 60, 80, 100]),
        target_timeout_seconds=random.choice([0.5, 1]) * sleep.day_seconds,
        expire_after_rounds=random.choice([1, 1, 10]),
    )
    return replace(scenario, genesis=build_genesis(settings, members), sleep=sleep)


def _generate_churn_scenario(seed: int) -> Scenario:
    random = Random(f"churn {seed}")
    server_count = random.choice([4, 4, 4, 5, 6, 7, 9])
    members = [
        build_member(index, is_intermittent=index >= server_count)
        for index in range(server_count + random.randint(2, 6))
    ]
    settings = Settings(
        probe_count=12,
        class_count=5,
        holders_per_cell=random.choice([3, 4, 96]),
        straggler_timeout_seconds=random.choice([2.0, 30.0]),
    )
    timing = Timing(
        membership_delay_seconds=random.choice([1, 5]),
        repair_delay_seconds=random.choice([5, 600]),
    )
    return Scenario(
        seed=seed,
        genesis=build_genesis(settings, members),
        timing=timing,
        max_latency_seconds=random.choice([0.02, 0.3]),
        max_sync_seconds=random.choice([0.001, 0.2]),
        is_encoded=random.random() < 0.5,
        round_count=random.choice([1, 1, 2]),
        is_churn=True,
    )


def _generate_always_on_scenario(seed: int) -> Scenario:
    random = Random(f"scenario {seed}")
    (size_range,) = random.choices(
        list(_PEER_COUNT_FRACTIONS), list(_PEER_COUNT_FRACTIONS.values())
    )
    peer_count = random.randint(*size_range)
    links = tuple(random.choices(random.choice(_LINK_MIXES), k=peer_count))
    scenario = Scenario(
        seed=seed,
        genesis=build_genesis(
            _generate_settings(random, peer_count), _generate_members(random, links)
        ),
        links=links,
        packet_loss_rate=random.choice([0, 0, 0.005, 0.02]),
        max_latency_seconds=random.choice([0.001, 0.02, 0.1, 0.3]),
        max_sync_seconds=random.choice([0.001, 0.02, 0.2]),
        cpu_scale=random.choice([0, 1, 6]),
        is_encoded=random.random() < 0.5,
        agreement_probability=random.choice([0, 0.7, 0.97]),
        round_count=random.randint(2, 6 if peer_count <= 30 else 3),
    )
    if random.random() < 0.05 and 3 <= peer_count <= 30:
        return _convert_to_maintenance(scenario)
    if random.random() < 0.06:  # no faults, and a straggler timeout that no latency reaches
        settings = structs.replace(scenario.genesis.settings, straggler_timeout_seconds=30.0)
        return replace(scenario, genesis=structs.replace(scenario.genesis, settings=settings))
    if random.random() < 0.06:
        weights = {Fault.ROLLBACK: 3.0, Fault.WIPE: random.choice([0.0, 1.0])}
        return replace(
            scenario,
            fault_weights=weights,
            fault_interval_seconds=1.0,
            disk_model=DiskModel.FRESH_MAJORITY,
        )
    if random.random() < 0.06:  # other faults mostly keep this one from completing
        weights = {Fault.SPLIT_HISTORY: 1.0}
        return replace(scenario, fault_weights=weights, fault_interval_seconds=0.5)
    scenario = _add_faults(random, scenario)
    weights = dict(scenario.fault_weights)
    if random.random() < 0.06:
        weights[Fault.WIPE] = 3.0
        return replace(scenario, fault_weights=weights, disk_model=DiskModel.UNLIMITED_WIPES)
    if (draw := random.random()) < 0.3:
        weights[Fault.CORRUPTION if draw < 0.2 else Fault.DAMAGE] = 3.0
    if random.random() < 0.5 and _EXCLUDED_BY_DIVERGENCE.isdisjoint(weights):
        weights[Fault.DIVERGENCE] = 2.0
    is_delayed = random.random() < 0.15 and scenario.genesis.settings.probe_count <= 16
    chunk_seconds = random.choice([0.5, 2.0]) * is_delayed
    return replace(scenario, fault_weights=weights, chunk_seconds=chunk_seconds)


def _convert_to_maintenance(scenario: Scenario) -> Scenario:
    """A cell and the fleet must be able to do without one offline and one wiped peer."""
    settings = scenario.genesis.settings
    settings = structs.replace(
        settings,
        quorum_percent=60,
        cohort_minimum_percent=0,
        holders_per_cell=max(7, settings.holders_per_cell),
    )
    members = [
        structs.replace(member, accepts_inbound=member.accepts_inbound or member.index < 5)
        for member in scenario.genesis.members
    ]
    return replace(scenario, genesis=build_genesis(settings, members), is_maintenance=True)


def _convert_to_handover(random: Random, scenario: Scenario) -> Scenario:
    """Keep the peers, links and sizes. The servers can be as few as one."""
    members, settings = scenario.genesis.members, scenario.genesis.settings
    server_count = random.choice([1, 2, 3, len(members), len(members)])
    members = [structs.replace(m, accepts_inbound=m.index < server_count) for m in members]
    settings = structs.replace(settings, quorum_percent=60, cohort_minimum_percent=0)
    return Scenario(
        seed=scenario.seed,
        genesis=build_genesis(settings, members),
        links=scenario.links,
        max_latency_seconds=scenario.max_latency_seconds,
        max_sync_seconds=scenario.max_sync_seconds,
        is_encoded=scenario.is_encoded,
        round_count=scenario.round_count,
        is_handover=True,
    )


def _generate_settings(random: Random, peer_count: int) -> Settings:
    cell_sizes = [1, 2, 3, 3, 4, 5, 5, 7, 12, 96] if peer_count <= 30 else [3, 5, 8, 12, 24]
    probe_count, class_count = random.choice([1, 2, 5, 9, 16]), random.choice([2, 3, 7])
    if random.random() < 0.2 and peer_count <= 12:
        # Slices of these sizes are compressed, and the fragments of the largest are paced.
        probe_count = random.choice([300, 300, 2_000, 8_000 if peer_count <= 5 else 2_000])
        class_count = random.choice([7, 300, 32_000, 32_000])
    return Settings(
        probe_count=probe_count,
        class_count=class_count,
        averaged_probe_count=random.randint(1, probe_count) if random.random() < 0.1 else 0,
        minimum_label_votes=random.choice([1] * 6 + [2, 3]),
        straggler_timeout_seconds=random.choice([3.0, 8.0, 30.0]),
        quorum_percent=random.choice([60] * 8 + [75, 100]),
        cohort_minimum_percent=random.choice([0] * 6 + [30, 60]),
        retained_round_count=random.choice([1, 2, 3, 100]),
        holders_per_cell=random.choice(cell_sizes),
        merge_radix=random.choice([2, 2, 3, 32]),
        gather_radix=random.choice([2, 3, 64]),
        relay_fanout=random.choice([2, 3, 6]),
        relay_chunk_bytes=random.choice([max(64, probe_count // 2), 8_000]),
    )


def _generate_members(random: Random, links: Sequence[LinkClass]) -> tuple[Member, ...]:
    """The link hints are absent, unrelated to the links, or exact."""
    wrong_rates = random.choice([[0], [0, 256, 1_000, 20_000], [128, 256, 256, 5_000], []])
    cohorts = random.choice([[""], ["en", "es"], ["en", "en", "es", "hi"]])
    outbound_only_fraction = random.choice([0] * 6 + [0.25, 0.6])
    return tuple(
        build_member(
            index,
            random.choice(wrong_rates or [min(link.uplink_kbps, 1_000_000)]),
            random.choice(cohorts),
            accepts_inbound=index < 3 or random.random() >= outbound_only_fraction,
        )
        for index, link in enumerate(links)
    )


def _scale_timers(random: Random, timing: Timing) -> Timing:
    """Shorten or lengthen each timer, as far as the orderings that `Timing` requires allow."""
    for item in random.sample(fields(timing), len(fields(timing))):
        value = getattr(timing, item.name) * random.choice([0.6, 1, 1.3])
        with contextlib.suppress(ValueError):
            timing = replace(timing, **{item.name: value})
    return timing


def _add_faults(random: Random, scenario: Scenario) -> Scenario:
    """Enable a random subset of the faults, because some faults hide the effects of others."""
    enabled_fraction = random.choice([0.15, 0.3, 0.6, 1.0])
    faults = [fault for fault in _INDEPENDENT_FAULTS if random.random() < enabled_fraction]
    link_faults = LinkFaults(
        loss_probability=random.choice([0, 0, 0.01, 0.05, 0.2]),
        duplication_probability=random.choice([0, 0.02, 0.2]),
        delay_probability=random.choice([0, 0.01, 0.1]),
        max_delay_seconds=random.choice([2, 10, 60]),
        is_reordering=random.random() < 0.5,
    )
    timing = Timing(
        tally_timeout_seconds=random.choice([10, 30, 300]),
        checkpoint_delay_seconds=random.choice([10, 60]),
        membership_delay_seconds=random.choice([5, 60]),
        repair_delay_seconds=random.choice([5, 600]),
        measurement_interval_seconds=random.choice([0, 0, 20, 3_600]),
    )
    workload = Workload(
        max_vote_delay_seconds=random.choice([0.1, 2, 10]),
        skip_probability=random.choice([0, 0, 0.1, 0.4]),
        sleep_probability=random.choice([0, 0, 0.05, 0.3]),
        request_interval_seconds=random.choice([0.5, 3]),
    )
    return replace(
        scenario,
        timing=_scale_timers(random, timing) if random.random() < 0.3 else timing,
        max_clock_drift=random.choice([0, 0.01, 0.3]),
        failure_report_probability=random.choice([0, 0.5, 1, 1]),
        workload=workload,
        safety_seconds=random.choice(
            [30, 60, 120] if len(scenario.genesis.members) <= 30 else [40]
        ),
        link_faults=link_faults if random.random() < 0.7 else LinkFaults(),
        fault_weights={
            f: random.choice([1.0, 3.0]) for f in faults or [random.choice(_INDEPENDENT_FAULTS)]
        },
        fault_interval_seconds=random.choice([1, 3, 8]),
        max_fault_seconds=random.choice([3, 15, 40]),
        trigger_probability=random.choice([0, 0.5, 0.9]),
    )
