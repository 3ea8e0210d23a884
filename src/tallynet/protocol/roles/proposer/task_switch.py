"""Whether the next `Final` may switch to the announced task, according to this height's polls.

No acceptor checks that. A switch that comes too early changes no result, but its first round can
miss the quorum, and only another `Final` could undo it.
"""

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.records.handover import TaskEvidence


class TaskSwitch:
    """It is valid for the height at which it is created."""

    def __init__(self, environment: Environment, history: History) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._epoch = history.epoch
        self._settings = history.keyring.settings
        self._start_time = self._clock.now
        self._evidence = TaskEvidence(NO_PEERS, NO_PEERS)
        self._obstacle: str | None = None  # None until it is needed for `_evidence`

    def add_evidence(self, evidence: TaskEvidence | None) -> None:
        if evidence is not None:
            self._evidence, self._obstacle = self._evidence | evidence, None

    def needs_poll(self, last_poll_time: float) -> bool:
        """The reports arrive throughout a round, which can last hours."""
        if self._settings.announced_task is None:
            return False
        now, timing = self._clock.now, self._timing
        interval = timing.compute_ping_interval(now - self._start_time)
        return now >= last_poll_time + interval and bool(self.explain_delay())

    def explain_delay(self) -> str:
        """Return "" if nothing delays the switch."""
        if self._obstacle is None:
            self._obstacle = self._find_obstacle()
        return self._obstacle

    def _find_obstacle(self) -> str:
        file, registry = self._settings.announced_task, self._epoch.registry
        if file is None or file.task == self._epoch.settings.task:  # that cancels an earlier order
            return ""
        holder_count, server_count = (
            len(self._evidence.holders & registry.servers),
            len(registry.servers),
        )
        if 2 * holder_count <= server_count:
            return f"{holder_count:,} of {server_count:,} servers have its file; a majority must"
        # The same `Final` may apply other orders, which raise the quorum or the cohort minimum.
        voters = self._evidence.voters & registry.indices
        for settings in self._settings.iterate_planned_settings():
            if len(voters) < (quorum := registry.compute_quorum(settings)):
                peer_count = len(registry.indices)
                return (
                    f"{len(voters):,} of {peer_count:,} voters are ready; the quorum is {quorum:,}"
                )
            for cohort, indices in registry.cohorts.items():
                minimum = registry.compute_cohort_minimum(cohort, settings)
                if (count := len(voters & indices)) < minimum:
                    return f"cohort {cohort!r} has {count:,} ready voters; it needs {minimum:,}"
        return ""
