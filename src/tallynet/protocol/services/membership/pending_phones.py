"""The phones that wait at this server for a decision. None is watched or ever withdrawn."""

import math

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.genesis import Member
from tallynet.protocol.records.phone_changes import PhoneBatch, Registrations

# Each request to the leader lists all of them, so new ones cause one request in this interval.
MAX_PENDING_PHONE_COUNT = 2_000
REQUEST_INTERVAL_SECONDS = 1.0
MAX_PENDING_BATCH_COUNT = 4


class PendingPhones:
    """Each dictionary is in the order of arrival, and has the time of that."""

    def __init__(self, clock: Clock, history: History) -> None:
        self._clock = clock
        self._history = history
        self._joins: dict[int, tuple[Member, float]] = {}
        self._registrations: dict[int, tuple[bytes, float]] = {}  # see `Registrations`
        self._batches: dict[PhoneBatch, float] = {}
        self._height, self._keyring = history.height, history.keyring  # for which all are valid
        self._is_changed = False
        self._change_time = -math.inf  # of the last one that `check_changes` has reported

    def __bool__(self) -> bool:
        return bool(self._joins or self._registrations or self._batches)

    @property
    def start_time(self) -> float:
        """Since when the oldest has waited."""
        items = (next(iter(d.values())) for d in (self._joins, self._registrations) if d)
        return min([math.inf, *(time for _, time in items), *self._batches.values()])

    @property
    def first_batch(self) -> PhoneBatch | None:
        return next(iter(self._batches), None)

    def add_join(self, member: Member) -> bool:
        """The caller has verified `member`. Return False if too many phones are pending."""
        if member.index not in self._joins and len(self._joins) < MAX_PENDING_PHONE_COUNT:
            self._joins[member.index] = (member, self._clock.now)
            self._record_change()
        return member.index in self._joins

    def add_registration(self, index: int, signing_key: bytes = b"") -> bool:
        """The caller has authenticated the phone. Return False if too many are pending."""
        if index in self._registrations or not self._is_registration_valid(index, signing_key):
            return True
        if len(self._registrations) < MAX_PENDING_PHONE_COUNT:
            self._registrations[index] = (signing_key, self._clock.now)
            self._record_change()
        return index in self._registrations

    def add_batch(self, batch: PhoneBatch) -> None:
        """The caller has verified `batch`. It is dropped if too many are pending."""
        if batch not in self._batches and len(self._batches) < MAX_PENDING_BATCH_COUNT:
            self._batches[batch] = self._clock.now
            if len(self._batches) == 1:
                self._record_change()

    def list_joins(self) -> list[Member]:
        return [member for member, _ in self._joins.values()]

    def select_registrations(self) -> Registrations:
        """That of a joining phone waits for its join."""
        return {i: key for i, (key, _) in self._registrations.items() if i not in self._joins}

    def check_changes(self) -> bool:
        """Return whether a new request is due."""
        if self._height != self._history.height:
            self._discard_void_changes()
        due_time = self._change_time + REQUEST_INTERVAL_SECONDS
        if not (self._is_changed and self._clock.check_deadline(due_time)):
            return False
        self._is_changed, self._change_time = False, self._clock.now
        return True

    def _record_change(self) -> None:
        self._is_changed = True
        self._clock.schedule_tick()

    def _is_registration_valid(self, index: int, signing_key: bytes) -> bool:
        registry = self._history.epoch.registry
        return index in self._joins or registry.accepts_registration(index, signing_key)

    def _discard_void_changes(self) -> None:
        """After a key order, the proposer would refuse a whole request for one unsigned change."""
        registry, keyring = self._history.epoch.registry, self._history.keyring
        has_same_keys = keyring.sequence == self._keyring.sequence
        self._height, self._keyring = self._history.height, keyring
        self._joins = {
            index: (member, time)
            for index, (member, time) in self._joins.items()
            if registry.is_unused_index(index) and (has_same_keys or keyring.is_authorized(member))
        }
        self._registrations = {
            index: (key, time)
            for index, (key, time) in self._registrations.items()
            if self._is_registration_valid(index, key)
        }
        self._batches = {
            batch: time
            for batch, time in self._batches.items()
            if registry.accepts_batch(batch) and (has_same_keys or keyring.is_authorized(batch))
        }
