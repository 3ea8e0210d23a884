"""The edges of the relay tree. Its nodes are the acceptors' positions in `Layout.ranked`.

The first nodes are *inner* ones, in levels. Each sender gets children in proportion to its uplink
rate, so that all finish sending a proposal at about the same time. The children are assigned in
turn, so every subtree has peers of each link class. No stored round depends on these edges. See
journal/decisions/relay-tree.md.
"""

import itertools
from collections.abc import Iterator, Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.records.serialization import RemoteProtocolError

ROOT_NODE = -1  # whoever broadcasts acts as this node

_Integers = NDArray[np.int64]


class RelayTree:
    def __init__(
        self,
        node_count: int,
        max_top_count: int,
        root_kbps: int,
        planned_kbps: tuple[int, ...],
        actual_kbps: tuple[int, ...],
    ) -> None:
        """`planned_kbps` has the rate of each inner node in the placement.

        If its owner is replaced, `actual_kbps` can be lower. Only that node's leaves then move.
        """
        self.node_count, self.inner_count = node_count, len(planned_kbps)
        planned = np.array(planned_kbps, np.int64)
        actual = np.minimum(planned, np.array(actual_kbps, np.int64))
        root_share = -(-node_count * root_kbps // (root_kbps + sum(planned_kbps)))
        top_limit = min(max_top_count, max(2, root_share))
        starts = _split_levels(self.inner_count, top_limit)
        parents = np.full(node_count, ROOT_NODE, np.int64)
        for first, start, stop in zip(starts, starts[1:], starts[2:], strict=False):
            loads = np.zeros(start - first, np.int64)
            parents[start:stop] = first + _assign_children(
                planned[first:start], loads, stop - start
            )
        if self.inner_count:
            # With one inner level, the root has capacity for the leaves that rank first.
            first_leaf = self.inner_count if len(starts) > 2 else top_limit
            parents[first_leaf:] = self._assign_leaves(parents, first_leaf, planned, actual)
        self._parents = parents.astype(np.int32)
        self._children = np.argsort(parents, kind="stable").astype(np.int32)
        child_counts = np.bincount(parents + 1, minlength=self.inner_count + 1)
        self._child_offsets: list[int] = [0, *itertools.accumulate(child_counts.tolist())]
        # The time in which the busiest sender passes one byte to each of its children.
        self.seconds_per_byte = float((child_counts * 8 / 1000 / [root_kbps, *actual]).max())
        self.copy_kbps = round(8 / 1000 / self.seconds_per_byte)  # the rate of each such copy
        self.level_starts = starts  # the last is that of the leaves
        self._levels = [
            list(filter(self.get_child_nodes, range(start, stop)))
            for start, stop in itertools.pairwise(starts)
        ]
        self._standbys = dict(self._iterate_standbys())
        self._standby_duties: dict[int, list[int]] = {}
        for node, standby in self._standbys.items():
            self._standby_duties.setdefault(standby, []).append(node)
        self.list_subtree = lru_cache(maxsize=4 * max_top_count)(self._list_subtree)

    def check_node(self, node: int) -> None:
        if node >= self.node_count:
            raise RemoteProtocolError(f"node is {node}; the tree has {self.node_count}")

    def get_child_nodes(self, node: int) -> Sequence[int]:
        """Return them in ascending order, and so the inner ones first."""
        if node >= self.inner_count:
            return ()
        return self._children.data[self._child_offsets[node + 1] : self._child_offsets[node + 2]]

    def get_parent_node(self, node: int) -> int:
        parent: int = self._parents.item(node)
        return parent

    def get_standby_node(self, node: int) -> int:
        """Return the inner node whose owner also connects to the children of inner node `node`.

        It is the nearest relay of the level, which has a similar rate and another parent.
        """
        return self._standbys.get(node, node)

    def list_standby_children(self, node: int) -> list[int]:
        """Return the nodes of which `node` is the standby parent. The top level forms a ring."""
        top_count = self._child_offsets[1]
        children = [(node + 1) % top_count] if node < top_count else []
        for other in self._standby_duties.get(node, ()):
            children += self.get_child_nodes(other)
        return children

    def list_other_parents(self, node: int) -> list[int]:
        """Return the other relays of the parent's level. Each sibling's list starts elsewhere."""
        parent = self.get_parent_node(node)
        level = next(relays for relays in self._levels if parent in relays)
        others = [relay for relay in level if relay != parent]
        offset = list(self.get_child_nodes(parent)).index(node) % max(1, len(others))
        return others[offset:] + others[:offset]

    def find_silent_nodes(self, has_responded: NDArray[np.bool_]) -> PeerSet:
        """Return the nodes that have children, none of which `has_responded`."""
        is_silent = np.diff(self._child_offsets) > 0
        is_silent[self._parents[has_responded] + 1] = False
        return PeerSet.from_mask(is_silent[1:])

    def _list_subtree(self, node: int) -> NDArray[np.int32]:
        """Return `node` and the nodes below it, level by level."""
        nodes = [node]
        for parent in nodes:
            nodes += self.get_child_nodes(parent)
        return np.array(nodes, np.int32)

    def _iterate_standbys(self) -> Iterator[tuple[int, int]]:
        """Yield each node that has children, and its standby."""
        for relays in self._levels:
            yield from zip(relays, [*relays[:2][-1:], *relays], strict=False)

    def _assign_leaves(
        self, parents: _Integers, first_leaf: int, planned: _Integers, actual: _Integers
    ) -> _Integers:
        """Return the parent of each node from `first_leaf` on. `parents` has the earlier ones."""
        loads = np.bincount(parents[:first_leaf] + 1, minlength=len(planned) + 1)[1:]
        assigned = _assign_children(planned, loads, max(0, self.node_count - first_leaf))
        is_moved = np.zeros(len(assigned), np.bool_)
        for node in np.flatnonzero(actual < planned):
            leaves = np.flatnonzero(assigned == node)
            kept_count = (loads[node] + len(leaves)) * actual[node] // planned[node] - loads[node]
            is_moved[leaves[max(0, kept_count) :]] = True
        loads += np.bincount(assigned[~is_moved], minlength=len(planned))
        assigned[is_moved] = _assign_children(actual, loads, int(is_moved.sum()))
        return assigned


def _split_levels(inner_count: int, max_fanout: int) -> list[int]:
    """Return the bounds of as few levels as `max_fanout` allows, with the lowest equal fan-out."""

    def list_bounds(fanout: int) -> list[int]:
        bounds = [0]
        while bounds[-1] < inner_count:
            bounds.append(min(inner_count, fanout * (bounds[-1] + 1)))
        return bounds

    return min(map(list_bounds, range(2, max_fanout + 1)), key=len)


def _assign_children(rates: _Integers, loads: _Integers, count: int) -> _Integers:
    """Give each of `count` children in turn to the sender that would finish first with it.

    The senders already have `loads` children. The result is the same on every platform.
    """
    total = count + int(loads.sum()) + len(rates)
    limits = np.maximum(0, total * rates // rates.sum() + 1 - loads)
    senders = np.repeat(np.arange(len(rates)), limits)
    ranks = np.arange(len(senders)) - np.repeat(np.cumsum(limits) - limits, limits)
    finish_times = ((loads[senders] + ranks + 1) << 32) // rates[senders]
    return senders[np.argsort(finish_times, kind="stable")[:count]].astype(np.int64)
