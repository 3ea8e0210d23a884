"""Changes of the registry, the keys or the servers end a height, and keep every vote in place."""

import pytest

from tallynet.consensus.messages import Accept
from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import VoteState
from tallynet.protocol.messages.dispersal import StoreFragments, Upload
from tallynet.protocol.messages.gateway import PhoneAdmissions
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.protocol.records.decision import Checkpoint
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    PROMPT_CHANGES,
    TIMEOUT_SECONDS,
    abort_attempt,
    admit_votes,
    begin_checkpoint,
    count_sent_messages,
    get_status,
    join_peers,
    list_abort_reasons,
    list_checkpoints,
    read_tally,
    request_checkpoint,
    run_round,
    start_fleet,
    start_network,
    start_peers,
    submit_votes,
    synchronize_unix_clocks,
    wait_for_answer,
)


def remove_peer(simulation, peer):
    simulation.request_removal(simulation.nodes[0].process, [peer])
    simulation.wait_until(lambda: peer not in simulation.registered, TIMEOUT_SECONDS, "the removal")
    simulation.stop_peers([peer])


def replace_disk(simulation, peer):
    simulation.stop_peers([peer])
    simulation.wipe_peer(peer)
    start_peers(simulation, [peer])


CHANGES = {
    "join": lambda simulation: join_peers(simulation, 1),
    "phone removal": lambda simulation: remove_peer(simulation, 20),
    "server removal": lambda simulation: remove_peer(simulation, 6),
    "lost disk": lambda simulation: replace_disk(simulation, 6),
}


@pytest.mark.parametrize("holders_per_cell", [96, 3])
@pytest.mark.parametrize("change", CHANGES)
def test_change_aborts_nothing_and_moves_no_vote(change, holders_per_cell):
    simulation, _, phones = start_fleet(7, 14, holders_per_cell=holders_per_cell)
    admit_votes(simulation, phones[:6])
    simulation.stop_peers(phones[:6])
    heights = set()
    simulation.hooks.on_send.append(
        lambda _, __, frame: heights.update(m.height for m in frame if type(m) is StoreFragments)
    )

    CHANGES[change](simulation)
    simulation.wait_until(lambda: list_checkpoints(simulation), TIMEOUT_SECONDS, "the checkpoint")
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    assert heights <= {2}
    final_round = run_round(simulation, set(simulation.registered) - set(phones[:6]))

    assert set(phones[:6]) <= final_round.counted.keys()
    assert (final_round.decision.attempt, list_abort_reasons(simulation)) == (1, [])
    read_tally(simulation, 0, 1)
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    check_redundancy(simulation)


def test_removed_voter_stays_counted_but_not_for_the_quorum():
    simulation = start_network(10, PROMPT_CHANGES)
    admit_votes(simulation, [8, 9])
    remove_peer(simulation, 9)
    admit_votes(simulation, range(4))  # with peer 8, five of the six that nine peers need
    simulation.stop_peers([5, 6])
    simulation.scheduler.advance_time(60)
    assert simulation.last_final_round == 0
    assert get_status(simulation, 0).progress.vote_count == 5

    assert sorted(run_round(simulation, [4]).counted) == [0, 1, 2, 3, 4, 8, 9]
    read_tally(simulation, 0, 1)


def test_no_vote_waits_two_seconds_for_a_checkpoint():
    simulation, _, phones = start_fleet(7, 60)
    admit_votes(simulation, phones[:1])
    simulation.request_removal(simulation.nodes[0].process, [999])
    latencies = {}
    for phone in phones[1:36]:  # one after the other, so that some vote meets the closed cell
        start_time = simulation.scheduler.now
        admit_votes(simulation, [phone])
        latencies[phone] = simulation.scheduler.now - start_time

    (checkpoint,) = list_checkpoints(simulation)
    assert 1 < len(checkpoint.batch.voters) < 36
    assert max(latencies.values()) < min(latencies.values()) + 2


def test_steady_joins_do_not_starve_a_round():
    simulation = start_network(10, PROMPT_CHANGES, straggler_timeout_seconds=40)
    admit_votes(simulation, range(5))
    for _ in range(40):
        simulation.add_node(build_member(peer := len(simulation.nodes))).start_process()
        submit_votes(simulation, [peer])
        simulation.scheduler.advance_time(4)
        if simulation.last_final_round:
            break

    assert simulation.last_final_round == 1
    assert list_checkpoints(simulation) and not list_abort_reasons(simulation)


def test_straggler_timeout_survives_a_checkpoint():
    simulation = start_network(5, PROMPT_CHANGES, straggler_timeout_seconds=60)
    admit_votes(simulation, range(4))
    start_time = simulation.scheduler.now
    simulation.scheduler.advance_time(30)
    replace_disk(simulation, 4)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)

    assert [item.straggler_age_ms > 30_000 for item in list_checkpoints(simulation)] == [True]
    assert simulation.scheduler.now < start_time + 70


def restart_voter_that_missed_its_admission(has_disk):
    simulation, _, (phone, *_) = start_fleet(7, 14)

    def lose_admissions(_, destination, frame):
        frame[:] = [message for message in frame if type(message) is not PhoneAdmissions]

    simulation.hooks.on_send.insert(0, lose_admissions)
    submit_votes(simulation, [phone])
    simulation.scheduler.advance_time(3)
    simulation.stop_peers([phone])
    request_checkpoint(simulation)
    if not has_disk:
        simulation.wipe_peer(phone)
    start_peers(simulation, [phone])
    return simulation, phone


@pytest.mark.parametrize("has_disk", [True, False])
def test_ready_voter_that_missed_its_admission_reports_it(has_disk):
    simulation, phone = restart_voter_that_missed_its_admission(has_disk)
    assert get_status(simulation, phone).vote == "admitted"


@pytest.mark.parametrize("has_disk", [True, False])
def test_listed_voter_that_missed_its_admission_is_answered_from_the_ledger(has_disk):
    simulation, phone = restart_voter_that_missed_its_admission(has_disk)

    vote, _ = simulation.clients[phone].votes[1]
    assert wait_for_answer(simulation, phone, vote.vector) is VoteState.ACKNOWLEDGED
    assert get_status(simulation, phone).vote == "admitted"
    other_vector = (vote.vector + 1) % 5
    assert wait_for_answer(simulation, phone, other_vector) is VoteState.ALREADY_VOTED


@pytest.mark.parametrize("restarts_leader", [False, True])
def test_successor_finishes_the_checkpoint_of_a_lost_proposer(restarts_leader):
    simulation, _, phones = start_fleet(7, 14)
    admit_votes(simulation, phones[:3])
    status, closed_heights = get_status(simulation, 0), []

    def lose_proposal(process, _, frame):
        if any(type(item) is RelayRequest and type(item.request) is Accept for item in frame):
            closed_heights.append(frame[0].height)
            frame.clear()

    simulation.hooks.on_send.insert(0, lose_proposal)
    simulation.request_removal(simulation.nodes[status.proposer].process, [999])
    simulation.wait_until(lambda: closed_heights, TIMEOUT_SECONDS, "the proposal")
    simulation.stop_peers(
        {status.proposer, phones[0]} | ({status.cell_leader} if restarts_leader else set())
    )
    simulation.hooks.on_send.remove(lose_proposal)
    admit_votes(simulation, phones[3:5])

    assert isinstance(simulation.chain.decisions[1].outcome, Checkpoint)
    assert simulation.count_marks()[Mark.CHECKPOINT_ADOPTED] and not list_abort_reasons(simulation)


def test_full_cells_cause_checkpoints_whose_batches_are_folded(monkeypatch):
    monkeypatch.setattr("tallynet.protocol.roles.proposer.checkpoint_policy.MAX_CELL_VOTE_COUNT", 5)
    simulation, servers, phones = start_fleet(7, 40)
    placement_height = simulation.chain.epoch.placement_height
    for phone in phones[:24]:
        admit_votes(simulation, [phone])
        simulation.scheduler.advance_time(7)

    assert [len(item.batch.voters) for item in list_checkpoints(simulation)] == [5] * 4
    assert len(simulation.chain.epoch.ledger.summed_voters) >= 10
    assert simulation.chain.epoch.placement_height == placement_height
    assert len(run_round(simulation, [*servers, *phones[24:]]).counted) == 47


@pytest.mark.parametrize("uplink_kbps", [32, 64])
def test_slow_upload_outlasts_a_checkpoint(uplink_kbps):
    """Without a checkpoint, the upload takes 3 or 6 s."""

    def measure_admission(has_checkpoint):
        members = [build_member(i) for i in range(7)]
        members += [build_member(i, uplink_kbps, accepts_inbound=False) for i in (7, 8)]
        simulation = start_network(members, PROMPT_CHANGES, probe_count=12_000, class_count=32_000)
        simulation.network.transports[7].link.uplink_seconds_per_byte = 8 / 1000 / uplink_kbps
        admit_votes(simulation, [0])
        if has_checkpoint:
            simulation.scheduler.call_later(1.5, lambda: begin_checkpoint(simulation))
        counts, start_time = count_sent_messages(simulation), simulation.scheduler.now
        admit_votes(simulation, [7])
        assert len(list_checkpoints(simulation)) == has_checkpoint
        return simulation.scheduler.now - start_time, counts[Upload]

    (usual_seconds, _), (seconds, upload_count) = map(measure_admission, (False, True))
    assert upload_count == 1
    assert usual_seconds > 2.5 and seconds < usual_seconds + 2


def test_quorum_time_of_the_record_precedes_a_checkpoint(monkeypatch):
    simulation = start_network(10, PROMPT_CHANGES, straggler_timeout_seconds=30)
    synchronize_unix_clocks(simulation, monkeypatch)
    admit_votes(simulation, range(7))
    quorum_time = simulation.scheduler.now
    simulation.scheduler.advance_time(10)
    begin_checkpoint(simulation)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    simulation.wait_for_catch_up([0], TIMEOUT_SECONDS)

    assert len(list_checkpoints(simulation)) == 1
    record = simulation.nodes[0].process.peer.requests.get_record(1)
    assert record.quorum_time == pytest.approx(quorum_time, abs=2)


def test_checkpoint_that_keeps_a_bare_quorum_replaces_only_its_lost_peer():
    """hang-613: the peers that an abort has left out may have partial links."""
    simulation = start_network(10)
    simulation.stop_peers(range(6, 10))
    abort_attempt(simulation)
    assert len(simulation.chain.epoch.layout.reachable) == 6
    builder = simulation.nodes[0].process.peer._sequence.attempt._proposer._builder

    peers = builder._restrict_to_layout(responders=PeerSet.from_indices([*range(5), *range(6, 10)]))

    assert len(peers) == 6 and set(range(5)) < set(peers)
