"""Each server stores the labels of every final round."""

from collections.abc import Callable

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import KEYFRAME_INTERVAL, LabelStore
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Table
from tallynet.protocol.records.decision import decode_proposal
from tallynet.protocol.replication.acceptors import FLEET_LOG, read_acceptor_state
from tallynet.protocol.roles.maintenance.repair_backfill import Backfill
from tallynet.protocol.roles.maintenance.repair_budget import TRANSFER_BYTES


class LabelRepair(Backfill):
    is_loss_retried = True  # a phone may return with the last copy

    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        history: History,
        labels: LabelStore,
        find_lost_tallies: Callable[[], set[int]],
    ) -> None:
        super().__init__(environment)
        self._disk = disk
        self._history = history
        self._labels = labels
        self._certificate = environment.identity.certificate
        self._find_lost_tallies = find_lost_tallies

    def list_lost_rounds(self) -> list[int]:
        """Omit the labels that no peer has, but that may yet be elected from a tally."""
        if not self._certificate.is_dialable:
            return self._labels.list_reported_losses()
        return self._classify_absent_rounds()[0]

    def is_irrecoverable(self, number: int) -> bool:
        return self.is_lost(number) and number in self.list_lost_rounds()

    def find_missing_round(self) -> int | None:
        rounds = (super().find_missing_round(), *self._classify_absent_rounds()[1])
        return min(filter(None, rounds), default=None)

    def find_undecodable_rounds(self) -> set[int]:
        """Return the final rounds without a sum whose votes are coded against lost labels."""
        return set(filter(self._needs_previous_labels, (n + 1 for n in self.list_lost_rounds())))

    def _classify_absent_rounds(self) -> tuple[list[int], list[int]]:
        """Return the rounds whose labels no peer has: the lost ones, and those that may return."""
        if not (absent_rounds := super().list_lost_rounds()):
            return [], []
        history, lost_tallies = self._history, self._find_lost_tallies()
        if self._certificate.index not in get_current_keepers(history).shares:
            lost_tallies.update(self._labels.list_reported_losses())  # it examines no sum
        lost: list[int] = []
        pending: list[int] = []
        for number in absent_rounds:
            is_undecodable = lost[-1:] == [number - 1] and self._needs_previous_labels(number)
            is_electable = number >= history.first_retained_round and not (
                number in lost_tallies or is_undecodable
            )
            may_be_delta = number % KEYFRAME_INTERVAL and history.get_reference_round(number)
            has_pending_base = may_be_delta and pending[-1:] == [number - 1]
            (pending if is_electable or has_pending_base else lost).append(number)
        return lost, pending

    def _needs_previous_labels(self, number: int) -> bool:
        """Return whether the tally of a final round must be counted from votes that need them."""
        history = self._history
        return (
            number <= history.last_final_round
            and bool(history.get_reference_round(number))
            and not history.find_reset_height(number, history.height)
            and not history.find_final_sum(number)
        )

    def _get_stop_round(self) -> int:
        return self._history.last_final_round + 1

    def _has_round(self, number: int) -> bool:
        return self._labels.has_labels(number)

    def _fetch_round(self, number: int) -> None:
        self._labels.fetch_labels(number, TRANSFER_BYTES)

    def _get_silent_sources(self, number: int) -> PeerSet | None:
        return self._labels.get_silent_sources(number)

    def _discard_search(self, number: int) -> None:
        self._labels.discard_search(number)

    def _get_required_sources(self) -> PeerSet:
        """The sources are the servers, and the other peers while they are connected."""
        return self._history.epoch.registry.indices

    def _list_unsynced_rounds(self) -> list[int]:
        rounds = self._disk.list_unsynced_numbers(Table.LABELS)
        return [number for number in rounds if not self._has_synced_proposal(number)]

    def _find_unsearched_round(self) -> int | None:
        first_round = self._labels.find_missing_round() or self._get_stop_round()
        corrupt_rounds = [n for n in self._labels.corrupt_rounds if not self._has_failed(n)]
        self._cursor = max(first_round, min([self._cursor, *corrupt_rounds]))
        return super()._find_unsearched_round()

    def _has_synced_proposal(self, number: int) -> bool:
        """The row of the last labels waits for the next fsync, but an acceptor has them twice."""
        if number != self._history.last_final_round:
            return False
        decision, _ = self._history.get_final(number)
        entries = read_acceptor_state(self._disk, decision.height, FLEET_LOG).log.entries
        return self._disk.is_synced(Table.ACCEPTOR, decision.height) and any(
            decode_proposal(entry).decision.encoded == decision.encoded for entry in entries
        )
