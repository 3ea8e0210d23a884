"""Who does what in an attempt: a pure function of the placement and the reachable set.

A peer that has become unreachable since the last rebalance swaps positions with a reachable one.
All other peers keep their cells, tasks and relay nodes, and so their connections.

Every role has an ordered sequence of candidates, and belongs to the first one that is reachable.
The layout uses link hints and old reachability, so it can be wrong; that costs time only.
"""

import bisect
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache

import numpy as np

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import QuorumRule, count_decision_quorum
from tallynet.protocol.genesis import Settings
from tallynet.protocol.placement.leader_load import find_slow_leaders
from tallynet.protocol.placement.placement import (
    LARGE_FLEET_PHONE_COUNT,
    PROPOSER_COUNT,
    Indices,
    Mask,
    Placement,
    count_required_fragments,
    mix_integers,
)
from tallynet.protocol.placement.relay_rates import plan_relay_tree
from tallynet.protocol.placement.relay_tree import (
    ROOT_NODE,
    RelayTree,
)
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.versions import VERSION_8

HEIGHTS_PER_ROTATION = 16  # leaders change this rarely so that their connections stay warm
# High-bandwidth peers that are tried for a lost relay before arbitrary, slower holders.
# With 4, a loss of 30% of 1,000 peers puts some relay on a slow link in one case of three.
RELAY_SUBSTITUTE_COUNT = 8
# A peer pings each candidate that it skips, so without a limit an offline one would ping the fleet.
FALLBACK_CANDIDATE_COUNT = 64
SOURCE_ROTATION_SECONDS = 120
# If all of them fall silent at once, the cell's idle outbound-only voters notice nothing, and the
# next leader waits for them until the straggler timeout.
CONNECTED_LEADER_COUNT = 3
# With 4, a loss of 30% of 1,000 peers leaves some slice to a slower holder in two cases of three.
FAST_STANDBY_COUNT = 8
# With more, an order of all servers spreads the 128 running sums unevenly over the workers.
MAX_STABLE_SERVER_COUNT = 128


def get_proposer_offset(placement: Placement, height: int) -> int:
    offsets = placement.proposer_offsets
    return offsets[height // HEIGHTS_PER_ROTATION % len(offsets)]


def rotate_items(items: Sequence[int], offset: int) -> Iterator[int]:
    return (items[(offset + step) % len(items)] for step in range(len(items)))


def demote_first(candidates: Iterator[int], demoted: PeerSet) -> Iterator[int]:
    """Exchange the first two candidates if only the first is `demoted`."""
    if not demoted:
        return candidates
    head = list(dict.fromkeys(itertools.islice(candidates, 3)))
    if len(head) > 1 and head[0] in demoted and head[1] not in demoted:
        head[:2] = head[1::-1]
    return itertools.chain(head, candidates)


@dataclass(frozen=True, eq=False)
class Cell:
    index: int
    holders: tuple[int, ...]  # high-bandwidth ones first; holder i stores fragment i of each vote
    other_voters: tuple[int, ...]  # without the phones, which have no role and no delegate
    slice_count: int  # the holders below this index store data slices, and the others parity
    high_bandwidth_count: int  # the holders below this index are preferred for extra work
    leader_count: int  # this many of the last high-bandwidth holders are reserved as leaders
    voters: PeerSet  # holders and phones included
    rule: QuorumRule
    slow_holders: frozenset[int]  # at high-bandwidth indices, for lack of faster peers
    other_servers: tuple[int, ...]  # those of `other_voters` that accept connections
    demoted: PeerSet = NO_PEERS  # see `Decision.demoted`
    has_slow_parity: bool = False  # see `Placement.has_slow_parity`
    slow_leaders: frozenset[int] = frozenset()  # see `find_slow_leaders`
    # The last result of `iterate_leaders`, by rotation. Several roles read it in every check.
    _leaders: dict[int, tuple[int, ...]] = field(default_factory=dict, init=False, repr=False)

    @property
    def has_phones(self) -> bool:
        return len(self.voters) > len(self.holders) + len(self.other_voters)

    @property
    def required_fragment_count(self) -> int:
        """The number of distinct durable fragments at which a vote is admitted: 88 of 96."""
        return count_required_fragments(len(self.holders))

    def check_fragment_index(self, fragment_index: int) -> None:
        """Raise `RemoteProtocolError` unless the votes of this cell have such a fragment."""
        if fragment_index >= len(self.holders):
            raise RemoteProtocolError(
                f"fragment_index is {fragment_index}; expected 0 to {len(self.holders) - 1}"
            )

    def iterate_holders(self, offset: int) -> Iterator[int]:
        """Yield every holder, alternating at first between high-bandwidth ones and the others."""
        return self._alternate_holders(
            rotate_items(self.holders[: self.high_bandwidth_count], offset), offset
        )

    def iterate_leaders(self, height: int) -> Iterator[int]:
        if (leaders := self._leaders.get(rotation := height // HEIGHTS_PER_ROTATION)) is None:
            planned = self._iterate_planned_leaders(height)
            is_exchangeable = len(self.holders) > 1
            leaders = tuple(demote_first(planned, self.demoted) if is_exchangeable else planned)
            self._leaders.clear()
            self._leaders[rotation] = leaders
        return iter(leaders)

    def _iterate_planned_leaders(self, height: int) -> Iterator[int]:
        """Yield every peer: two high-bandwidth holders, then further ones and the others in turn.

        The others do not rotate, since the last of them can be low-bandwidth. Outbound-only
        voters follow every server, because each of them leads only itself.
        """
        offset = -1 - height // HEIGHTS_PER_ROTATION
        start = self.high_bandwidth_count - self.leader_count
        reserved = rotate_items(self.holders[start : self.high_bandwidth_count], offset)
        fast = [peer for peer in self.holders[:start] if peer not in self.slow_leaders]
        candidates = itertools.chain(
            sorted(reserved, key=self.slow_holders.__contains__),
            rotate_items(fast, offset),
            filter(self.slow_leaders.__contains__, self.holders[:start]),
        )
        high_bandwidth = iter(sorted(candidates, key=self.slow_leaders.__contains__))
        yield from itertools.islice(high_bandwidth, 1)
        yield from self._alternate_holders(high_bandwidth, 0)
        yield from self.other_servers
        yield from itertools.filterfalse(set(self.other_servers).__contains__, self.other_voters)

    def get_first_leader(self, height: int) -> int:
        return next(self.iterate_leaders(height))

    def list_connected_leaders(self, height: int, absent: PeerSet = NO_PEERS) -> list[int]:
        """Return the first servers that are present, and the absent ones before them.

        An outbound-only voter stays connected to them until its vote is admitted.
        """
        leaders, present_count = [], 0
        server_count = len(self.holders) + len(self.other_servers)
        for peer in itertools.islice(self.iterate_leaders(height), server_count):
            leaders.append(peer)
            if (present_count := present_count + (peer not in absent)) == CONNECTED_LEADER_COUNT:
                break
        return leaders

    def iterate_fragment_holders(self, fragment_index: int) -> Iterator[int]:
        """Yield the fragment's holder, then each other holder.

        If there are more high-bandwidth holders than slices, each is the first standby of at most
        one slice, and the second of another: a slower one needs half a second more to send its
        count. If there are fewer, they still precede slower parity holders, which would also need
        new connections for a restore. The next steps are `slice_count` long, so that they differ
        between slices. They skip the leaders, which receive enough.
        """
        holders, count = self.holders, len(self.holders)
        leaders = range(self.high_bandwidth_count - self.leader_count, self.high_bandwidth_count)
        positions = [fragment_index]
        if fragment_index < self.slice_count < leaders.start:
            standbys = [(fragment_index + k * self.slice_count) % leaders.start for k in (1, 2)]
            standbys.sort(key=lambda position: holders[position] in self.slow_holders)
            positions += [position for position in standbys if position != fragment_index]
        elif fragment_index < self.slice_count and self.has_slow_parity:
            draws = (mix_integers(fragment_index, k) for k in range(FAST_STANDBY_COUNT))
            positions = [*dict.fromkeys([fragment_index, *(i % leaders.start for i in draws)])]
        steps = range(fragment_index, fragment_index + count, self.slice_count)[1:]
        positions += [i % count for i in steps if i % count not in (*leaders, *positions)]
        yield from (holders[position] for position in positions)
        others = rotate_items(range(count), fragment_index + self.slice_count)
        yield from (holders[position] for position in others if position not in positions)

    def list_slice_holders(self, slice_index: int, absent: PeerSet) -> list[int]:
        """Return the holder that counts a slice, and its standby."""
        present = (p for p in self.iterate_fragment_holders(slice_index) if p not in absent)
        return list(itertools.islice(present, 2))

    def assign_fragments(self, absent: PeerSet) -> dict[int, int]:
        """Return the holder for each fragment index. None gets more than one besides its own."""
        assigned = {i: holder for i, holder in enumerate(self.holders) if holder not in absent}
        spare_holders = set(assigned.values())
        for index in range(len(self.holders)):
            if index not in assigned and spare_holders:
                candidates = self.iterate_fragment_holders(index)
                assigned[index] = next(peer for peer in candidates if peer in spare_holders)
                spare_holders.remove(assigned[index])
        return assigned

    def _alternate_holders(self, high_bandwidth: Iterator[int], offset: int) -> Iterator[int]:
        others = rotate_items(self.holders[self.high_bandwidth_count :], offset)
        for pair in itertools.zip_longest(high_bandwidth, others):
            yield from (peer for peer in pair if peer is not None)


class LazyCells:
    """The cells of a layout. Each is built on its first use, since most peers need only one."""

    def __init__(
        self, placement: Placement, is_available: Mask, demoted: PeerSet = NO_PEERS
    ) -> None:
        self._demoted = demoted
        self._placement = placement
        self._is_available = is_available
        self._is_preferred = is_available & placement.preferred_holder_mask
        self._cells: dict[int, Cell] = {}

    def __len__(self) -> int:
        return self._placement.cell_count

    def __iter__(self) -> Iterator[Cell]:
        return (self[index] for index in range(len(self)))

    def __getitem__(self, index: int) -> Cell:
        if (cell := self._cells.get(index)) is None:
            index = range(len(self))[index]
            cell = self._cells.setdefault(index, self._build_cell(index))
        return cell

    def _build_cell(self, index: int) -> Cell:
        placement, is_available = self._placement, self._is_available
        ordinals, is_preferred = placement.list_voter_ordinals(index), self._is_preferred
        order = _swap_unavailable(ordinals, placement.high_bandwidth_count, is_preferred)
        # A parity holder has no task, so it can change its index without a new connection.
        order = _swap_unavailable(order, placement.slice_count, is_preferred)
        order = order[np.lexsort((~is_preferred[order], ~is_available[order]))]
        holder_count = max(placement.minimum_holder_count, int(is_available[ordinals].sum()))
        members = placement.members
        voters, peers = (
            members.peers[ordinals[~members.intermittent_mask[ordinals]]],
            members.peers[order],
        )
        holders = tuple(peers[: min(holder_count, placement.cell_holder_count)].tolist())
        # A cell never counts on a wiped holder, since an abort is always available instead.
        rule = QuorumRule(PeerSet.from_indices(holders), max(1, len(holders) // 10))
        others = tuple(itertools.filterfalse(set(holders).__contains__, voters.tolist()))
        return Cell(
            index,
            holders,
            others,
            placement.slice_count,
            placement.high_bandwidth_count,
            placement.leader_count,
            placement.collect_voters(PeerSet.from_index(index)),
            rule,
            placement.find_slow_peers(holders[: placement.high_bandwidth_count]),
            tuple(peer for peer in others if peer in placement.servers),
            self._demoted,
            placement.has_slow_parity(holders),
            find_slow_leaders(placement, holders, len(holders) + len(others)),
        )


class Layout:
    def __init__(
        self,
        settings: Settings,
        placement: Placement,
        reachable: PeerSet,
        leaving: PeerSet = NO_PEERS,
        demoted: PeerSet = NO_PEERS,
        proposer_offset: int = 0,
    ) -> None:
        """`proposer_offset` is that of the height. Only the relay tree depends on it."""
        self._proposer_offset = proposer_offset
        registry, members = placement.registry, placement.members
        self._find_ordinal = members.find_ordinal
        self._has_expired_members = bool(registry.expired & members.indices)  # before version 2
        self.placement = placement
        self.reachable = reachable & registry.acceptors
        self.absent = registry.acceptors - reachable
        self.leaving = leaving & registry.indices  # they vote and accept, but get no other role
        self.slice_count = placement.slice_count
        self._is_available = members.build_mask(self.reachable - leaving) & members.dialable_mask
        self.cells = LazyCells(placement, self._is_available, demoted)
        self.demoted = demoted

        self._relay_count = placement.relay_count
        self._settings = settings
        # The first positions are the workers, which include the inner nodes of the relay tree.
        ranked = _swap_unavailable(
            placement.ranked_ordinals, placement.worker_count, self._is_available
        )
        self._ranked_ordinals = ranked[: len(placement.ring_ordinals)].copy()  # as many as holders
        self._nodes = np.empty(len(members), np.int32)  # by ordinal
        self._nodes[ranked] = np.arange(len(members))
        # Unlike an array, a `memoryview` has elements of type `int`.
        self.ranked: Sequence[int] = members.peers[ranked].data
        self._workers = self.ranked[: placement.worker_count]
        start = min(self._relay_count, 2 * len(self._workers) // 3)
        stop = max(start + 1, len(self._workers) - PROPOSER_COUNT)
        self._relay_substitutes = self._workers[start:stop]
        ring = placement.ring_ordinals[self._is_available[placement.ring_ordinals]]
        ring = ring if len(ring) else placement.ring_ordinals
        self._ring: Sequence[int] = members.peers[ring].data

        servers = registry.servers
        self.fleet_rule = replace(build_fleet_rule(settings, registry.acceptors), servers=servers)

    def has_enough_replacements(self) -> bool:
        """Return whether every holder, worker and inner relay node is reachable."""
        placement, is_available = self.placement, self._is_available
        counts = np.bincount(placement.cell_indices[is_available], minlength=len(self.cells))
        return bool(
            counts.min() >= placement.minimum_holder_count
            and counts.sum() >= placement.worker_count
        )

    def get_cell(self, voter: int) -> Cell | None:
        placement = self.placement
        if (ordinal := self._find_ordinal(voter)) is None:
            return self.cells[voter % placement.cell_count] if voter in placement.phones else None
        if self._has_expired_members and voter in placement.registry.expired:
            return None
        return self.cells[placement.cell_indices.item(ordinal)]

    def is_holder(self, peer: int) -> bool:
        return (cell := self.get_cell(peer)) is not None and peer in cell.rule.members

    def iterate_workers(self, offset: int) -> Iterator[int]:
        """Yield peers that accept connections, starting with worker number `offset`.

        Workers are counted from the last, since the first ones relay. Arbitrary holders follow
        early, so that the search stays short when all high-bandwidth peers are lost.
        """
        yield self._workers[-1 - offset % len(self._workers)]
        position = mix_integers(offset)
        yield self._workers[position % len(self._workers)]
        yield from self._iterate_fallbacks(position)

    @cached_property
    def has_standby_sums(self) -> bool:
        """Whether two servers keep each running sum; see journal/decisions/standby-sums.md."""
        return (
            self._settings.cluster_version >= VERSION_8
            and len(self.placement.phones) >= LARGE_FLEET_PHONE_COUNT
            and 1 < len(self._workers) == len(self._ranked_ordinals)
            and len(self.placement.servers) <= MAX_STABLE_SERVER_COUNT
        )

    def iterate_stable_workers(self, offset: int) -> Iterator[int]:
        """Yield the available workers, in an order that depends only on the registered servers.

        The offsets that begin with one server continue with each of the others in turn.
        """
        servers, available = self._stable_workers
        rotation, position = divmod(offset, len(servers))
        others = rotate_items(servers[position + 1 :] + servers[:position], rotation)
        return filter(available.__contains__, itertools.chain([servers[position]], others))

    @cached_property
    def _stable_workers(self) -> tuple[list[int], set[int]]:
        return list(self.placement.servers), set(self._workers).intersection(self._ring)

    def list_worker_offsets(self, peer: int, start: int, stop: int) -> range:
        """Return the offsets from `start` to `stop - 1` for which `peer` is the first worker."""
        node, worker_count = self.get_node(peer), len(self._workers)
        if node is None or node >= worker_count:
            return range(0)
        return range(start + (-1 - node - start) % worker_count, stop, worker_count)

    def iterate_sources(self, peer: int, now: float) -> Iterator[int]:
        """Yield peers that `peer` can ask for what most peers have. Over time, it yields all."""
        return self.iterate_workers(peer + int(now // SOURCE_ROTATION_SECONDS))

    def iterate_proposers(self, height: int) -> Iterator[int]:
        workers = self.iterate_workers(get_proposer_offset(self.placement, height))
        return demote_first(workers, self.demoted)

    def iterate_repairers(self, height: int, cell_index: int, fragment_index: int) -> Iterator[int]:
        """Yield this layout's holders in the order in which they repair a fragment of `height`.

        It is consistent hashing, so the order changes little from one layout to the next.
        """
        position = mix_integers(height, cell_index, fragment_index)
        return rotate_items(self._ring, bisect.bisect(self._ring, position, key=mix_integers))

    @cached_property
    def repairers(self) -> PeerSet:
        """The peers that `iterate_repairers` yields."""
        return PeerSet.from_indices(self._ring)

    @cached_property
    def tree(self) -> RelayTree:
        proposer = next(demote_first(self.iterate_workers(self._proposer_offset), self.demoted))
        root_node = min(self.get_node(proposer) or 0, len(self._ranked_ordinals) - 1)
        return plan_relay_tree(
            self._settings, self.placement, self._ranked_ordinals, self._is_available, root_node
        )

    def get_node(self, peer: int) -> int | None:
        ordinal = self._find_ordinal(peer)
        return None if ordinal is None else self._nodes.item(ordinal)

    def list_standby_parents(self, peer: int) -> list[int]:
        """Return the standby of the peer's parent; nothing for the top level."""
        node = self.get_node(peer)
        if node is None or (parent := self.tree.get_parent_node(node)) == ROOT_NODE:
            return []
        return [self.ranked[self.tree.get_standby_node(parent)]]

    def iterate_node_candidates(self, node: int) -> Iterator[int]:
        yield self.ranked[node]
        if node < self.tree.inner_count:
            if (standby := self.tree.get_standby_node(node)) != node:
                yield self.ranked[standby]
            substitutes = self._relay_substitutes
            yield substitutes[-1 - node % len(substitutes)]
            # Each further choice is a rotation of the relays, so few peers get two more nodes.
            for step in range(1, RELAY_SUBSTITUTE_COUNT):
                offset = step * self._relay_count // RELAY_SUBSTITUTE_COUNT
                yield self.ranked[(node + offset) % self._relay_count]
            yield from self._iterate_fallbacks(mix_integers(node))

    def _iterate_fallbacks(self, offset: int) -> Iterator[int]:
        """Yield some reachable holders, then some other peers that accept connections."""
        yield from itertools.islice(rotate_items(self._ring, offset), FALLBACK_CANDIDATE_COUNT)
        yield from itertools.islice(rotate_items(self._others, offset), FALLBACK_CANDIDATE_COUNT)

    @cached_property
    def _others(self) -> list[int]:
        others = set(self.placement.servers).difference(self._ring)
        return [peer for peer in self.ranked if peer in others]


def build_fleet_rule(settings: Settings, members: PeerSet) -> QuorumRule:
    """It tolerates as many rollbacks as the decision quorum exceeds half of the acceptors."""
    quorum = count_decision_quorum(len(members), settings.quorum_percent)
    rollback_tolerance = max(1, quorum - (len(members) + 1) // 2)
    return QuorumRule(members, rollback_tolerance, quorum, wipe_tolerance=len(members) // 2)


def _swap_unavailable(peers: Indices, count: int, is_available: Mask) -> Indices:
    """Swap each unavailable one of the first `count` peers with the next available later one."""
    vacancies = np.flatnonzero(~is_available[peers[:count]])
    spares = count + np.flatnonzero(is_available[peers[count:]])[: len(vacancies)]
    vacancies, swapped = vacancies[: len(spares)], peers.copy()
    swapped[vacancies], swapped[spares] = peers[spares], peers[vacancies]
    return swapped


@lru_cache(maxsize=2)
def build_layout(
    settings: Settings,
    placement: Placement,
    reachable: PeerSet,
    leaving: PeerSet = NO_PEERS,
    demoted: PeerSet = NO_PEERS,
    proposer_offset: int = 0,
) -> Layout:
    return Layout(settings, placement, reachable, leaving, demoted, proposer_offset)
