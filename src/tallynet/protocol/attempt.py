"""The roles of a registered peer in one attempt. All of them end with the attempt's decision."""

from collections.abc import Callable
from typing import Any

from tallynet.protocol import messages
from tallynet.protocol.admission.cell_leader import CellLeader
from tallynet.protocol.admission.holder import Holder
from tallynet.protocol.chain.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.closing.router import Router
from tallynet.protocol.context import Context, Retries
from tallynet.protocol.deciding.proposer import Proposer
from tallynet.protocol.deciding.relay import Relay
from tallynet.protocol.recovery.carry import Carrier
from tallynet.protocol.recovery.freshness import Freshness
from tallynet.protocol.replication.acceptors import CELL_LOG, DurableAcceptor, FleetAcceptor
from tallynet.protocol.submission.disperser import Disperser
from tallynet.protocol.submission.upload_bases import UploadBases
from tallynet.protocol.submission.uploader import Uploader
from tallynet.protocol.submission.voter import Voter
from tallynet.protocol.tallying.talliers import Talliers
from tallynet.protocol.topology.layout import Cell


class Attempt:
    def __init__(
        self,
        context: Context,
        cell: Cell,
        freshness: Freshness,
        labels: LabelStore,
        talliers: Talliers,
        bases: UploadBases,
    ) -> None:
        store, tallier = talliers.get_store(context.height), talliers.get_tallier(context.height)
        assert tallier is not None  # a peer enters a height only with the last final labels
        self.epoch = epoch = store.epoch
        self.cell = cell
        self.store = store
        self.progress_report: messages.ProgressReport | None = None
        self._context = context
        self._freshness = freshness
        self._retries = Retries(context)
        self._warm_up_time: float | None = context.now + context.timing.warm_up_delay_seconds

        cell_acceptor = DurableAcceptor(context, epoch, freshness, CELL_LOG)
        self.fleet_acceptor = FleetAcceptor(context, epoch, freshness, labels)
        self.relay = Relay(context, epoch, self.fleet_acceptor, labels)
        bases.remove_old_bases(epoch.height)
        self._disperser = Disperser(context, epoch, cell, tallier.codec, bases)
        self._uploader = Uploader(context, epoch.height, cell, self._disperser, bases)
        self.voter = Voter(context, epoch, cell, tallier.codec, self._uploader)
        self.holder = Holder(context, cell, store, cell_acceptor, tallier.runner.prepare_counting)
        self._carrier = Carrier(context, epoch, cell, talliers, self._disperser)
        self._router = router = Router(context, epoch)
        self.cell_leader = CellLeader(context, cell, store, cell_acceptor, router)
        self._proposer = Proposer(context, tallier, self.fleet_acceptor, self.relay, router)
        self.handlers: dict[type, Callable[[int, Any], None]] = {
            messages.FreshnessRequest: self.cell_leader.handle_freshness_request,
            messages.AdmitRequest: self.cell_leader.handle_admit_request,
            messages.Admission: self.voter.handle_admission,
            messages.Upload: self._disperser.handle_upload,
            messages.UploadRequest: self._handle_upload_request,
            messages.DeltaUpload: self._disperser.handle_delta_upload,
            messages.StoreFragments: self.holder.handle_fragments,
            messages.Receipts: self.cell_leader.handle_receipts,
            messages.DispersalRequest: self._handle_dispersal_request,
            messages.CarryRequest: self._carrier.handle_request,
            messages.CarryReply: self.cell_leader.handle_carry_reply,
            messages.CellRequest: self.holder.handle_request,
            messages.CellAppend: self.holder.handle_append,
            messages.CellAdopt: self.holder.handle_adoption,
            messages.CellReply: self.cell_leader.handle_log_reply,
            messages.CellClosed: self.holder.handle_closed,
            messages.CellReport: self._route_message,
            messages.CellUnreachable: self._proposer.supervisor.handle_unreachable_cell,
            messages.Directive: self._route_message,
            messages.ProposerBlocked: self.cell_leader.handle_blocked_proposer,
            messages.ProgressReport: self._handle_progress_report,
            messages.VoteLost: self._proposer.supervisor.handle_lost_vote,
            messages.ClosedSetLost: self._proposer.supervisor.handle_lost_closed_set,
            messages.ChangeRequest: context.verifier.guard_handler(
                self._proposer.handle_change_request
            ),
            messages.RelayRequest: self.relay.handle_request,
            messages.RelayChunk: self.relay.handle_chunk,
            messages.RelayReply: self.relay.handle_reply,
        }

    @property
    def is_ready(self) -> bool:
        return self._freshness.is_caught_up and self.epoch.height > BOOTSTRAP_HEIGHT

    @property
    def is_link_busy(self) -> bool:
        """Whether this peer may be sending votes, partial tallies or labels."""
        is_tallying = self.store.get_closed_set(self.cell.index) is not None
        return is_tallying or self.voter.is_waiting or not self._disperser.has_been_idle(0)

    def check_timeouts(self) -> None:
        if self.is_ready:
            self.voter.check_timeouts()
        else:
            self._send_freshness_request()
        self._disperser.check_timeouts()
        self.holder.check_timeouts()
        self._carrier.check_timeouts()
        self.cell_leader.check_timeouts()
        self._router.check_timeouts()
        self._proposer.check_timeouts()
        self.relay.check_timeouts()
        if self._warm_up_time is not None and self._context.wait_until(self._warm_up_time):
            self._warm_up_time = None
            self._context.disk.request_sync()
            if self.epoch.height > BOOTSTRAP_HEIGHT:
                self._warm_up()

    def _send_freshness_request(self) -> None:
        context, height = self._context, self.epoch.height
        context.schedule_tick()
        leader = context.detector.select_peer(self.cell.iterate_leaders(height))
        if leader is not None and self._retries.claim_send(None, leader):
            context.send_message(leader, messages.FreshnessRequest(height, context.nonce))

    def _warm_up(self) -> None:
        """Take handshakes, phase 1 and the codec's tables off the next round's critical path."""
        index, epoch = self._context.index, self.epoch
        self.voter.warm_up()
        self.cell_leader.warm_up()
        self._proposer.warm_up()
        leader = next(self.cell.iterate_leaders(epoch.height))
        if index not in epoch.layout.reachable:  # otherwise the cell does not wait for its vote
            self._context.detector.send_ping(leader)
        peers = [leader, self._disperser.delegates.get(index, index)]
        if leader == index:
            peers.append(next(self._router.iterate_candidates(1, self.cell.index)))
        if peers[1] == index:  # it disperses; of two peers that do, the lower index connects
            peers += [
                holder
                for holder in self.cell.holders
                if holder > index
                or holder in self._disperser.delegates
                or index not in self.cell.rule.members
            ]
        peers += epoch.graph.list_consuming_peers(index, epoch.height)
        self._context.connections += [peer for peer in dict.fromkeys(peers) if peer != index]

    def _handle_dispersal_request(self, sender: int, request: messages.DispersalRequest) -> None:
        if request.voter == self._context.index:
            self.voter.handle_dispersal_request(sender, request)
        else:
            self._disperser.handle_request(sender, request)

    def _handle_upload_request(self, sender: int, request: messages.UploadRequest) -> None:
        """The sender was asked to disperse a vote that it does not have."""
        self._uploader.handle_upload_request(sender, request)
        self.cell_leader.handle_upload_request(sender, request)

    def _route_message(
        self, sender: int, message: messages.CellReport | messages.Directive
    ) -> None:
        if not self._router.is_complete(route := (sender, *message.route)):
            self._router.forward_message(route, message)
        elif isinstance(message, messages.CellReport):
            self._proposer.handle_report(route, message)
        else:
            self.cell_leader.handle_directive(route, message)

    def _handle_progress_report(self, sender: int, report: messages.ProgressReport) -> None:
        self.progress_report = report
