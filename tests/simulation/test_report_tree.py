"""The forwarders between the cell leaders and the proposer."""

from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.reports import CellReport, CloseRequest, ClosingStage, InputLost
from tallynet.protocol.records.progress import Progress
from tallynet.protocol.services.routing.router import Router
from tallynet.simulation.network import Cut
from tests.simulation.support import (
    admit_votes,
    allow_undersized_cells,
    count_sent_messages,
    deliver_message,
    run_round,
    start_network,
    submit_votes,
)

PEER_COUNT = 48
CELL_COUNT = 8
TOP_LEVEL = 3


@pytest.fixture
def simulation():
    return start_network(PEER_COUNT, holders_per_cell=PEER_COUNT // CELL_COUNT, merge_radix=2)


def list_path(simulation, cell_index):
    """Return the peers from a cell's leader to the proposer."""
    peer = simulation.nodes[0].process.peer
    router = Router(peer._environment, peer._detector, simulation.chain.epoch)
    return [next(router.iterate_candidates(level, cell_index)) for level in range(TOP_LEVEL + 1)]


def test_each_level_has_at_most_radix_senders(simulation):
    senders = defaultdict(set)

    def record_frame(process, destination, frame):
        for message in frame:
            if isinstance(message, CellReport):
                level = message.level
                senders[level, min(message.cells) // 2**level, destination].add(process.index)

    simulation.hooks.on_send.append(record_frame)
    assert len(run_round(simulation, range(PEER_COUNT)).counted) == PEER_COUNT
    assert {level for level, _, _ in senders} == {1, 2, TOP_LEVEL}
    assert max(map(len, senders.values())) == 2


@pytest.mark.parametrize("cell_index", [0, 3, 6])
@pytest.mark.parametrize("level", range(TOP_LEVEL))
def test_cut_link_between_two_levels_does_not_stall_the_round(simulation, level, cell_index):
    lower, upper = list_path(simulation, cell_index)[level : level + 2]
    cut = Cut(PeerSet.from_indices([lower]), PeerSet.from_indices({upper} - {lower}))
    simulation.network.cuts.append(cut)
    assert len(run_round(simulation, range(PEER_COUNT)).counted) >= PEER_COUNT - 1


def test_directive_arrives_once_on_the_usual_route(simulation):
    submit_votes(simulation, [0])
    simulation.scheduler.advance_time(60)  # the retransmissions have their longest interval now
    message_counts = count_sent_messages(simulation)
    # Ticks lengthen the interval, so a window that began at an arbitrary time could be empty.
    interval = simulation.scenario.timing.max_retry_delay_seconds
    simulation.wait_until(lambda: message_counts[CloseRequest] > 0, 2 * interval, "a request")
    simulation.scheduler.advance_time(interval - 0.5)
    assert 0 < message_counts[CloseRequest] <= 2 * CELL_COUNT - 2  # one for each edge of the tree


def test_copies_of_a_report_do_not_multiply_while_proposers_are_blocked(monkeypatch):
    allow_undersized_cells(monkeypatch)
    simulation = start_network(16, holders_per_cell=1, merge_radix=2)
    simulation.stop_peers(range(7))
    submit_votes(simulation, range(7, 16))
    simulation.scheduler.advance_time(60)
    counts = Counter()

    def count_reports(process, destination, frame):
        reports = (message for message in frame if isinstance(message, CellReport))
        counts.update((process.index, destination, r.level, min(r.cells)) for r in reports)

    simulation.hooks.on_send.append(count_reports)
    simulation.scheduler.advance_time(30)
    # A hop repeats a report on its own timer or after a change, not for each copy that it receives.
    timer_count = 30 / simulation.scenario.timing.retry_delay_seconds
    assert 0 < counts.total() <= len(counts) * timer_count
    # Nor do the hops multiply: there are no more than one for each cell and level.
    cell_count = len(simulation.chain.epoch.layout.cells)
    assert len(counts) <= cell_count * cell_count.bit_length()


def test_proposer_gets_reports_only_as_merged_by_its_children(simulation):
    covered_cells = set()

    def record_frame(process, destination, frame):
        for message in frame:
            if isinstance(message, CellReport) and message.level == TOP_LEVEL:
                covered_cells.add(len(message.cells))

    simulation.hooks.on_send.append(record_frame)
    run_round(simulation, range(PEER_COUNT))
    assert 1 < max(covered_cells) <= CELL_COUNT // 2


def test_quorum_reaches_the_proposer_between_two_progress_reports(simulation):
    cells = [list(cell.voters) for cell in simulation.chain.epoch.layout.cells]
    proposer = simulation.nodes[list_path(simulation, 0)[-1]].process.peer
    for position in range(4):  # of 6 voters in each cell
        admit_votes(simulation, [voters[position] for voters in cells])
    simulation.scheduler.advance_time(0.3)
    assert 100 * len(proposer._attempt._proposer.supervisor.admitted) >= 60 * PEER_COUNT


def test_losses_of_one_group_reach_the_proposer_as_one_message(simulation):
    epoch, levels = simulation.chain.epoch, []
    simulation.hooks.on_send.append(
        lambda _, __, frame: levels.extend(m.level for m in frame if isinstance(m, InputLost))
    )
    for cell in list(epoch.layout.cells)[: CELL_COUNT // 2]:
        process = simulation.nodes[cell.holders[-1]].process
        process.peer._height_states.get_store(epoch.height).report_loss(cell, PeerSet())
        process.request_flush()
    simulation.scheduler.advance_time(0.9)
    proposer = simulation.nodes[list_path(simulation, 0)[-1]].process.peer
    assert proposer._attempt._proposer.supervisor.find_abort_cause() is not None
    assert levels.count(TOP_LEVEL) <= 1 < levels.count(1)


def test_copies_of_a_request_are_forwarded_once(simulation):
    *_, forwarder, proposer = list_path(simulation, 0)
    cells, progress = PeerSet.from_range(0, CELL_COUNT // 2), Progress(0, 0, 0, "")
    height = simulation.chain.epoch.height
    request = CloseRequest(height, TOP_LEVEL - 1, cells, ClosingStage.OPEN, progress)
    message_counts = count_sent_messages(simulation)
    for index in [None, None, *cells]:  # a copy from another forwarder has only some of the cells
        subset = cells if index is None else PeerSet.from_indices([index])
        deliver_message(simulation, proposer, forwarder, replace(request, cells=subset))
    simulation.scheduler.advance_time(0.9)
    assert 0 < message_counts[CloseRequest] <= CELL_COUNT - 2  # one for each edge below it
