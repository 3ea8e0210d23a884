"""Passes each message of a cell that concerns several of this peer's roles to all of them."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.coordination.peer_services import PeerServices
from tallynet.protocol.messages.dispersal import (
    AdmitRequest,
    CellView,
    DispersalRequest,
    RoundStatus,
    StoreFragments,
    Upload,
    UploadRequest,
)
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.progress import Progress
from tallynet.protocol.roles.holder.holder import Holder
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.roles.proposer.supervisor import Supervisor
from tallynet.protocol.roles.voter.uploader import Uploader
from tallynet.protocol.roles.voter.voter import Voter
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.dispersal.vote_quota import VoteQuota


class CellRouting:
    def __init__(
        self,
        services: PeerServices,
        cell: Cell,
        quota: VoteQuota,
        voter: Voter,
        uploader: Uploader,
        disperser: Disperser,
        holder: Holder,
        cell_leader: CellLeader,
        supervisor: Supervisor,
    ) -> None:
        self._clock = services.environment.clock
        self._outbox = services.environment.outbox
        self._index = services.environment.identity.index
        self._epoch = services.history.epoch
        self._detector = services.detector
        self._cell = cell
        self._quota = quota
        self._voter = voter
        self._uploader = uploader
        self._disperser = disperser
        self._holder = holder
        self._cell_leader = cell_leader
        self._supervisor = supervisor
        self.round_status: RoundStatus | None = None
        self.absent = NO_PEERS  # according to the cell's leader

    def handle_upload(self, sender: int, upload: Upload) -> None:
        if self._quota.reserve_vote(sender, upload.vote_id):
            self._disperser.handle_upload(sender, upload)

    def handle_upload_request(self, sender: int, request: UploadRequest) -> None:
        self._uploader.handle_upload_request(sender, request)
        self._cell_leader.handle_upload_request(sender, request)

    def handle_fragments(self, sender: int, message: StoreFragments) -> None:
        fragments = list(filter(self._quota.reserve_fragment, message.fragments))
        message = StoreFragments(message.height, fragments)
        self._holder.handle_fragments(sender, message)
        self._disperser.record_fragments(sender, message.fragments)

    def handle_dispersal_request(self, sender: int, request: DispersalRequest) -> None:
        if request.voter == self._index:
            self._voter.handle_dispersal_request(sender, request)
        else:
            self._disperser.handle_request(sender, request)

    def handle_admit_request(self, sender: int, request: AdmitRequest) -> None:
        if request.quorum_time is not None and self._epoch.is_server(sender):
            self._supervisor.store_quorum_time(request.quorum_time)
        if request.vote_id is None or self._quota.reserve_vote(sender, request.vote_id):
            self._cell_leader.handle_admit_request(sender, request)

    def handle_view(self, sender: int, view: CellView) -> None:
        if view.status is not None:
            self.round_status = view.status
            self._handle_progress(sender, view.status.progress)
            self._voter.add_active_leader(sender, view.status)
        if view.absent is not None:
            self._set_absent_peers(sender, view.absent & self._cell.voters)

    def _handle_progress(self, leader: int, progress: Progress) -> None:
        """Store or correct the quorum's time: `leader` and the proposer may both have missed it."""
        if (time := progress.quorum_time) is None or not self._epoch.is_server(self._index):
            return
        supervisor = self._supervisor
        supervisor.handle_progress(progress)
        if supervisor.quorum_time != time and leader != self._index:
            request = AdmitRequest(self._epoch.height, None, quorum_time=supervisor.quorum_time)
            self._outbox.send_message(leader, request)

    def _set_absent_peers(self, leader: int, absent: PeerSet) -> None:
        self._detector.adopt_returns(self.absent - absent)
        self.absent = absent
        for peer in self._cell.list_connected_leaders(self._epoch.height, absent):
            if peer in self._detector.suspected - absent:  # it has returned
                self._detector.send_ping(peer)
        self._cell_leader.handle_view(leader, absent)
        self._detector.adopt_suspicions(absent)
        self._voter.set_absent_peers(absent)
        self._disperser.set_absent_peers(absent)
        if self._index in self._cell.rule.members:
            self._holder.set_absent_peers(absent)
        self._clock.schedule_check(self._clock.now)
