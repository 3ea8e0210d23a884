"""The loss that confirmed data must survive, and which servers it can take.

It is 30% of the acceptors: random ones, one cohort or the fastest. Placement, checkpoints and the
status all derive their numbers from this module. See journal/decisions/tolerated-loss.md.
"""

import math
from functools import cached_property, lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.records.member_table import MemberTable

DEFAULT_UPLINK_KBPS = 1_000
TOLERATED_LOSS_PERCENT = 30  # of the registered acceptors
MAX_SERVER_LOSS_PERCENT = 75  # where servers are scarce, the loss is at most this share of them
# A loss hits the cells unevenly. Each survives this many standard deviations above its share.
LOSS_MARGIN_DEVIATIONS = 5
# The same for a random loss. With 5, a cell of 100 holders could not have 50 slices.
RANDOM_MARGIN_DEVIATIONS = 4

Indices = NDArray[np.int32]
Mask = NDArray[np.bool_]  # by ordinal; see `MemberTable`


def count_lost_peers(acceptor_count: int) -> int:
    return acceptor_count * TOLERATED_LOSS_PERCENT // 100


def count_lost_servers(acceptor_count: int, server_count: int) -> int:
    """Return how many of `server_count` servers the loss can take. It is 1 of 2, and 0 of 1."""
    count = min(count_lost_peers(acceptor_count), server_count * MAX_SERVER_LOSS_PERCENT // 100)
    return max(0, min(max(1, count), server_count - 1))


class _Selection(NamedTuple):
    """A loss of all of `certain`, and of `draw_count` random peers of `pool`."""

    certain: Mask
    pool: Mask
    draw_count: int

    def count_expected(self, peers: Mask) -> int:
        drawn_count = self.draw_count * (self.pool & peers).sum() // max(1, self.pool.sum())
        return int((self.certain & peers).sum() + drawn_count)

    def count_survivors(self, holders: Indices, missing_count: int) -> int:
        """The `missing_count` holders without a fragment are those that the loss would spare."""
        pool_size, pool_counts = max(1, int(self.pool.sum())), self.pool[holders].sum(axis=1)
        exposed_counts = self.certain[holders].sum(axis=1) + pool_counts
        spared_counts = holders.shape[1] - exposed_counts - missing_count
        pool_counts = np.maximum(0, pool_counts + np.minimum(0, spared_counts))
        cells: set[tuple[int, int]] = set(
            zip(spared_counts.tolist(), pool_counts.tolist(), strict=True)
        )
        return min(
            max(0, spared) + count - _bound_sample(pool_size, self.draw_count, count)
            for spared, count in cells
        )


class ToleratedLoss:
    """The loss among `members`, of which the servers `present` have their disks.

    `server_count` is the number of servers that may be running, with or without data.
    """

    def __init__(self, members: MemberTable, present: PeerSet, server_count: int) -> None:
        self._members = members = members.select_acceptors()
        self._is_present = members.build_mask(present) & members.dialable_mask
        self.peer_count = count_lost_peers(len(members))
        self.server_count = count_lost_servers(len(members), server_count)
        self._rates = np.where(members.uplink_kbps > 0, members.uplink_kbps, DEFAULT_UPLINK_KBPS)
        cohorts = members.cohort_numbers
        self._cohort_sizes = np.bincount(cohorts)
        self._cohort_server_counts = np.bincount(
            cohorts[self._is_present], minlength=len(self._cohort_sizes)
        )

    @property
    def expected_server_percent(self) -> int:
        """The largest mean share of `present` in a loss of one cohort or of the fastest peers."""
        sizes, is_present = self._cohort_sizes, self._is_present
        lost_counts = np.minimum(sizes, self.peer_count)
        cohort_counts = self._cohort_server_counts * lost_counts // np.maximum(sizes, 1)
        fastest = self._select_fastest(np.ones_like(is_present), self.peer_count)
        count = max(fastest.count_expected(is_present), int(cohort_counts.max()))
        return 100 * count // max(1, int(is_present.sum()))

    def count_survivors(self, holders: Indices, missing_count: int, is_only_cell: bool) -> int:
        """Return the fewest fragments of a vote that the loss leaves in any cell.

        Each row of `holders` has the peer indices of one cell's holders, all of them `present`.
        Any `missing_count` of a row may lack their fragments. An only cell can lose any holders.
        """
        stored_count = holders.shape[1] - missing_count
        minimum = max(0, stored_count - self.server_count)
        if is_only_cell or stored_count <= 0:
            return minimum
        ordinals = self._members.peers.searchsorted(holders).astype(np.int32)
        counts = [item.count_survivors(ordinals, missing_count) for item in self._selections]
        counts.append(stored_count - max(1, self._count_largest_cohort(ordinals)))
        counts.append(self.count_random_survivors(holders.shape[1]))
        return max(minimum, min(counts))

    def count_random_survivors(self, holder_count: int) -> int:
        """It is at least 1: a cell of a few holders can do no more than store whole copies."""
        return max(1, holder_count - self.count_random_cell_losses(holder_count))

    def count_random_cell_losses(self, holder_count: int) -> int:
        arguments = (len(self._members), self.peer_count, holder_count, RANDOM_MARGIN_DEVIATIONS)
        return min(_bound_sample(*arguments), self.server_count)

    def count_random_losses(self, holder_count: int, running_count: int) -> int:
        """Return how many of `holder_count` peers a random loss among `running_count` can take."""
        population = max(1, running_count, holder_count)
        lost_count = _bound_sample(population, min(self.peer_count, population), holder_count)
        return min(lost_count, self.server_count)

    @cached_property
    def _is_cohort_lost_whole(self) -> NDArray[np.bool_]:
        """By cohort number. Of a larger cohort, the loss takes a random part."""
        is_small = self._cohort_sizes <= self.peer_count
        return is_small & (self._cohort_server_counts <= self.server_count)

    @cached_property
    def _selections(self) -> list[_Selection]:
        """The fastest peers, and at most four cohorts. A draw from all peers is a random loss."""
        cohorts, is_present = self._members.cohort_numbers, self._is_present
        groups = [cohorts == number for number in np.flatnonzero(~self._is_cohort_lost_whole)]
        selections = [self._select_fastest(np.ones_like(is_present), self.peer_count)]
        if selections[0].count_expected(is_present) > self.server_count:
            selections[0] = self._select_fastest(is_present, self.server_count)
        for group in groups:
            part = _Selection(np.zeros_like(group), group, min(self.peer_count, int(group.sum())))
            if part.count_expected(is_present) > self.server_count:
                part = _Selection(part.certain, group & is_present, self.server_count)
            selections.append(part)
        return [item for item in selections if not item.pool.all()]

    def _select_fastest(self, candidates: Mask, count: int) -> _Selection:
        """Of the peers that have the lowest rate among the fastest, it takes a random part."""
        slowest_rate = np.sort(self._rates[candidates])[-max(1, count)]
        certain = candidates & (self._rates > slowest_rate)
        pool = candidates & (self._rates == slowest_rate)
        return _Selection(certain, pool, count - int(certain.sum()))

    def _count_largest_cohort(self, ordinals: Indices) -> int:
        """Return the most holders that one cell has of a cohort that can be lost whole."""
        cohorts = self._members.cohort_numbers[ordinals]
        keys = cohorts + len(self._cohort_sizes) * np.arange(len(ordinals))[:, None]
        _, counts = np.unique(keys[self._is_cohort_lost_whole[cohorts]], return_counts=True)
        return int(counts.max(initial=0))


def _bound_sample(
    population: int, lost_count: int, sample_count: int, deviations: int = LOSS_MARGIN_DEVIATIONS
) -> int:
    """Return the hypergeometric mean plus the margin. Integers give every peer the same result."""
    # The variance, times the square of `population`.
    variance = sample_count * lost_count * (population - lost_count) * (population - sample_count)
    margin = math.isqrt(deviations**2 * variance // max(1, population - 1))
    return min((sample_count * lost_count + margin) // population, sample_count, lost_count)


@lru_cache(maxsize=4)
def build_tolerated_loss(
    members: MemberTable, present: PeerSet, server_count: int
) -> ToleratedLoss:
    return ToleratedLoss(members, present, server_count)
