"""Steps for directed scenarios. All checks of the simulator stay active during them."""

from collections import Counter

from tallynet.protocol.environment.clock import PeerClock
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.decision import Abort
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation

PROBE_COUNT = 12
FIXED_RATES = Timing(measurement_interval_seconds=0)  # no peer corrects its link hint
TIMEOUT_SECONDS = 90  # virtual


def start_network(members, timing=None, seed=0, chunk_seconds=0.0, **settings):
    """Return a simulation in which every peer is ready. `members` is a count or a list."""
    if isinstance(members, int):
        members = [build_member(index) for index in range(members)]
    settings = Settings(**{"probe_count": PROBE_COUNT, "class_count": 5} | settings)
    genesis = build_genesis(settings, members)
    timing = timing or Timing()
    simulation = Simulation(
        Scenario(seed=seed, genesis=genesis, timing=timing, chunk_seconds=chunk_seconds)
    )
    start_peers(simulation, list(simulation.nodes))
    simulation.scheduler.advance_time(3)  # past the warm-up
    return simulation


def start_peers(simulation, peers):
    simulation.start_peers(peers)
    simulation.wait_for_catch_up(peers, TIMEOUT_SECONDS)


def join_peers(simulation, count):
    peers = list(range(len(simulation.nodes), len(simulation.nodes) + count))
    for peer in peers:
        simulation.add_node(build_member(peer))
    start_peers(simulation, peers)


def submit_votes(simulation, peers):
    for peer in peers:
        simulation.clients[peer].submit_vote(simulation.last_final_round + 1)


def admit_votes(simulation, peers):
    submit_votes(simulation, peers)
    simulation.wait_for_answers(TIMEOUT_SECONDS)


def run_round(simulation, voters):
    """Make the current round final with the votes of `voters`, and return it."""
    submit_votes(simulation, voters)
    final_round = simulation.wait_for_round(simulation.last_final_round + 1, TIMEOUT_SECONDS)
    simulation.wait_for_catch_up(voters, TIMEOUT_SECONDS)
    return final_round


def read_tally(simulation, peer, round_number):
    """Wait for the whole tally. The simulator compares it with the reference."""
    simulation.clients[peer].read_tally(round_number, range(PROBE_COUNT))
    simulation.wait_for_answers(TIMEOUT_SECONDS)


def deliver_message(simulation, sender, destination, message):
    """Have `destination` receive `message` as if `sender` had sent it.

    It bypasses the event queue of the process, so that the caller gets any `RemoteProtocolError`.
    """
    process = simulation.nodes[destination].process
    if message.height <= process.peer.requests.get_status().height:  # it can compare the chain tag
        message = process.peer.tag_message(message)
    process.peer.handle_message(sender, message, process.clock.read_time())
    process.request_flush()


def list_running_peers(simulation):
    return [process.index for process in simulation.list_processes()]


def list_abort_reasons(simulation):
    outcomes = [decision.outcome for decision in simulation.chain.decisions]
    return [outcome.reason for outcome in outcomes if isinstance(outcome, Abort)]


def get_status(simulation, peer):
    return simulation.nodes[peer].process.peer.requests.get_status()


def count_sent_messages(simulation):
    """Return a counter by message type, which counts from now on."""
    counts = Counter()
    simulation.hooks.on_send.append(lambda _, __, frame: counts.update(map(type, frame)))
    return counts


def synchronize_unix_clocks(simulation, monkeypatch):
    """Make the time of day that of the scheduler. Otherwise each process has its own origin."""
    monkeypatch.setattr(PeerClock, "read_unix_time", lambda _: simulation.scheduler.now)


def allow_undersized_cells(monkeypatch):
    """Propose the placements of formats 1 to 3, which a stored network can have at any height."""
    monkeypatch.setattr("tallynet.protocol.roles.proposer.rebalance.PLACEMENT_VERSION", 0)
