"""Whether the other servers have stored the shares that the chain assigns to them.

A server that lacks its share reports that only while it runs. So the other servers of the same old
cell report the round too, until it has confirmed its share. The servers pass confirmations on, so
that one that restarts needs none from a server that has stopped since. No decision shows that
a server has a new disk or has missed votes, so the others store that fact. Only the status depends
on this.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import reduce
from itertools import chain, islice
from operator import or_
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.custody import get_repair_view
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.monitoring import ShareReply, ShareRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.placement import count_required_fragments
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.records.serialization import decode_value, encode_value

# Of each old cell: those with the lowest indices learn of every new disk, so they can count them.
MAX_INFORMED_SERVER_COUNT = 16
# A server asks this many others of a cell at once. After an outage, each would otherwise poll all.
REQUEST_WINDOW_SIZE = 12
_KEY = Key(Table.CONFIRMATIONS, 1)  # of the servers that are known to lack fragments
_RoundRanges = dict[int, tuple[int, int]]


class _Assignment(NamedTuple):
    """The servers that must store the fragments of one cell of a final round."""

    peers: PeerSet
    repairers: PeerSet  # those of `peers` that have not received their fragments during the round
    abort_count: int  # of the chain before that batch, checkpoints included

    @property
    def tolerated_count(self) -> int:
        """A twelfth of `peers` may lack their fragments, as at a vote's admission."""
        return len(self.peers) - count_required_fragments(len(self.peers))


class ShareConfirmations:
    def __init__(
        self, environment: Environment, detector: FailureDetector, disk: Disk, history: History
    ) -> None:
        self._index = environment.identity.index
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._detector = detector
        self._disk = disk
        self._history = history
        self._retries = detector.create_retries()
        self._assignments: dict[int, list[_Assignment]] = {}  # by round
        self._view = get_repair_view(history)
        self._abort_count = _count_aborts(history.epoch)
        self._first_height = history.height  # an earlier reply is about another share or disk
        self._confirmed_rounds: dict[int, int] = {}  # by server: `ShareReply.last_stored_round`
        self._responders = NO_PEERS
        # By server: the first and the last round that it is known to lack, and must confirm itself.
        row = disk.read_row(_KEY)
        self._lacking_rounds = {} if row is None else decode_value(row, _RoundRanges)
        self._awaited: dict[int, PeerSet] | None = None  # by round; None if it must be recomputed

    def find_missing_round(self) -> int | None:
        return min(self._get_awaited_peers(), default=None)

    def set_assignments(self, epoch: Epoch, stored: Mapping[Cell, Mapping[int, int]]) -> None:
        """`stored` has the peer for each fragment index, for cells of the final `epoch`."""
        reachable = self._history.get_decision(epoch.height).reachable
        count, assignments = _count_aborts(epoch), self._assignments.get(epoch.round_number, [])
        assignments = [item for item in assignments if item.abort_count != count]  # other batches
        self._assignments[epoch.round_number] = assignments
        for cell, peers in stored.items():
            if self._index in cell.rule.members or self._index in peers.values():
                received = {item for item in enumerate(cell.holders) if item[1] in reachable}
                repairers = PeerSet.from_indices(peer for _, peer in peers.items() - received)
                all_peers = PeerSet.from_indices(peers.values())
                assignments.append(_Assignment(all_peers, repairers, count))
        self._awaited = None

    def handle_decisions(self) -> None:
        history, view = self._history, get_repair_view(self._history)
        first_round, abort_count = history.first_retained_round, _count_aborts(history.epoch)
        self._assignments = {
            number: items
            for number, items in self._assignments.items()
            if number >= first_round and history.find_final_sum(number) is None
        }
        if (view, abort_count) != (self._view, self._abort_count):
            self._view, self._abort_count, self._first_height = view, abort_count, history.height
            self._confirmed_rounds, self._responders = {}, NO_PEERS
        self._retries = self._detector.create_retries()
        self._awaited = None

    def add_lacking_servers(self, servers: Iterable[int], first_round: int) -> None:
        """Await `servers` for the final rounds from `first_round` on."""
        ranges = dict(self._lacking_rounds)
        for server in servers:
            if server != self._index:
                previous_round, _ = ranges.get(server, (first_round, 0))
                ranges[server] = (min(previous_round, first_round), self._history.last_final_round)
        self._store_lacking_rounds(ranges)

    def build_reply(self, last_stored_round: int, is_wiped: bool) -> ShareReply:
        height = self._history.height
        return ShareReply(height, last_stored_round, is_wiped, dict(self._confirmed_rounds))

    def handle_reply(self, sender: int, reply: ShareReply) -> None:
        if reply.is_wiped and reply.last_stored_round < self._history.last_final_round:
            self.add_lacking_servers([sender], first_round=1)
        if self._first_height <= reply.height <= self._history.height:
            for peer in (self._find_assigned_peers() & self._view.available) - self._responders:
                if (number := reply.confirmed_rounds.get(peer)) is not None:
                    self._confirmed_rounds[peer] = max(number, self._confirmed_rounds.get(peer, 0))
            self._confirmed_rounds[sender] = reply.last_stored_round
            self._responders |= PeerSet.from_indices([sender])
            ranges = dict(self._lacking_rounds)
            if reply.last_stored_round >= ranges.pop(sender, (0, 0))[1]:
                self._store_lacking_rounds(ranges)
            self._awaited = None
            self._clock.schedule_tick()

    def announce_share(self, build_reply: Callable[[], ShareReply]) -> None:
        """Call it on every check until this peer has repaired its new disk."""
        assignments = (item for items in self._assignments.values() for item in items)
        available = self._view.available
        groups = (
            islice(chain(peers & available, peers - available), MAX_INFORMED_SERVER_COUNT)
            for peers in dict.fromkeys(item.peers for item in assignments)
        )
        for peer in dict.fromkeys(chain.from_iterable(groups)):
            if peer != self._index and self._retries.should_transmit((ShareReply, peer), peer):
                self._outbox.send_message(peer, build_reply())

    def check_timeouts(self) -> None:
        lacking = PeerSet.from_indices(self._lacking_rounds) & self._view.available
        recipients = self._select_recipients(lacking, REQUEST_WINDOW_SIZE)
        for number, peers in self._get_awaited_peers().items():
            recipients |= peers
            for assignment in self._assignments[number]:
                if not assignment.tolerated_count:
                    recipients |= assignment.peers - self._responders
        for peer in recipients:
            self._clock.schedule_tick()
            if peer != self._index and self._retries.should_transmit(peer, peer):
                self._outbox.send_message(peer, ShareRequest(self._history.height))

    def _select_recipients(self, peers: PeerSet, count: int) -> PeerSet:
        """Each server starts after its own index, and learns of other `peers` from the replies."""
        earlier = peers & PeerSet.from_range(0, self._index)
        return PeerSet.from_indices(islice(chain(peers - earlier, earlier), count))

    def _find_assigned_peers(self) -> PeerSet:
        """Only their confirmations are passed on, so that no reply grows with the fleet."""
        groups = (item.peers for items in self._assignments.values() for item in items)
        return reduce(or_, groups, NO_PEERS)

    def _store_lacking_rounds(self, rounds: _RoundRanges) -> None:
        if rounds != self._lacking_rounds:
            self._lacking_rounds, self._awaited = rounds, None
            self._disk.write_row(_KEY, encode_value(rounds))
            self._disk.request_sync()

    def _get_awaited_peers(self) -> dict[int, PeerSet]:
        if self._awaited is None:
            self._awaited = {}
            for number, assignments in self._assignments.items():
                for assignment in assignments:
                    if peers := self._find_unconfirmed_peers(number, assignment):
                        self._awaited[number] = self._awaited.get(number, NO_PEERS) | peers
        return self._awaited

    def _find_unconfirmed_peers(self, round_number: int, assignment: _Assignment) -> PeerSet:
        """Return the empty set unless they exceed `assignment.tolerated_count`.

        Of many, return only so many that the round stays missing until one of them confirms.
        """
        peers, tolerated_count = assignment.peers, assignment.tolerated_count
        candidates = assignment.repairers
        if not tolerated_count and assignment.abort_count < self._abort_count:
            candidates = peers  # the checkpoint for a replaced disk may not name it
        unconfirmed = PeerSet.from_indices(
            peer
            for peer in candidates & self._view.available
            if peer != self._index and self._confirmed_rounds.get(peer, 0) < round_number
        )
        # The assignment counts an unavailable holder's own fragment for as long as it is present.
        ranges = self._lacking_rounds.items()
        lacking = (peer for peer, (first, last) in ranges if first <= round_number <= last)
        unconfirmed |= peers & PeerSet.from_indices(lacking)
        if len(unconfirmed) <= tolerated_count:
            return NO_PEERS
        return self._select_recipients(unconfirmed, max(REQUEST_WINDOW_SIZE, tolerated_count + 1))


def _count_aborts(epoch: Epoch) -> int:
    """Count checkpoints too. Any other decision is the bootstrap or the end of a round."""
    return epoch.height - BOOTSTRAP_HEIGHT - epoch.round_number
