"""When many servers of a cell fail or return at once, no stale state adds waits or traffic."""

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.environment.outage import MIN_SILENT_COUNT
from tallynet.protocol.messages.dispersal import (
    AdmitRequest,
    CellView,
    DispersalRequest,
    RoundStatus,
    StoreFragments,
    Upload,
)
from tallynet.protocol.messages.history import FreshnessRequest
from tallynet.protocol.messages.tallying import RestoreRequest, TaskRequest, TaskResult
from tallynet.protocol.placement import delegation
from tallynet.protocol.records.progress import Progress
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    deliver_message,
    list_checkpoints,
    record_messages,
    run_round,
    start_network,
    submit_votes,
)

PEER_COUNT = 36
HEIGHT = 2


def start_cell(members=PEER_COUNT):
    """Return the simulation, its only cell, and that cell's candidates for the leader."""
    simulation = start_network(members, FIXED_RATES, straggler_timeout_seconds=400)
    (cell,) = simulation.chain.epoch.layout.cells
    return simulation, cell, list(cell.iterate_leaders(HEIGHT))


def get_peer(simulation, index):
    return simulation.nodes[index].process.peer


def report_heal(peer, servers):
    for server in servers[:MIN_SILENT_COUNT]:
        peer._detector.handle_connection_failure(server)
        peer._detector.record_message(server)


def request_foreign_slice(simulation, cell, voter):
    """Have a substitute ask for slice 0 of the vote of `voter`. Return whom it asks at once."""
    process = simulation.nodes[cell.holders[-1]].process
    state = process.peer._height_states.get_state(HEIGHT)
    vote_id = process.peer._attempt.store.get_closed_set(0)[voter]
    requests = record_messages(simulation, RestoreRequest)
    state.reconstruction.request_fragment(voter, vote_id, 0, NO_PEERS)
    process.request_flush()
    simulation.scheduler.advance_time(0.001)
    return [destination for sender, destination, _ in requests if sender == process.index]


def close_cell(monkeypatch):
    """Return a simulation whose tally does not finish, its cell, and a voter without a role."""
    monkeypatch.setattr(delegation, "MAX_REPLICATED_VOTE_BYTES", 0)
    simulation, cell, _ = start_cell()
    simulation.network.lost_types |= {TaskRequest, TaskResult}
    admit_votes(simulation, cell.voters)
    simulation.scheduler.advance_time(1)
    return simulation, cell, cell.holders[-2]


def test_substitute_passes_over_a_source_that_has_refused_a_connection(monkeypatch):
    simulation, cell, voter = close_cell(monkeypatch)
    get_peer(simulation, cell.holders[-1])._detector.handle_connection_failure(voter, True)

    (source,) = request_foreign_slice(simulation, cell, voter)
    assert source != voter


def test_substitute_of_a_closed_cell_does_not_wait_for_a_slow_source(monkeypatch):
    simulation, cell, voter = close_cell(monkeypatch)
    get_peer(simulation, cell.holders[-1])._detector.delays.add_sample(voter, 2.0, False)

    assert request_foreign_slice(simulation, cell, voter) == [voter]


def test_voter_leaves_a_silent_delegate_despite_the_allowance_for_its_own_upload(monkeypatch):
    monkeypatch.setattr(delegation, "MAX_REPLICATED_VOTE_BYTES", 0)
    members = [build_member(index, 1_000 if index else 256) for index in range(PEER_COUNT)]
    simulation, cell, (leader, *_) = start_cell(members)
    delegate = next(delegation.iterate_delegates(simulation.chain.epoch.layout, cell, HEIGHT, 0))
    others = [peer for peer in reversed(cell.holders) if peer not in (leader, delegate)]
    simulation.cut_off_peers([delegate, *others[:MIN_SILENT_COUNT]])
    uploads = record_messages(simulation, Upload)
    get_peer(simulation, 0)._detector.record_message(delegate)
    get_peer(simulation, 0)._detector.delays.add_sample(delegate, 10.0, False)
    submit_votes(simulation, [0])
    simulation.scheduler.advance_time(FIXED_RATES.ping_timeout_seconds)

    assert [destination == delegate for _, destination, _ in uploads] == [True, False]


def test_leader_moves_no_fragment_while_many_holders_return():
    simulation, _, leaders = start_cell()
    cuts = [simulation.cut_off_peers([peer]) for peer in leaders[-16:]]
    simulation.network.lost_types.add(StoreFragments)
    submit_votes(simulation, leaders[:4])
    simulation.scheduler.advance_time(30)
    requests, detector = None, get_peer(simulation, leaders[0])._detector
    for count, (peer, cut) in enumerate(zip(leaders[-16:-4], cuts, strict=False), 1):
        simulation.network.remove_cut(cut)
        detector.record_message(peer)
        if count == MIN_SILENT_COUNT:
            requests = record_messages(simulation, DispersalRequest)
        simulation.scheduler.advance_time(0.1)

    assert not any(request.unreachable for _, _, request in requests)


def test_voter_stops_asking_a_blocked_leader_once_its_own_has_a_quorum():
    simulation, _, (leader, backup, *_, voter) = start_cell()
    simulation.network.lost_types |= {AdmitRequest, StoreFragments}
    submit_votes(simulation, [voter])
    progress, recipients = Progress(0, 1, PEER_COUNT, ""), []
    for sender in (backup, leader):
        requests = record_messages(simulation, AdmitRequest)
        view = CellView(HEIGHT, status=RoundStatus(False, progress, sender == backup))
        deliver_message(simulation, sender, voter, view)
        simulation.scheduler.advance_time(2 * FIXED_RATES.max_retry_delay_seconds)
        recipients.append({destination for _, destination, _ in requests})

    assert recipients == [{leader, backup}, {leader}]


def test_heal_restarts_the_delay_of_a_backup_that_has_had_no_quorum():
    simulation, _, (_, backup, *others) = start_cell()
    peer = get_peer(simulation, backup)
    election = peer._attempt.cell_leader._election
    election.handle_missing_quorum()
    for _ in range(20):
        simulation.scheduler.advance_time(1)
        peer.handle_timeout(simulation.nodes[backup].process.clock.read_time())
        election.add_request(others[0])
    assert election.should_lead()
    report_heal(peer, others)

    assert not election.should_lead()


def test_proposer_of_a_minority_is_no_longer_blocked_after_the_heal():
    simulation, _, leaders = start_cell()
    first, backup, *_ = simulation.chain.epoch.layout.iterate_proposers(HEIGHT)
    minority = [backup, *[peer for peer in leaders[1:] if peer not in (first, backup)][:9]]
    cut = simulation.cut_off_peers(minority)
    submit_votes(simulation, [*minority, leaders[0]])
    simulation.scheduler.advance_time(40)
    assert get_peer(simulation, backup)._attempt._proposer._is_blocked
    simulation.network.remove_cut(cut)
    simulation.scheduler.advance_time(FIXED_RATES.ping_timeout_seconds)

    assert not get_peer(simulation, backup)._attempt._proposer._is_blocked


def test_holder_of_partial_votes_requests_no_renewal_directly_after_a_heal():
    simulation, _, leaders = start_cell()
    simulation.cut_off_peers(leaders[-15:])
    simulation.network.lost_types.add(FreshnessRequest)
    admit_votes(simulation, leaders[:4])
    requests = record_messages(simulation, FreshnessRequest)
    simulation.scheduler.advance_time(2 * FIXED_RATES.takeover_delay_seconds)
    assert leaders[3] in {sender for sender, _, _ in requests}
    report_heal(get_peer(simulation, leaders[3]), leaders[4:])
    requests.clear()
    simulation.scheduler.advance_time(FIXED_RATES.demand_lease_seconds - 1)
    assert leaders[3] not in {sender for sender, _, _ in requests}
    simulation.scheduler.advance_time(FIXED_RATES.failover_timeout_seconds)

    assert leaders[3] in {sender for sender, _, _ in requests}


def test_no_checkpoint_for_a_sum_begins_with_a_voting():
    simulation = start_network(10, FIXED_RATES)
    run_round(simulation, range(10))
    timeout = FIXED_RATES.abort_timeout_seconds
    simulation.scheduler.advance_time(FIXED_RATES.checkpoint_delay_seconds + timeout - 1)
    submit_votes(simulation, [0])
    simulation.scheduler.advance_time(timeout - 0.5)
    assert not list_checkpoints(simulation)

    simulation.wait_until(lambda: list_checkpoints(simulation), TIMEOUT_SECONDS, "the checkpoint")
