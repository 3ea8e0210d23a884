"""The decisions as an observer of all peers sees them. Checks that there is one for each height."""

from collections import defaultdict
from collections.abc import Callable
from weakref import WeakKeyDictionary

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.genesis import Settings
from tallynet.protocol.placement.keepers import Shares
from tallynet.protocol.records.decision import Abort, Bootstrap, Checkpoint, Decision, Final
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.ledger import Ledger
from tallynet.protocol.versions import VERSION_8
from tallynet.simulation.node import Environment, Process
from tallynet.simulation.settings_checker import SettingsChecker
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError


def compute_minimum(count: int, percent: int) -> int:
    """Return the lowest number that is `percent` of `count`, without the protocol's arithmetic."""
    return next(number for number in range(count + 1) if 100 * number >= percent * count)


def compute_majority(count: int) -> int:
    """Return the lowest size at which two sets of `count` peers share two, or one of under 4."""
    shared_count = 2 if count >= 4 else 1
    return next(size for size in range(1, count + 2) if 2 * size - count >= shared_count)


def compute_acceptor_quorum(acceptor_count: int, percent: int) -> int:
    return max(compute_minimum(acceptor_count, percent), compute_majority(acceptor_count))


class Chain:
    def __init__(self, environment: Environment) -> None:
        self.on_decision: list[Callable[[Decision], None]] = []
        self.decisions: list[Decision] = []
        self.finals: dict[int, Decision] = {}  # by round
        self.reached_heights: defaultdict[int, int] = defaultdict(int)  # by peer, over all starts
        self.settings = SettingsChecker(environment.scenario.genesis.settings)
        self._hooks = environment.hooks
        self._history = History(environment.scenario.genesis, Disk(Storage()))
        self._epochs = [self._history.epoch]
        self._acceptors: dict[int, PeerSet] = {}  # by height
        self._process_heights: WeakKeyDictionary[Process, int] = WeakKeyDictionary()
        environment.hooks.on_start.append(self.observe_process)
        environment.hooks.on_progress.append(self.observe_process)

    @property
    def epoch(self) -> Epoch:
        """That of the lowest height whose decision no peer has learned."""
        return self._epochs[-1]

    @property
    def keyring(self) -> Keyring:
        return self._history.keyring

    @property
    def last_expired_round(self) -> int:
        """The highest round whose tally a peer may have deleted; below 1 if there is none."""
        return self.settings.last_expired_round

    def get_ledger(self, round_number: int) -> Ledger:
        return self._history.get_ledger(round_number)

    def get_keeper_shares(self) -> Shares:
        """Return the keepers that must have the recorded sums, each with its share."""
        history = self._history
        return get_current_keepers(history).shares if history.recorded_sums else {}

    def get_epoch(self, height: int) -> Epoch:
        return self._epochs[height - 1]

    def list_attempt_heights(self, round_number: int, attempt: int) -> list[int]:
        position = (round_number, attempt)
        return [e.height for e in self._epochs if (e.round_number, e.attempt) == position]

    def get_acceptors(self, height: int) -> PeerSet:
        """Return every registered peer that is not intermittent, whatever the protocol thinks."""
        if height not in self._acceptors:
            members = self.get_epoch(height).registry.table.values()
            always_on = (member.index for member in members if not member.is_intermittent)
            self._acceptors[height] = PeerSet.from_indices(always_on)
        return self._acceptors[height]

    def compute_decision_quorum(self, height: int) -> int:
        return compute_acceptor_quorum(
            len(self.get_acceptors(height)), self.get_epoch(height).settings.quorum_percent
        )

    def is_decision_quorum(self, peers: PeerSet, height: int) -> bool:
        return len(peers & self.get_acceptors(height)) >= self.compute_decision_quorum(height)

    def is_sufficient(self, participants: PeerSet, height: int) -> bool:
        """Return whether `participants` are enough of all registered peers, and of each cohort."""
        return self._is_sufficient(participants, height, self.get_epoch(height).settings)

    def _is_sufficient(self, participants: PeerSet, height: int, settings: Settings) -> bool:
        registry, percent = self.get_epoch(height).registry, settings.cohort_minimum_percent
        quorum = compute_minimum(len(registry.members), settings.quorum_percent)
        exempt = registry.non_voting if settings.cluster_version >= VERSION_8 else NO_PEERS
        return len(participants & registry.indices) >= quorum and all(
            len(participants & cohort) >= compute_minimum(len(cohort - exempt), percent)
            for cohort in registry.cohorts.values()
        )

    def observe_process(self, process: Process) -> int:
        """Check the decisions that `process` has learned since the last call. Return its height."""
        if process.phone is not None:  # it has results, and no decisions
            round_number = process.phone.last_decided_round + 1
            return max(epoch.height for epoch in self._epochs if epoch.round_number <= round_number)
        height = self._process_heights.get(process, 1)
        while (encoded := process.peer.requests.read_decision(height)) is not None:
            self._observe_decision(process, height, encoded)
            height += 1
        if (decision := process.peer.postponed_decision) is not None:
            self._observe_decision(process, height, decision.encoded)
        if height != self._process_heights.get(process):
            self.settings.check_process(process)
        self._process_heights[process] = height
        self.reached_heights[process.index] = max(self.reached_heights[process.index], height)
        return height

    def _observe_decision(self, process: Process, height: int, encoded: bytes) -> None:
        if height > len(self.decisions):
            self._append_decision(encoded)
        elif encoded != self.decisions[height - 1].encoded:
            decisions = Decision.decode_record(encoded), self.decisions[height - 1]
            detail = f"peer {process.index} has {decisions[0]}; another has {decisions[1]}"
            raise ViolationError("one_decision", detail)

    def _append_decision(self, encoded: bytes) -> None:
        decision = Decision.decode_record(encoded)
        self._hooks.add_note(f"decided: {decision}")
        self._check_position(decision)
        self.settings.add_decision(decision)
        if isinstance(decision.outcome, Final):
            for settings in self.settings.by_round[-2:]:  # also those that it applies
                if not self._is_sufficient(
                    decision.outcome.participants, decision.height, settings
                ):
                    raise ViolationError("quorum", f"too few participants in {decision}")
            self.finals[decision.round_number] = decision
        if decision.expired_phones:
            self._check_expiry(decision)
        self.decisions.append(decision)
        self._history.append_decisions([decision])
        self._epochs.append(self._history.epoch)
        if not self.is_decision_quorum(decision.reachable, self.epoch.height):
            raise ViolationError("membership", f"no quorum is reachable after {decision}")
        for listener in self.on_decision:
            listener(decision)

    def _check_expiry(self, decision: Decision) -> None:
        """No voter of the last rounds expires, and a quorum of the rest is no earlier minority."""
        epoch, last_round = self.epoch, decision.round_number
        first_round = last_round - epoch.settings.expire_after_rounds
        idle = set(epoch.registry.phones) if 0 < first_round < last_round else set()
        for final in map(self.finals.get, range(first_round, last_round + 1)):
            if final is None or not isinstance(final.outcome, Final):
                idle.clear()
            else:
                idle.difference_update(final.outcome.participants)
        if not idle.issuperset(decision.expired_phones):
            raise ViolationError("expiry", f"only {idle} are idle phones before {decision}")
        peer_count = len(epoch.registry.indices)
        next_settings = self.keyring.settings.apply_decision(decision).newest_settings
        percent = min(epoch.settings.quorum_percent, next_settings.quorum_percent)
        quorum = compute_minimum(peer_count - len(decision.expired_phones), percent)
        if 2 * max(quorum, len(epoch.registry.acceptors)) <= peer_count:
            raise ViolationError("minority", f"{quorum} of {peer_count} suffice after {decision}")

    def _check_position(self, decision: Decision) -> None:
        position = (0, 0)
        if self.decisions:
            previous = self.decisions[-1]
            position = (previous.round_number + 1, 1)
            if isinstance(previous.outcome, Abort):
                position = (previous.round_number, previous.attempt + 1)
            elif isinstance(previous.outcome, Checkpoint):
                position = (previous.round_number, previous.attempt)
        if (
            (decision.height, decision.previous_hash)
            != (self.epoch.height, self.epoch.previous_hash)
            or (decision.round_number, decision.attempt) != position
            or isinstance(decision.outcome, Bootstrap) == bool(self.decisions)
        ):
            raise ViolationError("order", f"{decision} does not follow {self.decisions[-1:]}")
