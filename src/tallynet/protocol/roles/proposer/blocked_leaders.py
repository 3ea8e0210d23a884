"""What the leaders report that reach the proposer, but too few holders of their own cells.

A poll can reach all of those holders, so a layout from the poll alone would repeat the cell.
"""

from collections import defaultdict
from functools import cached_property
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.chain.holder_tunnel import MAX_DIALLING_PEER_COUNT
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.placement.placement import mix_integers
from tallynet.protocol.records.handover import MissingLinks
from tallynet.protocol.versions import VERSION_8


class _View(NamedTuple):
    cell_index: int
    unreachable: PeerSet
    blocked_voters: PeerSet


class BlockedLeaders:
    """A cell can have several leaders, whose reports replace each other. This keeps each view."""

    def __init__(self, environment: Environment, detector: FailureDetector, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._index = environment.identity.index
        self._detector = detector
        self._epoch = epoch
        self._quorum = epoch.registry.compute_decision_quorum(epoch.settings)
        self._expiries: dict[_View, float] = {}

    def add_report(self, report: CellReport) -> None:
        if not report.blocked_cells:
            return
        self._expiries = {view: self._expiries[view] for view in self._list_views()}
        for index in report.blocked_cells:
            voters = self._epoch.layout.cells[index].voters
            unreachable = report.unreachable & voters & self._servers
            view = _View(index, unreachable, report.blocked_voters & voters)
            self._expiries[view] = self._clock.now + self._timing.max_request_gap_seconds

    def find_blocked_voters(self) -> PeerSet:
        """Return those whose votes wait for a leader that may belong to a connected quorum."""
        voters, acceptors = NO_PEERS, self._epoch.registry.acceptors
        for view in self._list_views():
            if self._is_sufficient(acceptors - view.unreachable):
                voters |= view.blocked_voters
        return voters

    def needs_links(self, silent: PeerSet | None) -> bool:
        """Return whether a leader misses a server that is not `silent` in the polls.

        Each acceptor then pings each server, so the size of the fleet is limited.
        """
        epoch = self._epoch
        return (
            silent is not None
            and any(view.unreachable - silent for view in self._list_views())
            and len(epoch.registry.acceptors) <= MAX_DIALLING_PEER_COUNT
            and epoch.settings.cluster_version >= VERSION_8
        )

    def select_linked_peers(
        self, responders: PeerSet, admitted: PeerSet, links: MissingLinks
    ) -> PeerSet:
        """Return a quorum without missing `links`, or no peer if they do not yield a new one.

        This peer's own links may be partial, so a server that only others reach is a candidate too.
        A voter that waits for its admission stays, since its vote needs links to the holders.
        """
        candidates = responders
        for _, servers in links:
            candidates |= self._epoch.registry.servers - servers
        unlinked = defaultdict[int, PeerSet](PeerSet)
        for peer, servers in links:
            unlinked[peer] |= servers
            for server in servers & candidates:
                unlinked[server] |= PeerSet.from_index(peer)
        peers, voters = candidates, self.find_blocked_voters() - admitted
        while degrees := {
            p: len(unlinked[p] & peers) for p in peers - voters if unlinked[p] & peers
        }:
            ordered = self._shuffle_peers(PeerSet.from_indices(degrees))
            peers -= PeerSet.from_index(max(ordered, key=degrees.__getitem__))
        is_new = peers not in (responders, candidates, self._epoch.layout.reachable)
        return peers if is_new and self._is_sufficient(peers) else NO_PEERS

    def select_connected_peers(self, responders: PeerSet, admitted: PeerSet) -> PeerSet:
        """Return those of `responders` that get the roles of the next attempt: at least a quorum.

        From the third abort of a round, the absent servers stay absent, so that layouts converge.
        """
        epoch, connected = self._epoch, responders
        views = sorted(
            self._list_views(),
            key=lambda view: (view.blocked_voters <= admitted, len(view.unreachable)),
        )
        cell_indices = set[int]()
        for cell_index, unreachable, _ in views:
            excluded = unreachable & responders
            # Those peers may have a leader that commits, and that only this proposer misses.
            if 2 * len(excluded & self._detector.suspected) > len(excluded):
                excluded = PeerSet.from_indices([self._index])
            if cell_index not in cell_indices and self._is_sufficient(connected - excluded):
                connected -= excluded
                cell_indices.add(cell_index)
        for cell_index, unreachable, _ in reversed(views):
            if cell_index not in cell_indices:  # the quorum cannot spare those that a leader misses
                leader_side = epoch.layout.cells[cell_index].voters - unreachable
                connected = self._exclude_servers(connected, leader_side)
        if connected == responders and {view.cell_index for view in views} - cell_indices:
            return self._replace_proposer(responders)
        return self._exclude_servers(
            connected, epoch.layout.absent if epoch.attempt > 2 else NO_PEERS
        )

    def extend_to_quorum(self, peers: PeerSet, responders: PeerSet) -> PeerSet:
        """Add as few of `responders` as a quorum needs, the absent ones last."""
        absent = self._epoch.layout.absent
        for peer in sorted(self._shuffle_peers(responders - peers), key=absent.__contains__):
            if self._is_sufficient(peers):
                break
            peers |= PeerSet.from_indices([peer])
        return peers

    def _exclude_servers(self, connected: PeerSet, candidates: PeerSet) -> PeerSet:
        """Remove as many servers of `candidates` from `connected` as the quorum can spare."""
        for peer in self._shuffle_peers(candidates & self._servers):
            if self._is_sufficient(remaining := connected - PeerSet.from_indices([peer])):
                connected = remaining
        return connected

    def _replace_proposer(self, responders: PeerSet) -> PeerSet:
        """Exchange this peer for an acceptor that its poll has missed.

        `responders` are a bare quorum with partial links, so this peer is in no connected quorum.
        """
        silent = self._shuffle_peers(self._epoch.registry.acceptors - responders)
        peers = responders - PeerSet.from_indices([self._index]) | PeerSet.from_indices(silent[:1])
        return peers if self._is_sufficient(peers) else responders

    def _shuffle_peers(self, peers: PeerSet) -> list[int]:
        """The order differs between heights, so that no cycle of layouts lasts."""
        return sorted(peers, key=lambda peer: mix_integers(self._epoch.height, peer))

    @cached_property
    def _servers(self) -> PeerSet:
        return self._epoch.layout.placement.servers

    def _is_sufficient(self, peers: PeerSet) -> bool:
        return len(peers) >= self._quorum and bool(peers & self._servers)

    def _list_views(self) -> list[_View]:
        return [view for view, expiry in self._expiries.items() if self._clock.now < expiry]
