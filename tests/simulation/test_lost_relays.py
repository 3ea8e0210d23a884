"""A relay that falls silent as the proposal starts costs its children round trips at most."""

from tallynet.consensus.messages import Accept
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.history import Decided, HistoryPage
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.placement.delegation import iterate_delegates
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    run_round,
    start_network,
    submit_votes,
)

PEERS = range(60)


def start_second_round():
    members = [build_member(index, accepts_inbound=index < 40) for index in PEERS]
    simulation = start_network(members, FIXED_RATES, holders_per_cell=24)
    run_round(simulation, PEERS)
    simulation.scheduler.advance_time(25)  # heartbeats measure the round trips
    return simulation


def list_informants(simulation, peer):
    """Return the peer's parent, standby parent and delegate."""
    epoch = simulation.chain.epoch
    layout = epoch.layout
    parent = layout.ranked[layout.tree.get_parent_node(layout.get_node(peer))]
    delegate = next(iterate_delegates(layout, layout.get_cell(peer), epoch.height, peer))
    return [parent, *layout.list_standby_parents(peer), delegate]


def select_voter(simulation):
    """Return an outbound-only leaf whose three informants differ, and neither propose nor lead."""
    epoch = simulation.chain.epoch
    leaders = {cell.get_first_leader(epoch.height) for cell in epoch.layout.cells}
    leaders.add(next(epoch.layout.iterate_proposers(epoch.height)))
    return next(p for p in PEERS[40:] if len(set(list_informants(simulation, p)) - leaders) == 3)


def cut_off_at(simulation, peers, is_trigger):
    cuts = []

    def check_frame(process, _, frame):
        if not cuts and any(is_trigger(process.index, message) for message in frame):
            cuts.append(simulation.cut_off_peers(peers))

    simulation.hooks.on_send.append(check_frame)


def test_delegate_sends_the_proposal_with_the_decision_to_the_child_of_a_silent_relay():
    simulation = start_second_round()
    parent, _, delegate = list_informants(simulation, voter := select_voter(simulation))
    cut_off_at(
        simulation,
        [parent],
        lambda _, message: type(message) is RelayRequest and type(message.request) is Accept,
    )
    simulation.network.lost_types.add(HistoryPage)  # a fetch would take another round trip
    submit_votes(simulation, PEERS)
    simulation.wait_for_round(2, TIMEOUT_SECONDS)

    simulation.wait_for_catch_up([voter], FIXED_RATES.initial_hedge_timeout_seconds)
    assert simulation.nodes[delegate].process.peer.marks[Mark.PROPOSAL_PUSHED]


def test_peer_whose_informants_are_all_lost_asks_for_the_decision_before_its_heartbeat():
    simulation = start_second_round()
    informants = list_informants(simulation, voter := select_voter(simulation))
    cut_off_at(simulation, informants, lambda _, message: type(message) is Decided)
    submit_votes(simulation, PEERS)
    simulation.wait_for_round(2, TIMEOUT_SECONDS)

    simulation.wait_for_catch_up([voter], FIXED_RATES.ping_timeout_seconds)
    assert simulation.nodes[voter].process.peer.marks[Mark.DECISION_OVERDUE] == 1
