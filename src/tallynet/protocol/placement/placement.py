"""The ranking of the peers and their assignment to cells.

A new placement moves most peers of a large fleet to another cell, so they must open new
connections. It is therefore computed only at a *rebalance*, and the layouts in between replace
the peers that have become unreachable. See journal/decisions/scale.md.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.placement.tolerated_loss import DEFAULT_UPLINK_KBPS as DEFAULT_UPLINK_KBPS
from tallynet.protocol.placement.tolerated_loss import (
    LOSS_MARGIN_DEVIATIONS,
    ToleratedLoss,
    count_lost_peers,
)
from tallynet.protocol.placement.tolerated_loss import Indices as Indices
from tallynet.protocol.placement.tolerated_loss import Mask as Mask
from tallynet.protocol.records.registry import Registry, compute_fraction

# Faster links are all treated alike, since a measurement cannot tell them apart.
MAX_KBPS = 8_000
LOW_BANDWIDTH_KBPS = 512  # a slower peer holds nothing while there are enough others
# With fewer holders, losing 30% of the peers could mean losing half of the holders.
MINIMUM_HOLDER_PERCENT = 75
# In holders for each slice. If the tolerated loss needs more, the cells become larger. If that does
# not suffice, the low-bandwidth servers become holders too.
MAX_EXPANSION = 8
# Up to this expansion, the parity also covers the larger loss after the absent servers' return.
MAX_EXPANSION_WITH_ABSENCES = 10
MAX_CELL_SIZE = 240  # the erasure code has 255 fragments
SMALL_NETWORK_PEER_COUNT = 16  # up to this size, low-bandwidth peers are holders too
# With more cells, it is likelier that a mass dropout leaves one without a majority. Above this
# number of holders, cells are a third larger.
LARGE_NETWORK_HOLDER_COUNT = 4_000
# Fewer phones count toward the tolerated loss, which gives each vote as much parity as it can have.
# With more, that takes 4 times the disk of 7 servers, and one of them counts every vote.
LARGE_FLEET_PHONE_COUNT = 1_000
HIGH_BANDWIDTH_PERCENT = 35  # the share of the holders that is preferred for extra work
MAX_FANOUT_FACTOR = 3  # over the lowest; each child costs a relay one copy of the labels
PROPOSER_COUNT = 4  # the last workers propose in turn, and have no task while there are others
SPARE_PERCENT = 10  # of the relays: so many equally fast peers can replace unreachable workers
# The rules for a new placement. Version 0, of formats 1 to 3, has no minimum size of a cell.
# Versions 0 and 1 rank the phones of `Registry.table` like acceptors.
# Versions 0 to 2, of cluster version 7, can have less parity than the tolerated loss requires,
# and slow parity holders as the standbys of slices.
PLACEMENT_VERSION = 3
PLACEMENT_VERSION_OF_CLUSTER_7 = 2
# A majority of a smaller cell does not survive one lost disk.
MINIMUM_CELL_SIZE = 3

_Integers = TypeVar("_Integers", int, NDArray[np.uint64])


def mix_integers(*values: _Integers) -> _Integers:
    """Return a 64-bit hash that is equal on every platform (the SplitMix64 finalizer)."""
    state: Any = 0
    mask = 2**64 - 1
    for value in values:
        state = (state + value + 0x9E3779B97F4A7C15) & mask
        state = ((state ^ state >> 30) * 0xBF58476D1CE4E5B9) & mask
        state = ((state ^ state >> 27) * 0x94D049BB133111EB) & mask
        state ^= state >> 31
    result: _Integers = state
    return result


def get_uplink_kbps(member: Member) -> int:
    return member.uplink_kbps or DEFAULT_UPLINK_KBPS


def estimate_upload_seconds(member: Member, byte_count: int) -> float:
    return byte_count * 8 / 1000 / get_uplink_kbps(member)


def has_low_bandwidth(member: Member) -> bool:
    return get_uplink_kbps(member) < LOW_BANDWIDTH_KBPS


def count_required_fragments(holder_count: int) -> int:
    return holder_count - holder_count // 12


class _CellPlan(NamedTuple):
    cell_count: int
    holder_count: int  # of each cell

    @property
    def minimum_holder_count(self) -> int:
        return self.holder_count - self.holder_count // 24


class Placement:
    def __init__(
        self, settings: Settings, registry: Registry, reachable: PeerSet, version: int = 0
    ) -> None:
        self.registry = registry
        self.version = version
        self.reachable = reachable & registry.acceptors
        members = registry.table.select_acceptors() if version >= 2 else registry.table
        self.members = members  # the peers that have a rank
        self.phones = registry.indices - members.indices  # `index % cell_count` is their cell
        self.servers = registry.servers
        # The arrays below hold ordinals or are indexed by them, and do not grow with the indices.
        is_reachable, is_dialable = members.build_mask(self.reachable), members.dialable_mask
        uplinks = np.where(members.uplink_kbps > 0, members.uplink_kbps, DEFAULT_UPLINK_KBPS)
        uplink_bits = np.frexp(uplinks)[1]  # the bit lengths
        # Reachable peers come first, then those that accept connections, then the faster ones.
        # Intermittent peers come last.
        classes = 2 * ~is_reachable + ~is_dialable + members.intermittent_mask
        ranks = (classes * 128 - uplink_bits).astype(np.int16)

        # The hash orders peers of equal rank, and does not depend on the other peers.
        peers = _sort_by_hash(members.peers.tobytes())
        self._by_rank: Indices = peers[_sort_stably(ranks[peers])]
        is_fast = is_dialable & (uplink_bits >= LOW_BANDWIDTH_KBPS.bit_length())
        candidate_count = _count_holder_candidates(
            int((is_reachable & is_dialable).sum()), int((is_reachable & is_fast).sum())
        )
        strata = ranks.astype(np.int64) * len(members.cohort_names) + members.cohort_numbers
        plan, max_slice_count = (
            _plan_cells(settings, candidate_count, version),
            settings.probe_count,
        )
        if version >= 3:
            plan, max_slice_count = self._plan_for_loss(settings, candidate_count, strata)
        self.cell_count, self.cell_holder_count = plan
        # A cell may shrink to this size if it has no replacement for an unreachable holder.
        self.minimum_holder_count = plan.minimum_holder_count
        self.slice_count = min(self._count_slices(ranks[self._by_rank]), max_slice_count)

        self.high_bandwidth_count = compute_fraction(self.cell_holder_count, HIGH_BANDWIDTH_PERCENT)
        # The last high-bandwidth holders of a large cell lead in turn, and neither merge nor relay.
        self.leader_count = self.high_bandwidth_count // 12

        holders, others = np.split(self._by_rank, [self.cell_count * self.cell_holder_count])
        self.cell_indices: Indices = np.empty(len(peers), np.int32)  # by ordinal
        for group in (holders, others):
            group = group[_sort_stably(strata[group])]
            self.cell_indices[group] = _assign_cells(strata[group], self.cell_count)
        # A MERGE executor lists the voters of 32 cells while the round waits for it.
        cell_type = np.min_scalar_type(self.cell_count)
        self._cells_by_rank = self.cell_indices[self._by_rank].astype(cell_type)
        ranked = np.concatenate([self._interleave_cells(holders), others])
        is_holder = np.zeros(len(peers), np.bool_)
        is_holder[holders] = True
        self.preferred_holder_mask: Mask = is_holder | is_fast
        self.ring_ordinals: Indices = peers[is_holder[peers]]  # in the order of their hashes
        # The relay tree has no more inner nodes than there are holders.
        minimum_fanout = max(settings.relay_fanout, -(-len(peers) // len(holders)))
        self.has_few_servers = minimum_fanout > settings.relay_fanout
        self.relay_fanout = _select_fanout(minimum_fanout, uplink_bits[ranked])
        self.relay_count = (len(peers) - 1) // self.relay_fanout
        # The servers of a large fleet of phones all work, although they relay to few peers.
        worker_count = len(self.phones) // settings.relay_fanout
        worker_count = max(worker_count, self._count_workers(uplink_bits[ranked]))
        self.worker_count = min(worker_count, len(holders))
        # A proposer sends as many copies of the labels as a relay, so the last workers are the
        # fastest of those that do not relay.
        free_workers = ranked[self.relay_count : self.worker_count]
        free_workers[:] = free_workers[_sort_stably(-ranks[free_workers])]
        self.ranked_ordinals: Indices = ranked

    @property
    def ranked(self) -> Indices:
        """The peer indices of `ranked_ordinals`."""
        return self.members.peers[self.ranked_ordinals]

    @cached_property
    def proposer_offsets(self) -> list[int]:
        """The workers that propose in turn, counted from the last.

        In a fleet with few servers, the last ones can have low bandwidth. Faster ones then propose,
        although they relay too.
        """
        rates = self.list_rates(self.ranked_ordinals[: self.worker_count])[::-1]
        offsets = np.flatnonzero(rates >= LOW_BANDWIDTH_KBPS)[:PROPOSER_COUNT].tolist()
        return offsets if offsets and rates.min() < LOW_BANDWIDTH_KBPS else [*range(PROPOSER_COUNT)]

    @property
    def has_undersized_cells(self) -> bool:
        """Whether fewer cells would have been safer. Only version 0 has such cells."""
        return self.cell_count > 1 and self.cell_holder_count < MINIMUM_CELL_SIZE

    def list_voter_ordinals(self, cell_index: int) -> Indices:
        """Return the ordinals of the voters of a cell, fastest first."""
        voters: Indices = self._by_rank[self._cells_by_rank == cell_index]
        return voters

    def collect_voters(self, cells: PeerSet) -> PeerSet:
        """Return the acceptors and the phones of `cells`."""
        if len(cells) == self.cell_count:
            return self.registry.indices
        voters = self.members.build_set(cells.test_indices(self.cell_indices))
        for cell_index in cells if self.phones else ():
            voters |= self.phones.select_residue(self.cell_count, cell_index)
        return voters - self.registry.expired

    def get_rate(self, peer: int) -> int:
        """Return the uplink rate in kbit/s, up to the highest that a measurement can check."""
        kbps: int = self.members.uplink_kbps.item(self.members.get_ordinal(peer))
        return min(kbps or DEFAULT_UPLINK_KBPS, MAX_KBPS)

    def list_rates(self, ordinals: Indices) -> NDArray[np.int64]:
        """Return `get_rate` for each of `ordinals`."""
        kbps = self.members.uplink_kbps[ordinals].astype(np.int64)
        return np.minimum(np.where(kbps > 0, kbps, DEFAULT_UPLINK_KBPS), MAX_KBPS)

    def find_slow_peers(self, peers: Sequence[int]) -> frozenset[int]:
        """Return those of `peers` whose uplink has at most half of their median rate."""
        rates = [self.get_rate(peer) for peer in peers]
        median = sorted(rates)[len(rates) // 2]
        return frozenset(p for p, rate in zip(peers, rates, strict=True) if 2 * rate <= median)

    def has_slow_parity(self, holders: Sequence[int]) -> bool:
        """Return whether the first parity holder has at most half of a high-bandwidth rate."""
        if self.version < 3 or self.slice_count >= len(holders):
            return False
        median = holders[min(self.high_bandwidth_count, len(holders)) // 2]
        return 2 * self.get_rate(holders[self.slice_count]) <= self.get_rate(median)

    def _interleave_cells(self, holders: Indices) -> Indices:
        """Order `holders` by fragment index, with the leaders last.

        The first peers of this order relay and merge, so every cell gets an equal share of that.
        """
        by_cell = holders[_sort_stably(self.cell_indices[holders])]
        by_position = by_cell.reshape(self.cell_count, self.cell_holder_count).T
        stop = self.high_bandwidth_count
        start = stop - self.leader_count
        return np.concatenate(
            [by_position[:start], by_position[stop:], by_position[start:stop]], axis=None
        )

    def _count_workers(self, ranked_uplink_bits: NDArray[np.int32]) -> int:
        """Return the high-bandwidth holders, less up to a quarter so that fast spares remain."""
        preferred_count = self.cell_count * (self.high_bandwidth_count - self.leader_count)
        sender_count = self.relay_count + PROPOSER_COUNT
        slowest_bits = _accumulate_slowest(ranked_uplink_bits)
        fast_count = int(np.count_nonzero(slowest_bits >= slowest_bits[:sender_count][-1]))
        fast_count -= sender_count * SPARE_PERCENT // 100
        return max(min(preferred_count, fast_count), 3 * preferred_count // 4, sender_count)

    def _plan_for_loss(
        self, settings: Settings, candidate_count: int, strata: NDArray[np.int64]
    ) -> tuple[_CellPlan, int]:
        """Return the cells, and the most slices with which their votes survive the loss."""
        present = self.servers & self.reachable
        loss = ToleratedLoss(self.members, present, len(present))
        counts = dict.fromkeys((candidate_count, max(1, len(present))))
        for plan in (plan for count in counts for plan in _iterate_plans(settings, count)):
            holders = self._arrange_holders(plan, strata)
            missing_count = plan.holder_count - count_required_fragments(plan.minimum_holder_count)
            slice_count = loss.count_survivors(holders, missing_count, plan.cell_count == 1)
            if MAX_EXPANSION * slice_count >= plan.holder_count:
                break
        slice_count = min(slice_count, loss.count_random_survivors(plan.minimum_holder_count))
        loss = ToleratedLoss(self.members, present, len(self.servers))
        missing_count = plan.holder_count - count_required_fragments(plan.holder_count)
        count = loss.count_survivors(holders, missing_count, plan.cell_count == 1)
        if MAX_EXPANSION_WITH_ABSENCES * count >= plan.holder_count:
            slice_count = min(slice_count, count)
        return plan, max(1, min(slice_count, settings.probe_count))

    def _arrange_holders(self, plan: _CellPlan, strata: NDArray[np.int64]) -> Indices:
        """Return the peer indices of the holders of `plan`, with a row for each cell."""
        holders = self._by_rank[: plan.cell_count * plan.holder_count]
        holders = holders[_sort_stably(strata[holders])]
        by_cell = holders[_sort_stably(_assign_cells(strata[holders], plan.cell_count))]
        return self.members.peers[by_cell].reshape(plan)

    def _count_slices(self, ascending_ranks: NDArray[np.int16]) -> int:
        """Return half of the holders, or down to a quarter if the lost peers could all be holders.

        That gives a margin for a random loss, and for rates or cohorts that the registry lacks.
        """
        holder_count = self.cell_holder_count
        phone_count = len(self.phones) if len(self.phones) < LARGE_FLEET_PHONE_COUNT else 0
        voter_count = -(-(len(self._by_rank) + phone_count) // self.cell_count)
        lost_count = count_lost_peers(voter_count)
        variance = _compute_loss_variance(ascending_ranks, self.cell_count)
        margin = math.isqrt(LOSS_MARGIN_DEVIATIONS**2 * variance)
        required_count = count_required_fragments(self.minimum_holder_count)
        surviving_count = min(required_count, holder_count - margin) - lost_count
        return max(1, self.minimum_holder_count // 4, min(holder_count // 2, surviving_count))


@lru_cache(maxsize=1)
def _sort_by_hash(peer_bytes: bytes) -> Indices:
    """Return the ordinals in the order of the hashes of their indices (`np.int32`)."""
    peers = np.frombuffer(peer_bytes, np.int32).astype(np.uint64)
    return np.argsort(mix_integers(peers)).astype(np.int32)


def _sort_stably(keys: NDArray[np.integer[Any]]) -> NDArray[np.intp]:
    """Return the stable order of `keys`. NumPy has a radix sort for types of up to 16 bits."""
    keys = keys - keys.min(initial=0)
    return np.argsort(keys.astype(np.min_scalar_type(keys.max(initial=0))), kind="stable")


def _count_holder_candidates(inbound_count: int, fast_count: int) -> int:
    minimum = max(SMALL_NETWORK_PEER_COUNT, compute_fraction(inbound_count, MINIMUM_HOLDER_PERCENT))
    return max(1, min(minimum, inbound_count), fast_count)


def _plan_cells(settings: Settings, candidate_count: int, version: int) -> _CellPlan:
    cell_size = settings.holders_per_cell
    if candidate_count > LARGE_NETWORK_HOLDER_COUNT:
        cell_size += cell_size // 3
    cell_count = max(1, (2 * candidate_count // cell_size + 1) // 2)
    if version >= 1:
        cell_count = max(1, min(cell_count, candidate_count // MINIMUM_CELL_SIZE))
    return _CellPlan(cell_count, candidate_count // cell_count)


def _iterate_plans(settings: Settings, candidate_count: int) -> Iterator[_CellPlan]:
    """Yield the plan of `settings`, and then ones with fewer cells, which a loss hits evenly."""
    yield (plan := _plan_cells(settings, candidate_count, PLACEMENT_VERSION))
    cell_count, minimum_cell_count = plan.cell_count, -(-candidate_count // MAX_CELL_SIZE)
    while cell_count > minimum_cell_count:
        cell_count = max(minimum_cell_count, 3 * cell_count // 4)
        yield _CellPlan(cell_count, candidate_count // cell_count)


def _accumulate_slowest(uplink_bits: NDArray[np.int32]) -> NDArray[np.int32]:
    return np.minimum.accumulate(np.minimum(uplink_bits, MAX_KBPS.bit_length()))


def _select_fanout(minimum: int, ranked_uplink_bits: NDArray[np.int32]) -> int:
    """Return the fan-out with which the slowest relay, proposer or spare is done first."""
    slowest_bits = _accumulate_slowest(ranked_uplink_bits)

    def compute_duration(fanout: int) -> float:
        sender_count = (len(slowest_bits) - 1) // fanout + PROPOSER_COUNT
        sender_count += sender_count * SPARE_PERCENT // 100
        return math.ldexp(fanout, -int(slowest_bits[:sender_count][-1]))

    return min(range(minimum, MAX_FANOUT_FACTOR * minimum + 1), key=compute_duration)


def _compute_loss_variance(ascending_ranks: NDArray[np.int16], cell_count: int) -> int:
    """Return the variance of one cell's share of a loss of the fastest peers.

    Cells have equal shares of each rank, so only the rank that is lost in part contributes.
    """
    lost_count = count_lost_peers(len(ascending_ranks))
    positions = np.flatnonzero(ascending_ranks == ascending_ranks[lost_count])
    size, lost_of_rank = len(positions), lost_count - int(positions[0])
    return lost_of_rank * (size - lost_of_rank) * (cell_count - 1) // (size * cell_count**2)


def _assign_cells(ascending_strata: NDArray[np.int64], cell_count: int) -> NDArray[np.int64]:
    """Give each cell the same number of peers of each rank and cohort, to within one.

    Each cell gets consecutive peers, so in a fleet of few cells, one peer more or less moves few
    others to another cell.
    """
    cell_indices = np.arange(len(ascending_strata)) % cell_count
    return np.sort(ascending_strata * cell_count + cell_indices) % cell_count


@lru_cache(maxsize=2)
def build_placement(
    settings: Settings, registry: Registry, reachable: PeerSet, version: int = 0
) -> Placement:
    return Placement(settings, registry, reachable, version)
