"""What a run does. Every machine derives its part from the same `Plan`, and they exchange nothing.

The fleet has a virtual clock, which advances with its visits. Peaks and faults use real seconds,
counted from the start of a stage of a round, which each process observes for itself.
"""

import bisect
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from benchmarks.votes.corpus import LANGUAGE_SHARES
from tallynet.protocol.genesis import Settings
from tallynet.voter_protocol.statements import Task

SCHEDULE_DIRECTORY = Path(__file__).with_name("schedules")
FIRST_STAGE = 2
STOP_NAME = "stop"  # a file of this name in a process's output directory ends its load early
_CUMULATIVE_SHARES = LANGUAGE_SHARES.cumsum()[:-1].tolist()
_GOLDEN_RATIO = (5**0.5 - 1) / 2

Share = Annotated[float, Meta(ge=0, le=1)]
Positive = Annotated[float, Meta(gt=0)]
Count = Annotated[int, Meta(ge=1)]


def compute_stage(last_final_round: int, is_decided: bool) -> int:
    """Stage 2r is the voting of round r, and stage 2r + 1 its confirmation."""
    return 2 * (last_final_round + 1) + is_decided


class Event(Struct, kw_only=True, forbid_unknown_fields=True):
    round: Count
    stage: Literal["voting", "confirming"] = "voting"
    offset_seconds: Annotated[float, Meta(ge=0)] = 0.0
    seconds: Positive

    @property
    def first_stage(self) -> int:
        return compute_stage(self.round - 1, self.stage == "confirming")


class Peak(Event):
    """A push notification wakes phones that have a vote or a confirmation to send."""

    factor: Positive = 1.0  # of `Schedule.peak_visits_per_second`


class Fault(Event, kw_only=True):
    """A killed server starts again after `seconds`; a zone is reconnected.

    `wipe_server` also deletes its `state/`. `slow_server` lets it run for a quarter of the time.
    `read_tally` reads the previous round's tally from it. For an `external` one, server 0 only
    announces and records the time.
    """

    action: Literal[
        "kill_leader",
        "kill_proposer",
        "kill_server",
        "wipe_server",
        "slow_server",
        "read_tally",
        "cut_zone",
        "cut_leader_zone",
        "external",
    ]
    index: int = 0  # of the server or the zone
    quorum_share: Share = 0.0  # it also waits until the round has this share of its quorum


class Schedule(Struct, kw_only=True, forbid_unknown_fields=True):
    round_count: Count = 1
    timeout_seconds: Positive = 900.0  # of the whole load
    visits_per_second: Positive = 300.0  # outside the peaks; it sets the speed of the virtual clock
    # Outside the peaks, the virtual clock stops while this many visits run. Peaks have no limit.
    max_running_visit_count: Count = 1_000
    peak_visits_per_second: Positive = 170.0
    # From the votes of this share of the registered phones to the decision, visits have the peak's
    # rate instead of `visits_per_second`.
    closing_vote_share: Share = 1.0
    peaks: list[Peak] = []
    faults: list[Fault] = []
    zone_count: Count = 3  # server i is in zone i mod `zone_count`

    visits_per_phone_day: Positive = 2.0
    # The share that is sent of the visits that would only find that nothing is new.
    idle_visit_share: Annotated[float, Meta(gt=0, le=1)] = 0.1
    daily_install_share: Share = 0.02
    daily_uninstall_share: Share = 0.02
    # Before round 1, server 0 imports the phones' keys, or each phone enrolls with a ticket.
    initial_registration: Literal["import", "tickets"] = "import"

    visit_timeout_seconds: Positive = 60.0
    interrupted_visit_share: Share = 0.02
    unjittered_phone_share: Share = 0.1  # these always wait for the whole backoff
    # The phones' TLS key share. Unset, this machine's OpenSSL chooses it, and may take P-384, which
    # costs a server 2.5 ms more than Android's "X25519". See journal/decisions/voter-fleet.md.
    tls_group: Literal["X25519", "prime256v1", "secp384r1"] | None = None
    backlog: Count | None = None  # of a phone that has visited before; a new one passes 1

    model_count: Annotated[int, Meta(ge=64)] = 256  # see `votes.py`
    has_random_votes: bool = False  # uniform classes, which take 94 KB in every round
    settings: dict[str, Any] = {}  # of the genesis

    def __post_init__(self) -> None:
        for event in (*self.peaks, *self.faults):
            if event.round > self.round_count:
                raise ValueError(f"an event has round {event.round} of {self.round_count} rounds")
        if unknown := self.settings.keys() - set(Settings.__struct_fields__):
            raise ValueError(f"settings has the unknown fields {sorted(unknown)}")
        self.build_settings()

    def build_settings(self) -> Settings:
        return msgspec.convert(self.settings, Settings)


class Plan(Struct, kw_only=True):
    """Servers have the first indices, the initial phones the next, and installs all later ones."""

    phone_count: Count
    hosts: list[str]
    seed: int
    schedule: Schedule

    @property
    def server_count(self) -> int:
        return len(self.hosts)

    @property
    def task(self) -> Task:
        settings = self.schedule.build_settings()
        return Task(settings.probe_count, settings.class_count, settings.task_digest)

    @property
    def initial_voters(self) -> range:
        return range(self.server_count, self.server_count + self.phone_count)

    def get_language(self, voter: int) -> int:
        """It is the phone's cohort. The initial phones of each have consecutive indices."""
        is_initial = voter < self.server_count + self.phone_count
        quantile = (
            (voter - self.server_count) / self.phone_count
            if is_initial
            else voter * _GOLDEN_RATIO % 1
        )
        return bisect.bisect(_CUMULATIVE_SHARES, quantile)

    def get_zone(self, server: int) -> int:
        return server % self.schedule.zone_count


def load_schedule(name: str, overrides: Sequence[str] = ()) -> Schedule:
    """`name` is a TOML file, or the stem of one in `schedules/`. An override is a line of TOML."""
    path = Path(name) if name.endswith(".toml") else SCHEDULE_DIRECTORY / f"{name}.toml"
    fields = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    for override in map(tomllib.loads, overrides):
        settings = fields.get("settings", {}) | override.get("settings", {})
        fields |= override | {"settings": settings}
    return msgspec.convert(fields, Schedule)


class StageClock:
    """Keeps the Unix time at which this process first saw each stage, or a later one."""

    def __init__(self) -> None:
        self.start_times: dict[int, float] = {}
        self.stage = FIRST_STAGE - 1

    def observe_stage(self, stage: int, now: float) -> None:
        for reached in range(self.stage + 1, stage + 1):
            self.start_times[reached], self.stage = now, reached

    def get_start_time(self, event: Event) -> float:
        return self.start_times.get(event.first_stage, float("inf")) + event.offset_seconds
