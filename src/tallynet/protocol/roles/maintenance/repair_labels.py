"""Each server stores the labels of every final round."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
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
        self, environment: Environment, disk: Disk, history: History, labels: LabelStore
    ) -> None:
        super().__init__(environment)
        self._disk = disk
        self._history = history
        self._labels = labels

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
