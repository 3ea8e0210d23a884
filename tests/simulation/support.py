"""Steps for directed scenarios. All checks of the simulator stay active during them."""

from collections import Counter

import numpy as np

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.clock import PeerClock
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Removal, Settings
from tallynet.protocol.interface import VoteState
from tallynet.protocol.records.decision import Abort, Checkpoint
from tallynet.protocol.records.settings_history import build_settings_order
from tallynet.protocol.roles.proposer.recovery import RecoveryPlan
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.protocol.versions import NEWEST_VERSION
from tallynet.simulation.network import Cut
from tallynet.simulation.reference import hash_integers
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation

PROBE_COUNT = 12
DEFAULT_SETTINGS = {"probe_count": PROBE_COUNT, "class_count": 5, "cluster_version": NEWEST_VERSION}
FIXED_RATES = Timing(measurement_interval_seconds=0)  # no peer corrects its link hint
SUSPICION_SECONDS = FIXED_RATES.ping_interval_seconds + FIXED_RATES.ping_timeout_seconds
PROMPT_CHANGES = Timing(measurement_interval_seconds=0, membership_delay_seconds=1)
TIMEOUT_SECONDS = 90  # virtual


def start_network(members, timing=None, seed=0, chunk_seconds=0.0, has_gateways=False, **settings):
    """Return a simulation in which every peer is ready. `members` is a count or a list.

    A network with a phone always has gateways.
    """
    if isinstance(members, int):
        members = [build_member(index) for index in range(members)]
    settings = Settings(**DEFAULT_SETTINGS | settings)
    genesis = build_genesis(settings, members, has_gateways, settings.cluster_version)
    timing = timing or Timing()
    simulation = Simulation(
        Scenario(seed=seed, genesis=genesis, timing=timing, chunk_seconds=chunk_seconds)
    )
    start_peers(simulation, list(simulation.nodes))
    simulation.scheduler.advance_time(3)  # past the warm-up
    return simulation


def start_fleet(server_count, phone_count, outbound_only_count=0, **settings):
    """Return a simulation, its servers and its intermittent peers, which have the last indices."""
    first_phone = server_count + outbound_only_count
    members = [
        build_member(i, accepts_inbound=i < server_count, is_intermittent=i >= first_phone)
        for i in range(first_phone + phone_count)
    ]
    simulation = start_network(members, PROMPT_CHANGES, **settings)
    return simulation, list(range(server_count)), list(range(first_phone, len(members)))


def cut_links(simulation, sources, destinations):
    cut = Cut(PeerSet.from_indices(sources), PeerSet.from_indices(destinations))
    simulation.network.cuts.append(cut)
    return cut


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


def recover_batch(simulation):
    """Have cell 0's votes listed, released and recovered. The caller must prevent their fold."""
    chain = simulation.chain
    request_checkpoint(simulation)
    simulation.request_abort(0, batch_cell=(chain.epoch.ledger.batches[-1].height, 0))
    simulation.wait_until(
        lambda: chain.epoch.ledger.has_recovered_batch, TIMEOUT_SECONDS, "the recovery"
    )


def run_round(simulation, voters):
    """Make the current round final with the votes of `voters`, and return it."""
    submit_votes(simulation, voters)
    final_round = simulation.wait_for_round(simulation.last_final_round + 1, TIMEOUT_SECONDS)
    simulation.wait_for_catch_up(voters, TIMEOUT_SECONDS)
    return final_round


def poll_vote(simulation, voter, values, round_number=1):
    process = simulation.nodes[voter].process
    vote = Vote(np.array(values, np.int32), hash_integers(values))
    result = process.peer.requests.submit_vote(round_number, vote, process.clock.read_time())
    simulation.promises.check_vote_result(process, round_number, vote, result)
    process.request_flush()
    return result.state


def wait_for_answer(simulation, voter, values, round_number=1):
    def has_answer():
        return poll_vote(simulation, voter, values, round_number) not in (
            VoteState.PENDING,
            VoteState.CATCHING_UP,
        )

    simulation.wait_until(has_answer, TIMEOUT_SECONDS, "the answer")
    return poll_vote(simulation, voter, values, round_number)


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


def submit_recovery(simulation, peer, lost_peers=()):
    """Give `peer` the operator's order once, and return what keeps it from taking effect."""
    process = simulation.nodes[peer].process
    removals = tuple(simulation.sign_change(Removal(index)) for index in lost_peers)
    plan = RecoveryPlan(PeerSet.from_indices(lost_peers), removals, ())
    obstacle = process.call_peer(process.peer.submit_recovery, plan)
    process.request_flush()
    return obstacle


def list_running_peers(simulation):
    return [process.index for process in simulation.list_processes()]


def list_abort_reasons(simulation):
    outcomes = [decision.outcome for decision in simulation.chain.decisions]
    return [outcome.reason for outcome in outcomes if isinstance(outcome, Abort)]


def list_checkpoints(simulation):
    outcomes = [decision.outcome for decision in simulation.chain.decisions]
    return [outcome for outcome in outcomes if isinstance(outcome, Checkpoint)]


def list_recovered_voters(simulation):
    batches = [batch for item in list_checkpoints(simulation) for batch in item.recovered]
    return [voter for batch in batches for voter in batch.voters]


def unlist_servers(simulation, servers):
    """Wait for a server list that allows their removal, if the network has phones."""
    simulation.wait_until(
        lambda: simulation.lists.prepare_removal(servers), TIMEOUT_SECONDS, "the server list"
    )


def remove_lost_servers(simulation, operator, servers):
    """Wait until the round reports that it needs `servers`, and then confirm their loss."""

    def is_waiting():
        return "majority of the servers" in get_status(simulation, operator).progress.reason

    simulation.wait_until(is_waiting, TIMEOUT_SECONDS, "the wait for the servers")
    unlist_servers(simulation, servers)
    removals = [
        simulation.sign_change(Removal(peer, is_loss_confirmed=True, allows_single_server=True))
        for peer in servers
    ]
    process = simulation.nodes[operator].process
    process.call_peer(process.peer.requests.submit_removals, removals)
    process.request_flush()


def request_checkpoint(simulation, operator=0):
    """Wait for the decision that removes an index which no device has."""
    height = simulation.chain.epoch.height
    simulation.request_removal(
        simulation.nodes[operator].process, [len(simulation.nodes) + height + 99]
    )
    simulation.wait_until(
        lambda: simulation.chain.epoch.height > height, TIMEOUT_SECONDS, "the checkpoint"
    )


def begin_checkpoint(simulation):
    process = simulation.nodes[get_status(simulation, 0).proposer].process
    process.peer._sequence.attempt._proposer.supervisor.begin_checkpoint()
    process.request_flush()


def abort_attempt(simulation, operator=0):
    attempt = simulation.chain.epoch.attempt
    simulation.request_abort(operator)
    simulation.wait_until(
        lambda: simulation.chain.epoch.attempt > attempt, TIMEOUT_SECONDS, "the abort"
    )


def get_status(simulation, peer):
    return simulation.nodes[peer].process.peer.requests.get_status()


def count_sent_messages(simulation):
    """Return a counter by message type, which counts from now on."""
    counts = Counter()
    simulation.hooks.on_send.append(lambda _, __, frame: counts.update(map(type, frame)))
    return counts


def record_messages(simulation, message_type):
    """Return a list that gets (sender, destination, message) from now on."""
    records = []
    simulation.hooks.on_send.append(
        lambda process, destination, frame: records.extend(
            (process.index, destination, item) for item in frame if type(item) is message_type
        )
    )
    return records


def synchronize_unix_clocks(simulation, monkeypatch):
    """Make the time of day that of the scheduler. Otherwise each process has its own origin."""
    monkeypatch.setattr(PeerClock, "read_unix_time", lambda _: simulation.scheduler.now)


def allow_undersized_cells(monkeypatch):
    """Propose the placements of formats 1 to 3, which a stored network can have at any height."""
    monkeypatch.setattr("tallynet.protocol.roles.proposer.rebalance.PLACEMENT_VERSION", 0)


def record_order(simulation, **changes):
    """Submit a settings order through peer 0, and return its sequence once peer 0 has it."""
    process, sequence = simulation.nodes[0].process, simulation.chain.keyring.sequence + 1
    order = simulation.sign_change(build_settings_order(changes, sequence))
    process.add_event("order", process.peer.requests.submit_key_orders, [order])
    simulation.wait_until(
        lambda: process.peer.keyring.sequence == sequence, TIMEOUT_SECONDS, "the order"
    )
    return sequence
