"""Who sends the chunks of a large proposal to whom, if the relay tree would overload an uplink.

The substitute of a lost relay can pass a request on, but a second share of the chunks doubles its
time. So does the role of the proposer on a relay, and a slow proposer delays every peer. Each peer
therefore derives one plan from the request. A node gets the chunks from the sender of its request
if that has capacity, and otherwise from another server. The plan affects speed only. See
journal/decisions/chunk-sources.md.
"""

import bisect
import heapq
from collections.abc import Mapping
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import LOW_BANDWIDTH_KBPS
from tallynet.protocol.placement.relay_tree import ROOT_NODE, RelayTree

# The senders have capacity for so many copies for each 100 receivers. With less, the tree is deep.
CAPACITY_PERCENT = 115
# A proposer keeps its children unless it would take this much longer than the busiest relay.
MAX_ROOT_LOAD_PERCENT = 150
# A plan takes about 3 microseconds for each node, at each level of the tree in turn. In a larger
# fleet, the children of a lost relay choose their sources by themselves.
MAX_NODE_COUNT = 5_000


class _Planner:
    """Builds a tree from the proposer's node, `root`. All peers are named by their nodes."""

    def __init__(
        self,
        tree: RelayTree,
        root: int,
        substitutes: Mapping[int, int],
        rates: list[int],
        copy_kbps: int,
    ) -> None:
        """`rates` is 0 for a peer that cannot send. Each copy needs `copy_kbps` of an uplink."""
        self.sources = {root: root}
        self._tree = tree
        self._root = root
        self._substitutes = substitutes
        self._rates = rates
        self._copy_kbps = copy_kbps
        self._depths = {root: 0}
        self._loads = [0] * len(rates)
        self._senders: list[tuple[tuple[int, ...], int]] = []  # a heap, whose keys can be too low

    def reserve_parents(self, leaves: list[int]) -> None:
        """Give `leaves`, which cannot send, their parents' capacity before any other node."""
        for node in leaves:
            source = self._get_parent_server(node)
            if source != self._root and self._has_capacity(source):
                self.sources[node] = source
                self._loads[source] += 1

    def add_nodes(self, nodes: list[int]) -> None:
        """The last of `nodes` have the slowest links, for which a new connection costs most."""
        nodes = [node for node in reversed(nodes) if node not in self.sources]
        for node in reversed([node for node in nodes if not self._try_parent(node)]):
            self._add_edge(self._select_sender(), node)

    def _try_parent(self, node: int) -> bool:
        parent, source = self._tree.get_parent_node(node), self._get_parent_server(node)
        # The root queues all chunks for the top level at once. Another subtree would start late.
        is_late = source == self._root and parent != ROOT_NODE and node < self._tree.inner_count
        if is_added := self._has_capacity(source) and source in self._depths and not is_late:
            self._add_edge(source, node)
        return is_added

    def _get_parent_server(self, node: int) -> int:
        parent = self._tree.get_parent_node(node)
        return self._root if parent == ROOT_NODE else self._substitutes.get(parent, parent)

    def _has_capacity(self, source: int) -> bool:
        return (self._loads[source] + 1) * self._copy_kbps <= self._rates[source]

    def _add_edge(self, source: int, node: int) -> None:
        self.sources[node], self._depths[node] = source, self._depths[source] + 1
        self._loads[source] += 1
        if self._rates[node]:
            heapq.heappush(self._senders, (self._compute_key(node), node))

    def _compute_key(self, sender: int) -> tuple[int, ...]:
        """Prefer a sender with capacity, then a faster one, then one near the root."""
        rate, load = self._rates[sender], self._loads[sender]
        copy_kbps = min(self._copy_kbps, rate // (load + 1))
        return -copy_kbps, -rate.bit_length(), self._depths[sender], load

    def _select_sender(self) -> int:
        while self._senders:
            key, sender = self._senders[0]
            if key == (current_key := self._compute_key(sender)):
                return sender
            heapq.heapreplace(self._senders, (current_key, sender))
        return self._root


def find_node_server(layout: Layout, node: int, unreachable: PeerSet) -> int:
    """Return the peer that a plan expects to pass the request on to the children of `node`."""
    peers = (peer for peer in layout.iterate_node_candidates(node) if peer not in unreachable)
    return next(peers, layout.ranked[node])


@lru_cache(maxsize=1)
def plan_chunk_sources(layout: Layout, proposer: int, unreachable: PeerSet) -> Mapping[int, int]:
    """Return the source peer of each reachable node, or nothing if the relay tree suffices."""
    tree, placement, ranked = layout.tree, layout.placement, layout.ranked
    root = layout.get_node(proposer)
    if root is None or not root < tree.node_count <= MAX_NODE_COUNT or not tree.inner_count:
        return {}
    unreachable -= PeerSet.from_index(proposer)
    peers = np.asarray(ranked[: tree.node_count])
    is_lost = unreachable.test_indices(peers)
    substitutes = {
        node: layout.get_node(find_node_server(layout, node, unreachable)) or 0
        for node in np.flatnonzero(is_lost[: tree.inner_count]).tolist()
        if tree.get_child_nodes(node)
    }
    root_kbps = placement.get_rate(proposer)
    root_load = len(tree.get_child_nodes(ROOT_NODE)) + len(tree.get_child_nodes(root))
    is_root_slow = 100 * root_load * tree.copy_kbps > MAX_ROOT_LOAD_PERCENT * root_kbps
    if not (substitutes or is_root_slow):
        return {}
    rates = placement.list_rates(np.searchsorted(placement.members.peers, peers).astype(np.int32))
    is_thin = rates < LOW_BANDWIDTH_KBPS
    rates[is_lost | ~(placement.servers & layout.reachable).test_indices(peers)] = 0
    rates[root] = root_kbps
    nodes = np.flatnonzero(~is_lost)
    copy_kbps = _find_copy_rate(rates, len(nodes) * CAPACITY_PERCENT // 100, root_kbps)
    *levels, leaves = np.split(nodes, np.searchsorted(nodes, tree.level_starts[1:]))
    # A thin leaf is the last to finish, and three round trips to a new source would add to that.
    thin_leaves = leaves[is_thin[leaves] & (rates[leaves] < copy_kbps) & (leaves != root)]
    rates[thin_leaves] = 0
    planner = _Planner(tree, root, substitutes, rates.tolist(), copy_kbps)
    planner.reserve_parents(thin_leaves.tolist())
    for level in levels:
        planner.add_nodes(level.tolist())
    planner.add_nodes(sorted(node for node in {*substitutes.values()} if rates[node]))
    planner.add_nodes(leaves.tolist())
    return {node: ranked[source] for node, source in planner.sources.items()}


def _find_copy_rate(rates: NDArray[np.int64], copy_count: int, max_kbps: int) -> int:
    """Return the highest rate in kbit/s at which `rates` can send `copy_count` copies at once."""
    candidates = range(1, max_kbps + 1)
    return max(1, bisect.bisect(candidates, -copy_count, key=lambda kbps: -(rates // kbps).sum()))
