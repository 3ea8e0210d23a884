"""Records which phones each round has seen, and reports the idle ones to the proposer.

Confirmations and late votes are in no decision. An acknowledged confirmation is on a quorum of the
listed servers, and the proposer expires only the phones that such a quorum reports.
See journal/decisions/expiry.md.
"""

import operator
from collections.abc import Iterable
from functools import reduce

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.recent_members import RecentMembers
from tallynet.protocol.environment.timing import compute_set_interval
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.gateway import IdlePhones
from tallynet.protocol.records.decision import Final
from tallynet.protocol.records.serialization import decode_value, encode_value
from tallynet.protocol.replication.finality import Finality
from tallynet.protocol.roles.gateway.proposer_reports import ProposerReporter

DECISIONS_PER_STEP = 16
# The first round that this disk has seen whole, and the next height to index. It is above every
# round, so that no truncation deletes it.
_PROGRESS_KEY = Key(Table.ACTIVITY, 2**31)


class PhoneActivity:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        history: History,
        finality: Finality,
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._disk = disk
        self._history = history
        self._finality = finality
        self._reporter = ProposerReporter(environment, detector, history, IdlePhones)
        row = disk.read_row(_PROGRESS_KEY)
        self._first_round, self._height = decode_value(row, tuple[int, int]) if row else (0, 0)
        self._rounds: dict[int, tuple[PeerSet, RecentMembers]] = {}  # the last two that changed
        self._idle = NO_PEERS
        self._idle_position = (0, 0)  # the last final round and the height of `_idle`

    @property
    def _round_count(self) -> int:
        return self._history.epoch.settings.expire_after_rounds

    def record_phones(self, round_number: int, phones: Iterable[int]) -> None:
        """The row is part of the next commit."""
        self._add_phones(round_number, PeerSet.from_indices(phones))

    def check_timeouts(self) -> None:
        """Call it only while this server signs."""
        history, last_final_round = self._history, self._finality.last_final_round
        if not self._round_count:
            return
        if not self._first_round:
            self._first_round = history.last_final_round + 1
            self._height = history.list_heights(self._first_round).start
            self._write_progress()
        if self._height < history.height:
            self._index_decisions()
            self._clock.schedule_check(self._clock.now)
            return
        if (position := (last_final_round, history.height)) != self._idle_position:
            self._idle_position, self._idle = position, self._find_idle_phones(last_final_round)
        timing = self._timing
        interval = max(timing.retry_delay_seconds, compute_set_interval(self._idle))
        self._reporter.report_phones(self._idle, interval, timing.reminder_interval_seconds)

    def _find_idle_phones(self, last_final_round: int) -> PeerSet:
        first_round = last_final_round - self._round_count + 1
        if first_round < self._first_round or last_final_round < self._history.last_final_round:
            return NO_PEERS
        settings = map(self._history.get_settings, range(first_round, last_final_round + 1))
        if any(item.expire_after_rounds < self._round_count for item in settings):
            return NO_PEERS  # rows of these rounds are deleted, or were never written
        self._disk.truncate_table(Table.ACTIVITY, first_round)
        active = (self._read_round(n)[0] for n in range(first_round, last_final_round + 2))
        return self._history.epoch.registry.phones - reduce(operator.or_, active)

    def _index_decisions(self) -> None:
        stop_height = min(self._history.height, self._height + DECISIONS_PER_STEP)
        for decision in map(self._history.get_decision, range(self._height, stop_height)):
            returned = decision.phones.registrations if decision.phones else ()
            phones = decision.joined_peers | PeerSet.from_indices(returned)
            if isinstance(decision.outcome, Final):
                phones |= decision.outcome.participants
            self._add_phones(decision.round_number, phones)
        self._height = stop_height
        self._write_progress()

    def _add_phones(self, round_number: int, phones: PeerSet) -> None:
        if not (phones and self._round_count):
            return
        if round_number not in self._rounds:
            self._rounds = dict([*self._rounds.items()][-1:])
            self._rounds[round_number] = self._read_round(round_number)
        active, recent = self._rounds[round_number]
        if added := phones - active:
            active |= added
            self._rounds[round_number] = (active, recent)
            self._idle -= added
            if not recent.store_members(added, active):
                self._disk.write_row(Key(Table.ACTIVITY, round_number), encode_value(active))

    def _read_round(self, round_number: int) -> tuple[PeerSet, RecentMembers]:
        row = self._disk.read_row(key := Key(Table.ACTIVITY, round_number))
        base = NO_PEERS if row is None else decode_value(row, PeerSet)
        recent = RecentMembers(self._disk, key)
        return base | recent.read_members(), recent

    def _write_progress(self) -> None:
        self._disk.write_row(_PROGRESS_KEY, encode_value((self._first_round, self._height)))
