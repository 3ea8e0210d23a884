"""Asks for the tally of a closed round, and tells its tasks which peers are gone."""

import math

from tallynet.consensus.messages import NO_BALLOT
from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.roles.proposer.supervisor import Phase, Supervisor
from tallynet.protocol.services.tallying.height_states import HeightState

# The suspicions are shared at once if they grow by this part, so a logarithmic number of times.
MAX_GROWTH_DIVISOR = 16


class TallyDemand:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        height_state: HeightState,
        supervisor: Supervisor,
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._incumbents = environment.incumbents
        self._detector = detector
        self._epoch = height_state.epoch
        self._runner = height_state.runner
        self._supervisor = supervisor
        self._shared = NO_PEERS  # the suspicions that the tasks were last given
        self._sharing_time = -math.inf
        self._poll_time = math.inf  # since when polls find a quorum that the reports deny

    def record_poll(self, has_quorum: bool) -> None:
        is_refuted = has_quorum and self._supervisor.needs_poll
        self._poll_time = min(self._poll_time, self._clock.now) if is_refuted else math.inf

    def check_timeouts(self) -> None:
        """Have the missing outputs requested, and recomputed if their owners are gone.

        A side of a partition that cannot decide recomputes nothing: after the heal, the owners
        still have their outputs. See journal/decisions/failure-detection.md.
        """
        now, unreachable = (
            self._clock.now,
            self._supervisor.unreachable - self._supervisor.losses.refuted,
        )
        runner, root = self._runner, self._epoch.graph.root
        if (
            self._supervisor.phase is Phase.TALLYING
            and runner.get_output(root)
            and not self._supervisor.has_tally
        ):
            runner.end_speculation()
        # If a peer of the layout is gone, some output will probably never be pushed. One that has
        # just fallen silent is found only by the requests. No executor knows of an election.
        delay = min(self._detector.hedge_timeout_seconds, self._timing.pull_delay_seconds)
        is_elected = self._incumbents.get_ballot(self._epoch.height, None) != NO_BALLOT
        if is_elected or unreachable & self._epoch.layout.reachable:
            delay = 0
        if not self._clock.check_deadline(self._supervisor.start_times[Phase.TALLYING] + delay):
            return
        # Each change is passed on to all unfinished tasks, so changes are collected first.
        added_count = len(unreachable - self._shared)
        timing = self._timing
        interval = timing.poll_interval_seconds if added_count else timing.ping_timeout_seconds
        is_mass_loss = added_count >= max(MIN_SILENT_COUNT, len(self._shared) // MAX_GROWTH_DIVISOR)
        if is_mass_loss or now >= self._sharing_time + interval:
            self._shared, self._sharing_time = unreachable, now
        is_settled = (
            self._supervisor.is_quorum_stable
            or now >= self._poll_time + self._timing.max_retry_delay_seconds
        )
        suspicions = self._shared if is_settled else NO_PEERS
        runner.demand_task(root, suspicions, is_settled)
