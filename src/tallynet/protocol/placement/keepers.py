"""Which servers store which fragments of a blob.

A blob's hash selects one of `GROUP_COUNT` groups. Each group ranks the servers by a hash, and the
first `GROUP_SIZE` are its *keepers*. A keeper's fragment indices also come from a hash of its peer
index. So a server that joins or leaves changes the share of few others.
"""

import math
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property, lru_cache
from itertools import count, islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.placement.placement import (
    DEFAULT_UPLINK_KBPS,
    TOLERATED_LOSS_PERCENT,
    count_required_fragments,
    mix_integers,
)
from tallynet.protocol.placement.repairers import MAX_SERVER_LOSS_PERCENT
from tallynet.protocol.records.blob import DATA_FRAGMENT_COUNT, WHOLE_INDEX
from tallynet.protocol.records.registry import Registry, compute_share

GROUP_COUNT = 4
GROUP_SIZE = 32
MAX_WHOLE_COPY_COUNT = 7  # in a group of up to this size, each keeper has the blob itself
# If the tolerated loss is likelier than this to leave a group too few keepers, their shares double.
MAX_GROUP_LOSS_PROBABILITY = 1e-5

Shares = Mapping[int, tuple[int, ...]]  # fragment indices by keeper


def get_blob_group(blob_hash: bytes) -> int:
    return blob_hash[0] % GROUP_COUNT


class ToleratedLoss(NamedTuple):
    peer_count: int  # up to `GROUP_SIZE` servers survive a loss that takes only servers
    server_percent: int  # what it takes of more servers, be it random, one cohort or the fastest

    def count_lost_servers(self, server_count: int) -> int:
        if server_count <= GROUP_SIZE:
            return self.peer_count
        return compute_share(server_count, self.server_percent)


@lru_cache(maxsize=1)
def compute_tolerated_loss(registry: Registry) -> ToleratedLoss:
    """Of peers that are equally fast, or of a larger cohort, the loss takes a random part."""
    members = registry.members
    is_acceptor, is_server = map(members.build_mask, (registry.acceptors, registry.servers))
    is_server, lost_count = (
        is_server[is_acceptor],
        len(registry.acceptors) * TOLERATED_LOSS_PERCENT // 100,
    )
    rates = np.where(members.uplink_kbps > 0, members.uplink_kbps, DEFAULT_UPLINK_KBPS)[is_acceptor]
    slowest_rate = np.sort(rates)[-max(1, lost_count)]
    is_faster, is_equal = rates > slowest_rate, rates == slowest_rate
    equal_count = (lost_count - is_faster.sum()) * is_server[is_equal].sum() // is_equal.sum()
    cohorts = members.cohort_numbers[is_acceptor]
    sizes = np.bincount(cohorts)
    cohort_servers = np.bincount(cohorts[is_server], minlength=len(sizes))
    cohort_counts = cohort_servers * np.minimum(sizes, lost_count) // np.maximum(sizes, 1)
    server_count = int(max(is_server[is_faster].sum() + equal_count, cohort_counts.max()))
    percent = 100 * server_count // max(1, len(registry.servers))
    return ToleratedLoss(lost_count, max(TOLERATED_LOSS_PERCENT, percent))


class Keepers:
    def __init__(self, servers: PeerSet, loss: ToleratedLoss) -> None:
        self.servers = servers
        self._loss = loss

    @cached_property
    def groups(self) -> list[Shares]:
        return [self.assign_shares(group, lambda _: True) for group in range(GROUP_COUNT)]

    def get_indices(self, peer: int, blob_hash: bytes) -> tuple[int, ...]:
        return self.groups[get_blob_group(blob_hash)].get(peer, ())

    def is_keeper(self, peer: int) -> bool:
        return any(peer in shares for shares in self.groups)

    def iterate_candidates(self, group: int) -> Iterator[int]:
        """Yield all servers: the keepers, and then their substitutes."""
        return map(int, self._rankings[group])

    def assign_shares(self, group: int, is_available: Callable[[int], bool]) -> Shares:
        peers = list(islice(filter(is_available, self.iterate_candidates(group)), GROUP_SIZE))
        if len(peers) <= MAX_WHOLE_COPY_COUNT:
            return dict.fromkeys(peers, (WHOLE_INDEX,))
        # Any quarter of the group rebuilds a blob.
        share_size = math.ceil(DATA_FRAGMENT_COUNT / math.ceil(len(peers) / 4))
        return _assign_indices(tuple(peers), max(share_size, 2 if self._are_servers_scarce else 1))

    def find_essential_keepers(self, silent: PeerSet) -> PeerSet:
        """Return the silent keepers of a group whose others alone lack the margin.

        That is the tolerated loss, but at least one and at most three quarters of the servers left.
        """
        server_count = len(self.servers - silent)
        lost_count = min(
            self._loss.count_lost_servers(server_count),
            server_count * MAX_SERVER_LOSS_PERCENT // 100,
        )
        for shares in self.groups:
            if peers := silent & PeerSet.from_indices(shares):
                share = shares[peers.get_lowest()]
                required = (
                    1 if WHOLE_INDEX in share else math.ceil(DATA_FRAGMENT_COUNT / len(share))
                )
                present_count = len(shares) - len(peers)
                if _is_loss_likely(server_count, max(1, lost_count), present_count, required):
                    return peers
        return NO_PEERS

    @cached_property
    def _rankings(self) -> list[NDArray[np.uint64]]:
        peers = np.fromiter(self.servers, np.uint64)
        hashes = (mix_integers(np.full_like(peers, group), peers) for group in range(GROUP_COUNT))
        return [peers[np.argsort(values, kind="stable")] for values in hashes]

    @cached_property
    def _are_servers_scarce(self) -> bool:
        """Whether the tolerated loss may leave too few of the keepers that a writer waits for."""
        server_count = len(self.servers)
        if server_count <= GROUP_SIZE:  # the loss of a share of them takes that share of a group
            return False
        stored_count = count_required_fragments(GROUP_SIZE)
        return _is_loss_likely(
            server_count,
            self._loss.count_lost_servers(server_count),
            stored_count,
            DATA_FRAGMENT_COUNT,
        )


def _is_loss_likely(server_count: int, lost_count: int, keeper_count: int, required: int) -> bool:
    """Return whether a random loss of `lost_count` servers may leave under `required` keepers."""
    lost_count = min(lost_count, server_count)
    fatal_count = sum(  # hypergeometric
        math.comb(server_count - lost_count, left) * math.comb(lost_count, keeper_count - left)
        for left in range(min(required, keeper_count + 1))
    )
    limit = MAX_GROUP_LOSS_PROBABILITY if server_count > GROUP_SIZE else 0
    return fatal_count / math.comb(server_count, keeper_count) > limit


@lru_cache(maxsize=2 * GROUP_COUNT)
def _assign_indices(peers: tuple[int, ...], share_size: int) -> Shares:
    """Give each peer its first free indices. The first ones do not depend on `share_size`."""
    shares: dict[int, tuple[int, ...]] = dict.fromkeys(peers, ())
    used: set[int] = set()
    for peer in peers * share_size:
        indices = (mix_integers(peer, probe) % WHOLE_INDEX for probe in count())
        used.add(index := next(index for index in indices if index not in used))
        shares[peer] += (index,)
    return shares


@lru_cache(maxsize=2)
def build_keepers(servers: PeerSet, loss: ToleratedLoss) -> Keepers:
    return Keepers(servers, loss)
