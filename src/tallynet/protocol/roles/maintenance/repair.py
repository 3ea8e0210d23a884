"""Background work that restores this peer's share of the network's data.

`DataKind` lists the parts of that share. While any of it may be missing from the fsynced disk, the
status says so, and the removal of a server waits. An outbound-only peer has no share. What is
proven lost is reported as lost, and is no longer missing.
"""

from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.chain.transfer_gate import RoundPhase
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.history import LabelsRequest
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.maintenance.repair_labels import LabelRepair
from tallynet.protocol.roles.maintenance.repair_share import DataKind, Share
from tallynet.protocol.roles.maintenance.repair_sums import SumRepair
from tallynet.protocol.roles.maintenance.repair_task_files import TaskFileShare
from tallynet.protocol.roles.maintenance.repair_vote_ids import VoteIdRepair
from tallynet.protocol.roles.maintenance.repair_votes import VoteShare
from tallynet.protocol.roles.maintenance.silent_servers import SilentServers
from tallynet.protocol.roles.maintenance.sum_checks import SumChecks
from tallynet.protocol.roles.maintenance.sum_reporter import SumReporter
from tallynet.protocol.roles.maintenance.superseded_sums import SumEraser
from tallynet.protocol.roles.maintenance.unrecorded_sums import UnrecordedSums
from tallynet.protocol.roles.maintenance.unsummed_votes import UnsummedVotes
from tallynet.protocol.services.blobs.service import BlobService
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.task_files.service import TaskFiles


class Repair:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        history: History,
        freshness: Freshness,
        labels: LabelStore,
        height_states: HeightStates,
        blobs: BlobService,
        task_files: TaskFiles,
        find_unreachable_peers: Callable[[], PeerSet],
    ) -> None:
        self._has_share = environment.identity.certificate.is_dialable
        self._history = history
        self._labels = labels
        self._blobs = blobs
        self._label_repair = LabelRepair(
            environment, disk, history, labels, self._find_lost_tallies
        )
        self._sum_repair = SumRepair(environment, disk, history, blobs)
        reporter = SumReporter(environment, detector, history)
        self.sum_checks = SumChecks(
            environment, detector, history, freshness, blobs, reporter, self._sum_repair.has_share
        )
        self.sum_eraser = SumEraser(
            environment.clock, disk, history, blobs, self.sum_checks.may_erase_inputs
        )
        self._unrecorded_sums = UnrecordedSums(environment.clock, history, blobs.store, reporter)
        self._votes = UnsummedVotes(environment, history, freshness)
        self.silent_servers = SilentServers(
            environment, detector, history, self._votes, find_unreachable_peers
        )
        self._epoch = history.epoch  # as of the last decisions
        self._handover_height = history.height  # no leaving peer stores this or a later one

        def get_handover_height() -> int:
            return self._handover_height

        shares: dict[DataKind, Share] = {
            DataKind.LABELS: self._label_repair,
            DataKind.TALLIES: self._sum_repair,
            DataKind.VOTE_IDS: VoteIdRepair(
                environment, disk, history, height_states, get_handover_height
            ),
            DataKind.TASK_FILES: TaskFileShare(detector, history, task_files),
            DataKind.VOTES: VoteShare(
                history,
                self._votes,
                self.silent_servers,
                self._label_repair,
                get_handover_height,
                lambda: self.lost_rounds[1],
            ),
        }
        self._shares = {kind: shares[kind] for kind in DataKind if self._has_share}

    @property
    def is_renewal_due(self) -> bool:
        """Whether this server asks for a checkpoint, and for a fold of the open round."""
        return self._votes.is_renewal_due

    @property
    def is_taking_over(self) -> bool:
        """Whether a leaving peer may have data that this peer, or a recorded sum, still lacks."""
        has_leaving_peers = bool(self._history.epoch.layout.leaving)
        return has_leaving_peers and any(s.needs_leaving_peers() for s in self._shares.values())

    @property
    def lost_rounds(self) -> tuple[list[int], list[int]]:
        """The rounds whose labels, and the retained ones whose tallies, no server can supply."""
        history = self._history
        rounds = self._find_lost_tallies() | self._label_repair.find_undecodable_rounds()
        retained = range(history.first_retained_round, history.last_final_round + 1)
        return self._label_repair.list_lost_rounds(), sorted(n for n in rounds if n in retained)

    def list_blocked_rounds(self, *kinds: DataKind) -> list[int]:
        """Return the rounds of which only a silent peer may still have data of those kinds."""
        shares = (share for kind, share in self._shares.items() if kind in kinds)
        return sorted({number for share in shares for number in share.list_blocked_rounds()})

    def check_renewal_gate(self) -> bool:
        """A request for a renewal polls the whole fleet, which delays a round that is closing."""
        return self._blobs.gate.check_gate(RoundPhase.CLOSING)

    def find_missing_round(self) -> int | None:
        """Return the first round of which this peer may lack its share, or that awaits a fold."""
        rounds = [share.find_reported_round() for share in self._shares.values()]
        rounds += self.sum_checks.find_refoldable_rounds() & self._find_lost_sums()
        return min(filter(None, rounds), default=None)

    def find_small_cell_round(self) -> int | None:
        """Return the first round that awaits its ordinary fold, because a cell is too small."""
        rounds = self._votes.list_small_cell_rounds() if self._has_share else []
        return min(set(rounds).difference(self.lost_rounds[1]), default=None) if rounds else None

    def handle_decisions(self) -> None:
        previous, epoch = self._epoch, self._history.epoch
        self._epoch = epoch
        self.silent_servers.handle_decisions()
        self.sum_checks.handle_decisions()
        for share in self._shares.values():
            share.handle_decisions()
        # A leaving peer is a holder if no other server is reachable. A skipped height may have had
        # such holders, or no leaving peers.
        known_leaving = previous.layout.leaving - previous.layout.repairers
        if epoch.height > previous.height + 1:
            known_leaving = NO_PEERS
        if epoch.layout.leaving - known_leaving:  # it may have found what this peer holds as lost
            self._handover_height = epoch.height
            for share in self._shares.values():
                share.restart_searches(includes_lost=True)
        if len(epoch.registry.removed) > len(previous.registry.removed):  # its silence has ended
            for share in self._shares.values():
                share.restart_searches(includes_lost=False)

    def handle_labels_request(self, sender: int, request: LabelsRequest) -> None:
        is_lost = self._label_repair.is_irrecoverable(request.round_number)
        if is_lost and not self._history.epoch.is_server(sender):  # as for this peer's client
            self._labels.fetch_labels(request.round_number)
        self._labels.handle_request(sender, request, is_lost)

    def check_timeouts(self, is_voting: bool) -> None:
        self.sum_eraser.check_timeouts()
        if not self._has_share:
            return
        for share in self._shares.values():
            share.check_timeouts()
        self._unrecorded_sums.check_timeouts()
        self.sum_checks.check_lost_sums(self._sum_repair.list_lost_rounds())
        self.silent_servers.check_timeouts(is_voting)

    def _find_lost_tallies(self) -> set[int]:
        """Return the rounds whose sum or votes every server has answered to lack."""
        lost_sums = self._find_lost_sums() - self.sum_checks.find_refoldable_rounds()
        return self._history.lost_rounds | lost_sums

    def _find_lost_sums(self) -> set[int]:
        return self._blobs.list_lost_rounds().union(self._sum_repair.list_lost_rounds())
