"""Which servers store which fragments of a blob.

The servers are ranked by a hash, and the first ones are the *keepers*: as many as the tolerated
loss requires. A keeper's fragment indices also come from a hash of its peer index. So a server that
joins or leaves changes the share of few others. See journal/decisions/blobs.md.
"""

import bisect
import math
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property, lru_cache, partial
from itertools import count, islice
from typing import NamedTuple

import numpy as np

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.placement.placement import count_required_fragments, mix_integers
from tallynet.protocol.placement.tolerated_loss import (
    MAX_SERVER_LOSS_PERCENT,
    TOLERATED_LOSS_PERCENT,
    build_tolerated_loss,
    count_lost_peers,
)
from tallynet.protocol.records.blob import DATA_FRAGMENT_COUNT, FRAGMENT_INDICES, WHOLE
from tallynet.protocol.records.registry import Registry, compute_fraction

MAX_WHOLE_COPY_COUNT = 7  # of up to this many servers, each has the blob itself
MAX_SMALL_GROUP_SIZE = 32  # of up to this many, each is a keeper, and any quarter rebuilds a blob
MAX_LOSS_PROBABILITY = 1e-6  # that the tolerated loss leaves too few keepers of a larger fleet
MIN_STORED_FRAGMENT_COUNT = 60  # slack for a larger loss: any 40% of the keepers rebuild a blob

Shares = Mapping[int, bytes]  # fragment indices by keeper


class KeeperLoss(NamedTuple):
    """What the tolerated loss takes of a group of servers that is selected by a hash."""

    acceptor_count: int
    server_percent: int  # what it takes of the servers at most, as one cohort or the fastest peers
    # If not 0, it takes any this many servers of a small group, however many are absent.
    fixed_server_count: int = 0

    @property
    def peer_count(self) -> int:
        return count_lost_peers(self.acceptor_count)

    def count_lost_servers(self, server_count: int) -> int:
        lost_count = compute_fraction(server_count, self.server_percent)
        return min(lost_count, server_count * MAX_SERVER_LOSS_PERCENT // 100)


@lru_cache(maxsize=2)
def compute_keeper_loss(registry: Registry, servers: PeerSet) -> KeeperLoss:
    percent = build_tolerated_loss(registry.table, servers, len(servers)).expected_server_percent
    return KeeperLoss(len(registry.acceptors), max(TOLERATED_LOSS_PERCENT, percent))


class Keepers:
    def __init__(self, servers: PeerSet, loss: KeeperLoss) -> None:
        self.servers = servers
        self._loss = loss

    @cached_property
    def ranking(self) -> list[int]:
        """All servers: the keepers, and then their substitutes."""
        peers = np.fromiter(self.servers, np.uint64)
        hashes = mix_integers(np.zeros_like(peers), peers)
        return list(map(int, peers[np.argsort(hashes, kind="stable")]))

    @cached_property
    def shares(self) -> Shares:
        keeper_count, share_size = _plan_group(len(self.servers), self._loss)
        return _assign_indices(self.ranking[:keeper_count], share_size, {})

    def assign_shares(self, is_available: Callable[[int], bool]) -> Shares:
        """Return the shares of the available keepers, and of a substitute for each other one.

        If there are too few substitutes, the shares grow.
        """
        peers = list(islice(filter(is_available, self.ranking), len(self.shares)))
        if peers == list(self.shares):
            return self.shares
        server_count = len(self.servers if len(peers) == len(self.shares) else peers)
        keeper_count, share_size = _plan_group(server_count, self._loss)
        return _assign_indices(peers[:keeper_count], share_size, self.shares)

    def survives_loss(self, lost_count: int, silent: PeerSet = NO_PEERS) -> bool:
        """Return whether a blob survives the loss of `silent` and of `lost_count` other servers."""
        server_count, share = len(self.servers - silent), next(iter(self.shares.values()))
        required_count = 1 if share == WHOLE else math.ceil(DATA_FRAGMENT_COUNT / len(share))
        keeper_count = len(PeerSet.from_indices(self.shares) - silent)
        probability = _compute_loss_probability(
            server_count, min(server_count, lost_count), keeper_count, required_count
        )
        return probability <= (MAX_LOSS_PROBABILITY if server_count > MAX_SMALL_GROUP_SIZE else 0)


@lru_cache(maxsize=4)
def _plan_group(server_count: int, loss: KeeperLoss) -> tuple[int, int]:
    """Return the number of keepers, and the number of fragments in a share."""
    if server_count <= MAX_SMALL_GROUP_SIZE:
        required_count = max(1, math.ceil(server_count / 4))
        if server_count > loss.fixed_server_count:  # otherwise no share size survives it
            required_count = min(required_count, server_count - loss.fixed_server_count)
        return server_count, math.ceil(DATA_FRAGMENT_COUNT / required_count)
    populations = (
        (loss.acceptor_count, loss.peer_count),
        (server_count, loss.count_lost_servers(server_count)),
    )

    def is_safe(keeper_count: int, share_size: int) -> bool:
        stored_count = count_required_fragments(keeper_count)  # a writer waits for no more
        required_count = math.ceil(DATA_FRAGMENT_COUNT / share_size)
        return keeper_count * share_size >= MIN_STORED_FRAGMENT_COUNT and all(
            _compute_loss_probability(*item, stored_count, required_count) <= MAX_LOSS_PROBABILITY
            for item in populations
        )

    for share_size in range(1, len(FRAGMENT_INDICES) // MAX_SMALL_GROUP_SIZE + 1):
        counts = range(
            MAX_SMALL_GROUP_SIZE, min(server_count, len(FRAGMENT_INDICES) // share_size) + 1
        )
        position = bisect.bisect_left(counts, True, key=partial(is_safe, share_size=share_size))
        if position < len(counts):
            return counts[position], share_size
    raise AssertionError(f"no group of {server_count} servers survives {loss}")


def _compute_loss_probability(
    peer_count: int, lost_count: int, keeper_count: int, required_count: int
) -> float:
    """Return that of a random loss which leaves under `required_count` keepers."""
    fatal_count = sum(  # hypergeometric
        math.comb(peer_count - lost_count, left) * math.comb(lost_count, keeper_count - left)
        for left in range(min(required_count, keeper_count + 1))
    )
    return fatal_count / math.comb(peer_count, keeper_count)


def _assign_indices(peers: Sequence[int], share_size: int, initial: Shares) -> Shares:
    """Extend the `initial` share of each peer by its first free indices, up to `share_size`."""
    has_enough_indices = len(peers) * share_size <= len(FRAGMENT_INDICES)
    if len(peers) <= MAX_WHOLE_COPY_COUNT or not has_enough_indices or WHOLE in initial.values():
        return dict.fromkeys(peers, WHOLE)
    shares = {peer: initial.get(peer, b"") for peer in peers}
    used = set(b"".join(shares.values()))
    for peer in [*peers] * share_size:
        if len(shares[peer]) < share_size:
            hashes = (mix_integers(peer, probe) for probe in count(len(shares[peer])))
            indices = (FRAGMENT_INDICES[value % len(FRAGMENT_INDICES)] for value in hashes)
            used.add(index := next(index for index in indices if index not in used))
            shares[peer] += bytes([index])
    return shares


@lru_cache(maxsize=2)
def build_keepers(servers: PeerSet, loss: KeeperLoss) -> Keepers:
    return Keepers(servers, loss)
