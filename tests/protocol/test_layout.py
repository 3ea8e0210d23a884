import hashlib
import math
from collections import Counter
from itertools import islice
from random import Random

import numpy as np
import pytest

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Member, Removal, Settings
from tallynet.protocol.placement.delegation import get_delegates
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.placement import PLACEMENT_VERSION, Placement
from tallynet.protocol.placement.task_graph import Task, TaskGraph, TaskKind
from tallynet.protocol.records.registry import Phones, Registry
from tallynet.protocol.records.uplinks import decode_uplinks
from tallynet.simulation.scenario import build_member

DEFAULT_SETTINGS = Settings()
UPLINKS_KBPS = [256] * 2 + [1_000] * 5 + [5_000] * 3


def build_registry(peer_count):
    return Registry(
        tuple(Member(index, b"", "", 0, UPLINKS_KBPS[index % 10]) for index in range(peer_count))
    )


def build_layout(registry, absent=(), absent_at_rebalance=(), settings=DEFAULT_SETTINGS):
    placement = Placement(
        settings, registry, registry.indices - PeerSet.from_indices(absent_at_rebalance)
    )
    return Layout(settings, placement, registry.indices - PeerSet.from_indices(absent))


def is_relay(layout, peer):
    return bool(layout.tree.get_child_nodes(layout.get_node(peer)))


def list_connections(layout):
    """Return the relay edges, the task edges and the edges from voters to their cell leaders."""
    graph, ranked = TaskGraph(DEFAULT_SETTINGS, layout), layout.ranked
    return (
        {
            (ranked[layout.tree.get_parent_node(node)], ranked[node])
            for node in range(6, len(ranked))
        },
        {(peer, consumer) for peer in ranked for consumer in graph.list_consuming_peers(peer, 2)},
        {(voter, next(layout.get_cell(voter).iterate_leaders(2))) for voter in ranked},
    )


def count_covered_cells(graph, task, start, stop):
    """Return how often each (cell, probe) contributes to the given rows of `task`."""
    if graph.get_kind(task) is TaskKind.COUNT:
        return Counter((task.group, probe) for probe in range(start, stop))
    counts = Counter()
    for edge in graph.list_inputs(task):
        assert (task, edge) in graph.list_consumers(edge.task)
        if (first := max(start, edge.start)) < (last := min(stop, edge.stop)):
            counts += count_covered_cells(graph, edge.task, first, last)
    return counts


@pytest.mark.parametrize("seed", range(40))
def test_each_voter_and_probe_reaches_the_root_exactly_once(seed):
    random = Random(seed)
    settings = Settings(
        probe_count=random.choice([1, 7, 100]),
        holders_per_cell=random.choice([1, 3, 8, 96]),
        merge_radix=random.choice([2, 5, 32]),
        gather_radix=random.choice([2, 64]),
    )
    registry = build_registry(random.choice([1, 2, 5, 40, 200]))
    absent = [index for index in registry.members if index and random.random() < 0.2]
    layout = build_layout(registry, absent, absent, settings)
    graph = TaskGraph(settings, layout)

    assert sorted(voter for cell in layout.cells for voter in cell.voters) == [*registry.members]
    assert not any(holder in absent for cell in layout.cells for holder in cell.holders)
    counts = count_covered_cells(graph, graph.root, 0, settings.probe_count)
    assert len(counts) == len(layout.cells) * settings.probe_count
    assert set(counts.values()) == {1}


def test_rebalance_without_one_holder_moves_few_voters_to_another_cell():
    registry = build_registry(1_000)
    before, after = build_layout(registry), build_layout(registry, [9], absent_at_rebalance=[9])
    moved = [v for v in registry.members if before.get_cell(v).index != after.get_cell(v).index]
    # The bound depends on the number of cells, and not on their size.
    assert len(moved) <= len(before.cells) ** 2 < len(before.cells[0].voters)


def test_churn_keeps_the_cells_and_most_connections():
    registry, random = build_registry(6_000), Random(0)
    before, after = (build_layout(registry, random.sample(range(6_000), 60)) for _ in "ab")
    assert [cell.voters for cell in before.cells] == [cell.voters for cell in after.cells]
    for old, new in zip(list_connections(before), list_connections(after), strict=True):
        assert len(new - old) < 0.1 * len(new)


@pytest.mark.parametrize("seed", range(20))
def test_unreachable_peers_have_no_role_and_cells_stay_durable(seed):
    random = Random(seed)
    registry = build_registry(random.choice([100, 300, 1_000]))
    peers = list(registry.members)
    absent, absent_at_rebalance = (random.sample(peers, len(peers) // 25) for _ in "ab")
    layout = build_layout(registry, absent, absent_at_rebalance)

    assert layout.has_enough_replacements()
    sources = {peer for now in range(0, 50_000, 120) for peer in layout.iterate_sources(0, now)}
    assert sorted(layout.ranked) == sorted(sources) == peers
    inner_nodes = [node for node in range(len(peers)) if layout.tree.get_child_nodes(node)]
    servers = {layout.ranked[node] for node in inner_nodes}
    servers |= {peer for offset in peers for peer in islice(layout.iterate_workers(offset), 4)}
    servers |= {holder for cell in layout.cells for holder in cell.holders}
    assert servers.isdisjoint(absent)
    for cell in layout.cells:
        assert len(cell.holders) == layout.placement.cell_holder_count
        assert cell.required_fragment_count - len(cell.voters) * 3 // 10 >= cell.slice_count


@pytest.mark.parametrize("height", [2, 16, 100, 1_000])
def test_leaders_and_the_proposer_are_fast_and_neither_relay_nor_merge(height):
    registry = build_registry(1_000)
    layout = build_layout(registry)
    graph = TaskGraph(DEFAULT_SETTINGS, layout)
    leaders = {next(cell.iterate_leaders(height)) for cell in layout.cells}
    leaders.add(next(layout.iterate_proposers(height)))
    mergers = [
        next(graph.iterate_executors(e.task, height)) for e in graph.list_read_edges(0, 50_000)
    ]
    assert len(leaders) == len(layout.cells) + 1
    assert {registry.members[peer].uplink_kbps for peer in leaders} == {5_000}
    assert leaders.isdisjoint(mergers) and not any(is_relay(layout, peer) for peer in leaders)
    relay_counts = [sum(is_relay(layout, peer) for peer in cell.voters) for cell in layout.cells]
    assert 0 < max(relay_counts) <= min(relay_counts) + 1


@pytest.mark.parametrize("height", [2, 16, 100])
def test_first_backup_leader_is_fast_and_the_next_ones_are_not_low_bandwidth(height):
    registry = build_registry(1_000)
    lost_leader = next(build_layout(registry).cells[0].iterate_leaders(height))
    cell = build_layout(registry, [lost_leader]).cells[0]
    uplinks = [registry.members[peer].uplink_kbps for peer in cell.iterate_leaders(height)]
    assert registry.members[cell.holders[-1]].uplink_kbps == 256
    assert uplinks[:2] == [5_000, 5_000] and min(uplinks[:20]) > 256


def test_substitutes_of_relays_are_fast_and_spread_over_other_peers():
    registry = build_registry(1_000)
    layout = build_layout(registry)
    inner_nodes = [node for node in range(1_000) if layout.tree.get_child_nodes(node)]
    candidates = [list(islice(layout.iterate_node_candidates(n), 2, 10)) for n in inner_nodes]
    substitutes = {peer for peers in candidates for peer in peers}
    assert {registry.members[peer].uplink_kbps for peer in substitutes} == {5_000}
    assert not any(is_relay(layout, peers[0]) for peers in candidates)
    standbys = [list(islice(layout.iterate_node_candidates(node), 2))[1] for node in inner_nodes]
    assert {registry.members[peer].uplink_kbps for peer in standbys} == {5_000}
    assert max(Counter(standbys).values()) <= 2
    assert next(layout.iterate_proposers(2)) not in standbys
    assert next(layout.iterate_proposers(2)) not in substitutes
    for peers in zip(
        *candidates, strict=True
    ):  # the substitutes of one rank share the nodes evenly
        assert max(Counter(peers).values()) == math.ceil(len(peers) / len(set(peers))) <= 2


@pytest.mark.parametrize("peer_count", [1, 2, 7, 8, 45, 300, 1_000])
def test_standby_parent_is_connected_to_the_children_and_shares_no_ancestor(peer_count):
    layout = build_layout(build_registry(peer_count))

    def find_top_node(node):
        parent = layout.tree.get_parent_node(node)
        return node if parent < 0 else find_top_node(parent)

    for node in range(6, peer_count):
        parent = layout.tree.get_parent_node(node)
        standby = layout.tree.get_standby_node(parent)
        assert node in layout.tree.list_standby_children(standby)
        if peer_count == 1_000:
            assert (
                list(islice(layout.iterate_node_candidates(parent), 2))[1] == layout.ranked[standby]
            )
            assert find_top_node(standby) != find_top_node(parent)


@pytest.mark.parametrize("absent_count", [0, 3])
def test_every_holder_with_a_free_uplink_relays_if_servers_are_scarce(absent_count):
    members = [Member(i, b"", "", 0, UPLINKS_KBPS[i % 10], 0, "", i < 50) for i in range(1_000)]
    registry = Registry(tuple(members))
    absent = list(build_layout(registry).ranked[:absent_count])
    layout = build_layout(registry, absent)

    child_counts = {p: len(layout.tree.get_child_nodes(layout.get_node(p))) for p in range(50)}
    leader, proposer = layout.cells[0].get_first_leader(2), next(layout.iterate_proposers(2))
    assert not any(child_counts[peer] for peer in (proposer, *(absent or [leader])))
    copies_per_mbit = [1_000 * count / members[p].uplink_kbps for p, count in child_counts.items()]
    assert sum(map(bool, copies_per_mbit)) >= 32 and max(copies_per_mbit) <= 14


def test_relay_tree_has_the_acceptors_and_no_phone():
    members = [
        build_member(i, accepts_inbound=i < 9, is_intermittent=i >= 12) for i in range(5_000)
    ]
    layout = build_layout(Registry(tuple(members)), absent_at_rebalance=[0, 11])

    assert set(layout.ranked[: layout.tree.node_count]) == set(range(12))
    assert layout.tree.inner_count == 1


@pytest.mark.parametrize("height", [2, 16, 32, 48])
def test_no_low_bandwidth_peer_proposes_if_every_server_is_a_worker(height):
    members = [Member(i, b"", "", 0, UPLINKS_KBPS[i % 10], 0, "", i < 10) for i in range(200)]
    layout = build_layout(Registry(tuple(members)))

    assert members[layout.ranked[layout.placement.worker_count - 1]].uplink_kbps == 256
    assert members[next(layout.iterate_proposers(height))].uplink_kbps >= 1_000


def test_fanout_grows_until_every_relay_is_fast():
    members = [
        Member(i, b"", "", 0, UPLINKS_KBPS[i % 10], 0, "", i % 50 < 20) for i in range(1_000)
    ]
    layout = build_layout(Registry(tuple(members)))
    assert {member.uplink_kbps for member in members if is_relay(layout, member.index)} == {5_000}


@pytest.mark.parametrize("peer_count", [100, 300, 1_000, 3_000])
@pytest.mark.parametrize("inbound_percent", [20, 40, 60])
def test_proposer_does_not_relay_and_is_fast_if_the_relays_are(peer_count, inbound_percent):
    members = [
        Member(i, b"", "", 0, UPLINKS_KBPS[i % 10], 0, "", i % 50 < inbound_percent // 2)
        for i in range(peer_count)
    ]
    layout = build_layout(Registry(tuple(members)))
    slowest_kbps = min(m.uplink_kbps for m in members if is_relay(layout, m.index))
    proposer = next(layout.iterate_proposers(2))
    assert not is_relay(layout, proposer) and members[proposer].uplink_kbps >= slowest_kbps


@pytest.mark.parametrize("absent_count", [0, 10, 45])
def test_each_slice_has_two_holders_and_none_substitutes_twice(absent_count):
    cell = build_layout(build_registry(1_000)).cells[0]
    absent = PeerSet.from_indices(Random(0).sample(cell.holders, absent_count))
    for index in range(cell.slice_count):
        assert sorted(cell.iterate_fragment_holders(index)) == sorted(cell.holders)
        assert len(set(cell.list_slice_holders(index, absent)) - set(absent)) == 2
    assigned = cell.assign_fragments(absent)
    assert sorted(assigned) == list(range(len(cell.holders)))
    assert max(Counter(assigned.values()).values()) <= 2 and set(absent).isdisjoint(
        assigned.values()
    )


def test_cell_without_replacements_shrinks_to_its_minimum():
    registry = Registry(tuple(Member(index, b"", "", 0) for index in range(960)))
    holders = build_layout(registry).cells[0].holders
    layout = build_layout(registry, holders[:4])
    assert layout.has_enough_replacements()
    assert layout.cells[0].holders[4:34] == holders[4:34]
    assert sorted(layout.cells[0].holders) == sorted(holders[4:])
    assert not build_layout(registry, holders[:5]).has_enough_replacements()


@pytest.mark.parametrize("peer_count", [1, 5, 200])
def test_consuming_peers_are_the_first_executors_of_the_consumers(peer_count):
    settings = Settings(probe_count=100, holders_per_cell=8, merge_radix=4, gather_radix=2)
    layout = build_layout(build_registry(peer_count), range(7, peer_count, 50), (), settings)
    graph, edges = TaskGraph(settings, layout), set()
    tasks = [graph.root]
    for task in tasks:
        for edge in graph.list_inputs(task):
            edges.add(tuple(next(graph.iterate_executors(t, 2)) for t in (edge.task, task)))
            tasks += [] if edge.task in tasks else [edge.task]
    assert edges == {(p, c) for p in layout.ranked for c in graph.list_consuming_peers(p, 2)}


def test_delegates_are_fast_and_evenly_loaded():
    registry = build_registry(1_000)
    layout = build_layout(registry)
    cell = layout.cells[0]
    delegates = get_delegates(layout, cell, height=2)
    assert {registry.members[voter].uplink_kbps for voter in delegates} == {256, 1_000}
    assert {registry.members[peer].uplink_kbps for peer in delegates.values()} == {5_000}
    loads = [count + is_relay(layout, peer) for peer, count in Counter(delegates.values()).items()]
    assert max(loads) - min(loads) <= 1
    assert next(cell.iterate_leaders(2)) not in delegates.values()


def test_only_the_voters_of_an_absent_or_leading_delegate_move():
    registry = build_registry(1_000)
    layout = build_layout(registry)
    cell = layout.cells[0]
    original = get_delegates(layout, cell, height=2)
    absent = [cell.get_first_leader(2), *cell.holders[:3]]
    layout = build_layout(registry, absent=absent, absent_at_rebalance=[])
    cell = layout.cells[0]
    delegates = get_delegates(layout, cell, height=2)

    unavailable = {*absent, cell.get_first_leader(2)}
    assert not unavailable.intersection(delegates.values())
    assert all(delegates[v] == peer for v, peer in original.items() if peer not in unavailable)
    assert max(Counter(delegates.values()).values()) <= max(Counter(original.values()).values()) + 1


def test_fast_spares_replace_absent_workers_where_fast_inbound_peers_are_scarce():
    rates = [5_000] * 110 + [1_000] * 290
    members = [Member(i, b"", "", 0, rate) for i, rate in enumerate(rates)]
    members += [build_member(i, accepts_inbound=False) for i in range(400, 1_000)]
    registry = Registry(tuple(members))
    absent = build_layout(registry).ranked[:5]
    layout = build_layout(registry, absent)

    workers = layout.ranked[: layout.placement.worker_count]
    assert {registry.members[peer].uplink_kbps for peer in workers} == {5_000}


def test_slow_replacement_neither_leads_nor_stands_by():
    members = [
        build_member(i, uplink_kbps=5_000 if i < 35 else 1_000, accepts_inbound=i < 100)
        for i in range(300)
    ]
    registry = Registry(tuple(members))
    cell = build_layout(registry).cells[0]
    cell = build_layout(registry, [cell.get_first_leader(2), cell.holders[cell.slice_count]]).cells[
        0
    ]

    assert len(cell.slow_holders) == 2
    standbys = [cell.list_slice_holders(i, PeerSet())[1] for i in range(cell.slice_count)]
    assert not cell.slow_holders.intersection([cell.get_first_leader(2), *standbys])


def test_fast_holders_stand_by_although_they_are_fewer_than_the_slices():
    members = tuple(build_member(i, uplink_kbps=UPLINKS_KBPS[i % 10]) for i in range(125))
    registry = Registry(members)
    placement = Placement(DEFAULT_SETTINGS, registry, registry.indices, PLACEMENT_VERSION)
    (cell,) = Layout(DEFAULT_SETTINGS, placement, registry.indices).cells
    absent = PeerSet.from_indices(cell.holders[::3])
    substitutes = [
        cell.list_slice_holders(index, absent)[0] for index in range(0, cell.slice_count, 3)
    ]

    assert cell.high_bandwidth_count < cell.slice_count
    assert {members[peer].uplink_kbps for peer in substitutes} == {max(UPLINKS_KBPS)}
    assert max(Counter(substitutes).values()) <= 3


def test_overstated_hint_does_not_draw_most_votes_to_one_delegate():
    members = tuple(
        Member(i, b"", "", 0, UPLINKS_KBPS[i % 10] if i else 50_000) for i in range(120)
    )
    layout = build_layout(Registry(members))
    loads = Counter(get_delegates(layout, layout.cells[0], height=2).values())
    assert loads[0] <= 2 * max(count for peer, count in loads.items() if peer != 0)


def test_layout_is_unchanged():
    """Stored fragments and tally digests are found through the layout, so it is a disk format."""
    registry = build_registry(1_000)
    layout = build_layout(registry, absent=range(20, 70), absent_at_rebalance=range(50))
    graph = TaskGraph(Settings(), layout)
    cells = [(cell.holders, cell.other_voters, cell.slice_count) for cell in layout.cells]
    digest = hashlib.sha256(repr((cells, graph.tally_part_starts)).encode()).hexdigest()
    assert graph.root == Task(4, 0, 0)
    assert digest[:16] == "2774721ca15fd57e"


def build_sparse_layout():
    """Return the layout of 300 peers with indices up to 1,046,500, after joins and removals."""
    members = [
        build_member(3_500 * number, UPLINKS_KBPS[number % 10], "ab"[number % 2], number % 7 != 6)
        for number in range(300)
    ]
    removals = [Removal(member.index) for member in members[::25]]
    rates = decode_uplinks({member.index: 64 for member in members[::9]})
    registry = Registry(
        Registry(members[:100]).table.apply_changes(
            members[:99:-1], (r.index for r in removals), rates
        )
    )
    indices = list(registry.members)
    return build_layout(registry, absent=indices[10:30], absent_at_rebalance=indices[:20])


def test_layout_with_unused_indices_is_unchanged():
    layout = build_sparse_layout()
    cells = [(cell.holders, cell.other_voters, cell.slice_count) for cell in layout.cells]
    orders = list(layout.ranked), list(layout.iterate_repairers(2, 0, 0))
    part_starts = TaskGraph(Settings(), layout).tally_part_starts
    digest = hashlib.sha256(repr((cells, orders, part_starts)).encode()).hexdigest()
    assert digest[:16] == "595b1c95676b7dbf"


def test_no_array_has_elements_for_unused_indices():
    layout = build_sparse_layout()
    members = layout.placement.registry.members
    lengths = [
        len(value)
        for owner in (members, layout.placement, layout, layout.cells)
        for value in vars(owner).values()
        if isinstance(value, np.ndarray | memoryview)
    ]
    assert max(lengths) == len(members)


@pytest.mark.parametrize(("phone_count", "slice_count"), [(999, 2), (1_000_000, 4)])
def test_phones_change_no_role_and_are_spread_over_the_cells(phone_count, slice_count):
    def build_placement(settings, phones):
        registry = Registry(map(build_member, range(18)), Phones(phones))
        return Placement(settings, registry, registry.acceptors, PLACEMENT_VERSION)

    settings, phones = Settings(holders_per_cell=9), PeerSet.from_range(18, 18 + phone_count)
    placement = build_placement(settings, phones)
    assert (placement.cell_count, placement.slice_count) == (2, slice_count)
    assert placement.ranked.tolist() == build_placement(settings, PeerSet()).ranked.tolist()
    cells = [placement.collect_voters(PeerSet.from_index(index)) for index in range(2)]
    assert cells[0] | cells[1] == placement.registry.indices and not cells[0] & cells[1]
    assert abs(len(cells[0]) - len(cells[1])) <= 1
    layout = Layout(settings, placement, placement.reachable)
    assert all(voter in cells[layout.get_cell(voter).index] for voter in range(1_000))
    assert layout.get_cell(18 + phone_count) is None
