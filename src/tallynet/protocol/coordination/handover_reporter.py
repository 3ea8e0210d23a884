"""Builds what this peer reports about its stored data in each answer to a poll."""

from tallynet.consensus.messages import Prepare
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.duplicate_indices import read_duplicate_indices
from tallynet.protocol.coordination.link_survey import LinkSurvey
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.records.handover import HandoverEvidence, RoundRanges, merge_ranges
from tallynet.protocol.roles.maintenance.repair_share import DataKind


class HandoverReporter:
    def __init__(self, services: PeerServices) -> None:
        self._index = services.environment.identity.index
        self._epoch = services.history.epoch
        self._disk = services.disk
        self._survey = LinkSurvey(services)
        self._freshness = services.freshness
        self._finality = services.finality
        self._labels = services.labels
        self._heartbeats = services.heartbeats
        self._repair = services.repair
        self._inventory = services.inventory
        self._versions = services.versions
        self._task_readiness = services.task_readiness
        self._get_history_source = services.get_history_source
        self._load_layout = services.history.load_released_layout

    def build_evidence(self, prepare: Prepare) -> HandoverEvidence:
        parents = [] if self._epoch.is_server(self._index) else self._heartbeats.list_parents()
        return self._build_share_evidence() | HandoverEvidence(
            window=self._inventory.build_window(prepare.inventory_start),
            has_confirmations=self._finality.has_majority,
            has_present_parent=any(peer not in self._epoch.layout.absent for peer in parents),
            task=self._task_readiness.build_evidence(),
            history_source=self._get_history_source(),
            degraded=PeerSet.from_indices([self._index] if self._repair.is_renewal_due else []),
            versions=self._versions.build_evidence(),
            missing_links=self._survey.find_missing_links() if prepare.checks_links else (),
        )

    def _build_share_evidence(self) -> HandoverEvidence:
        own = PeerSet.from_indices([self._index])
        lacking_labels = NO_PEERS if self._labels.find_missing_round() is None else own
        is_fetching_labels = lacking_labels and self._repair.find_missing_round() is not None
        duplicates = read_duplicate_indices(self._disk) & self._epoch.registry.indices
        if not self._epoch.layout.leaving:  # only the removal of a phone can depend on this peer
            taking_over = own if is_fetching_labels else NO_PEERS
            return HandoverEvidence(lacking_labels, taking_over, duplicate_indices=duplicates)
        return HandoverEvidence(
            lacking_labels,
            own if self._repair.is_taking_over else NO_PEERS,
            self._merge_blocked_rounds(DataKind.LABELS),
            self._merge_blocked_rounds(DataKind.TALLIES, DataKind.VOTE_IDS, DataKind.VOTES),
            duplicates,
            lacking_logs=own if self._has_lost_released_log() else NO_PEERS,
            blocked_task_files=self._merge_blocked_rounds(DataKind.TASK_FILES),
        )

    def _merge_blocked_rounds(self, *kinds: DataKind) -> RoundRanges:
        return merge_ranges((n, n) for n in self._repair.list_blocked_rounds(*kinds))

    def _has_lost_released_log(self) -> bool:
        return any(
            self._freshness.get_acceptor_status(height) is AcceptorStatus.WIPED
            and self._load_layout(height).is_holder(self._index)
            for height in self._epoch.ledger.released
        )
