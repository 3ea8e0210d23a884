"""Background work that restores this peer's share of the network's data.

That share is the labels of all final rounds, and the blobs of recorded sums and the vote ids that
the chain assigns to it. Votes are not repaired, but folded; see unsummed_votes.py. While any of it
may be missing from the fsynced disk, the status says so, and the removal of a server waits. An
outbound-only peer has no share. What is proven lost is reported as lost, and is no longer missing.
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
from tallynet.protocol.roles.maintenance.repair_sums import SumRepair
from tallynet.protocol.roles.maintenance.repair_vote_ids import VoteIdRepair
from tallynet.protocol.roles.maintenance.silent_servers import SilentServers
from tallynet.protocol.roles.maintenance.unsummed_votes import UnsummedVotes
from tallynet.protocol.services.blobs.service import BlobService
from tallynet.protocol.services.tallying.height_states import HeightStates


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
        find_unreachable_peers: Callable[[], PeerSet],
    ) -> None:
        self._has_share = environment.identity.certificate.is_dialable
        self._history = history
        self._labels = labels
        self._blobs = blobs
        self._label_repair = LabelRepair(environment, disk, history, labels)
        self._sum_repair = SumRepair(environment, disk, history, blobs)
        self._vote_id_repair = VoteIdRepair(environment, disk, history, height_states)
        self._backfills = (self._label_repair, self._sum_repair, self._vote_id_repair)
        self._votes = UnsummedVotes(environment, history, freshness)
        self.silent_servers = SilentServers(
            environment, detector, history, self._votes, find_unreachable_peers
        )
        self._epoch = history.epoch  # as of the last decisions
        self._handover_height = history.height  # no leaving peer stores this or a later one

    @property
    def is_renewal_due(self) -> bool:
        """Whether this server asks for a checkpoint, and for a fold of the open round."""
        return self._votes.is_renewal_due

    @property
    def is_taking_over(self) -> bool:
        """Whether a leaving peer may have data that this peer, or a recorded sum, still lacks."""
        if not (self._has_share and self._history.epoch.layout.leaving):
            return False
        if (number := self._vote_id_repair.find_missing_round()) is not None and (
            self._history.list_heights(number).start < self._handover_height
        ):
            return True
        backfills = (self._label_repair, self._sum_repair)
        return bool(self._list_handover_rounds()) or any(b.find_missing_round() for b in backfills)

    @property
    def blocked_rounds(self) -> tuple[list[int], list[int]]:
        """The rounds whose labels, and whose tallies, only a silent peer may still have."""
        label_rounds = self._label_repair.list_blocked_rounds()
        rounds = self._vote_id_repair.list_blocked_rounds() + self._sum_repair.list_blocked_rounds()
        silent = self.silent_servers.peers | self._history.epoch.layout.absent
        rounds += [
            number
            for number in (self._list_handover_rounds() if self._has_share else ())
            if number - 1 in label_rounds or self._votes.is_blocked(number, silent)
        ]
        return label_rounds, sorted(set(rounds))

    @property
    def lost_rounds(self) -> tuple[list[int], list[int]]:
        """The rounds whose labels, and the retained ones whose tallies, no server can supply."""
        history, label_rounds = self._history, self._list_lost_labels()
        rounds = history.lost_rounds | self._find_undecodable_rounds()
        rounds.update(self._sum_repair.list_lost_rounds(), self._blobs.list_lost_rounds())
        retained = range(history.first_retained_round, history.last_final_round + 1)
        return label_rounds, sorted(number for number in rounds if number in retained)

    def check_renewal_gate(self) -> bool:
        """A request for a renewal polls the whole fleet, which delays a round that is closing."""
        return self._blobs.gate.check_gate(RoundPhase.CLOSING)

    def find_missing_round(self) -> int | None:
        """Return the first round of which this peer may lack its share, or that awaits a fold."""
        if not self._has_share:
            return None
        rounds = [backfill.find_reported_round() for backfill in self._backfills]
        rounds += set(self._votes.list_missing_rounds()) - self._find_undecodable_rounds()
        return min(filter(None, rounds), default=None)

    def handle_decisions(self) -> None:
        previous, epoch = self._epoch, self._history.epoch
        self._epoch = epoch
        self.silent_servers.handle_decisions()
        self._vote_id_repair.handle_decisions()
        self._sum_repair.handle_decisions()
        # A leaving peer is a holder if no other server is reachable. A skipped height may have had
        # such holders, or no leaving peers.
        known_leaving = previous.layout.leaving - previous.layout.repairers
        if epoch.height > previous.height + 1:
            known_leaving = NO_PEERS
        if epoch.layout.leaving - known_leaving:  # it may have found what this peer holds as lost
            self._handover_height = epoch.height
            for backfill in self._backfills:
                backfill.restart_searches(includes_lost=True)
        if len(epoch.registry.removed) > len(previous.registry.removed):  # its silence has ended
            for backfill in self._backfills:
                backfill.restart_searches(includes_lost=False)

    def handle_labels_request(self, sender: int, request: LabelsRequest) -> None:
        is_lost = self._label_repair.is_lost(request.round_number)
        if is_lost and not self._history.epoch.is_server(sender):  # as for this peer's client
            self._labels.fetch_labels(request.round_number)
        self._labels.handle_request(sender, request, is_lost)

    def check_timeouts(self, is_voting: bool) -> None:
        if not self._has_share:
            return
        for backfill in self._backfills:
            backfill.check_timeouts()
        self._votes.check_timeouts()
        self.silent_servers.check_timeouts(is_voting)

    def _list_lost_labels(self) -> list[int]:
        if self._has_share:
            return self._label_repair.list_lost_rounds()
        return self._labels.list_reported_losses()

    def _find_undecodable_rounds(self) -> set[int]:
        """Return the final rounds without a sum whose votes are coded against lost labels."""
        history = self._history
        return {
            number
            for number in (lost_round + 1 for lost_round in self._list_lost_labels())
            if number <= history.last_final_round
            and not history.find_reset_height(number, history.height)
            and not history.find_final_sum(number)
        }

    def _list_handover_rounds(self) -> set[int]:
        """Return the rounds with unsummed votes that a leaving peer may hold."""
        rounds = self._votes.list_rounds_before(self._handover_height)
        return set(rounds) - self._find_undecodable_rounds()
