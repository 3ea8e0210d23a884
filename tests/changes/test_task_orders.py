"""A change of the task in the simulator, which checks every tally and label of both tasks."""

import hashlib
from random import Random

import pytest

from tallynet.protocol.interface import Key, Table, WriteBatch
from tallynet.protocol.messages.task_files import TaskFilePart, TaskFileRequest
from tallynet.simulation.scenario import build_member
from tallynet.simulation.settings_orders import upload_task
from tests.simulation.support import (
    PROBE_COUNT,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    list_abort_reasons,
    record_order,
    run_round,
    start_fleet,
    start_network,
    start_peers,
)

CONTENT = Random(0).randbytes(200_000)
DIGEST = hashlib.sha256(CONTENT).digest()


def publish_task(simulation, content=CONTENT, probe_count=40, class_count=9, server=0):
    process = simulation.nodes[server].process
    return record_order(simulation, **upload_task(process, content, probe_count, class_count))


def get_store(simulation, peer):
    return simulation.nodes[peer].process.peer.task_files.store


def wait_for_file(simulation, peers, digest=DIGEST, timeout=TIMEOUT_SECONDS):
    def has_file():
        return all(get_store(simulation, peer).get_size(digest) for peer in peers)

    simulation.wait_until(has_file, timeout, "the file")


def get_order(simulation, sequence):
    return next(o for o in simulation.chain.keyring.settings.orders if o.sequence == sequence)


def run_until_switch(simulation, voters, sequence):
    for _ in range(3):
        if get_order(simulation, sequence).state == "pending":
            run_round(simulation, voters)
    assert get_order(simulation, sequence).state == "applied"


@pytest.mark.parametrize(("probe_count", "class_count"), [(1, 2), (PROBE_COUNT, 5), (900, 32_000)])
def test_rounds_of_both_tasks_are_exact_and_stay_readable(probe_count, class_count):
    members = [build_member(i, accepts_inbound=i < 8) for i in range(12)]
    simulation, peers = start_network(members), range(12)
    run_round(simulation, peers)
    sequence = publish_task(simulation, CONTENT, probe_count, class_count, server=5)
    wait_for_file(simulation, peers)
    run_until_switch(simulation, peers, sequence)

    for _ in range(2):
        assert len(run_round(simulation, peers).labels.vector) == probe_count

    simulation.stop_peers([3])
    simulation.wipe_peer(3)
    start_peers(simulation, [3])
    for round_number in range(1, simulation.last_final_round + 1):
        simulation.clients[3].read_round(round_number)
        simulation.clients[3].read_tally(round_number, range(900))
    simulation.wait_for_answers(TIMEOUT_SECONDS)
    wait_for_file(simulation, [3])
    assert not list_abort_reasons(simulation)


def test_task_stays_pending_until_a_quorum_of_the_applications_is_ready():
    simulation = start_network(5)
    reporters = {}
    for peer in (2, 3, 4):
        reporters[peer] = simulation.clients[peer]._report_readiness
        simulation.clients[peer]._report_readiness = lambda _: None
    sequence = publish_task(simulation)
    wait_for_file(simulation, range(5))
    for _ in range(3):
        run_round(simulation, range(5))

    order = get_order(simulation, sequence)
    assert (order.state, order.reason) == ("pending", "2 of 5 voters are ready; the quorum is 3")
    simulation.clients[4]._report_readiness = reporters[4]
    run_until_switch(simulation, range(5), sequence)


def test_task_stays_pending_until_a_majority_of_the_servers_has_its_file():
    simulation = start_network(5)
    simulation.network.lost_types.add(TaskFilePart)
    sequence = publish_task(simulation)
    for peer in range(5):
        process = simulation.nodes[peer].process
        process.add_event("ready", process.peer.requests.report_task_readiness, DIGEST)
    for _ in range(2):
        run_round(simulation, range(5))

    assert get_order(simulation, sequence).reason == "1 of 5 servers have its file; a majority must"
    simulation.network.lost_types.clear()
    wait_for_file(simulation, range(5))
    run_until_switch(simulation, range(5), sequence)


def test_reports_of_readiness_survive_a_restart():
    simulation = start_network(3)
    sequence = publish_task(simulation)
    wait_for_file(simulation, range(3))
    for peer in range(3):
        process = simulation.nodes[peer].process
        process.add_event("ready", process.peer.requests.report_task_readiness, DIGEST)
        simulation.clients[peer]._report_readiness = lambda _: None
    simulation.scheduler.advance_time(10)

    simulation.stop_peers(range(3))
    start_peers(simulation, range(3))

    run_until_switch(simulation, range(3), sequence)


def test_later_task_replaces_a_pending_one_and_its_file_is_deleted():
    simulation = start_network(4)
    first = publish_task(simulation)
    wait_for_file(simulation, range(4))
    second = publish_task(simulation, b"other", 7, 3)
    wait_for_file(simulation, range(4), hashlib.sha256(b"other").digest())

    run_until_switch(simulation, range(4), second)

    assert get_order(simulation, first).reason == f"order {second} has replaced its task"
    assert len(run_round(simulation, range(4)).labels.vector) == 7
    for peer in (1, 2, 3):
        assert simulation.nodes[peer].storage.read_row(Key(Table.TASK_FILE, 1, DIGEST)) is None


def test_order_for_the_present_task_cancels_a_pending_one_at_once():
    simulation = start_network(3, task_digest="first")
    pending = publish_task(simulation)
    changes = upload_task(simulation.nodes[0].process, b"first", PROBE_COUNT, 5)
    cancellation = record_order(simulation, **changes | {"task_digest": "first"})

    run_round(simulation, range(3))

    states = [get_order(simulation, sequence).state for sequence in (pending, cancellation)]
    assert states == ["refused", "applied"]
    assert not simulation.chain.keyring.settings.has_changed_task(2)


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"task_digest": ""}, "task_digest is ''"),
        ({"probe_count": 0}, "probe_count"),
        ({"task_file_digest": "zz"}, "task_file_digest"),
        ({"task_file_size": 0}, "task_file_size"),
        ({"quorum_percent": 70}, "must have exactly"),
    ],
)
def test_invalid_order_is_refused_and_announces_nothing(changes, reason):
    simulation = start_network(3)
    valid = upload_task(simulation.nodes[0].process, CONTENT, 40, 9)
    sequence = record_order(simulation, **valid | changes)
    assert simulation.chain.keyring.settings.announced_task is None

    run_round(simulation, range(3))

    order = get_order(simulation, sequence)
    assert order.state == "refused"
    assert reason in order.reason


def test_download_continues_after_a_restart():
    simulation, content = start_network(3), Random(1).randbytes(2_000_000)
    digest, offsets = hashlib.sha256(content).digest(), []
    publish_task(simulation, content)
    simulation.wait_until(
        lambda: get_store(simulation, 2).get_offset(digest, len(content)) > 1_000_000,
        TIMEOUT_SECONDS,
        "half of the file",
    )
    simulation.stop_peers([2])
    simulation.hooks.on_send.append(
        lambda process, _, frame: offsets.extend(
            item.offset for item in frame if type(item) is TaskFileRequest and process.index == 2
        )
    )

    start_peers(simulation, [2])
    wait_for_file(simulation, [2], digest)

    assert min(offsets) > 500_000
    assert get_store(simulation, 2).read_part(digest, 0, len(content)) == content


def test_server_that_has_lost_a_row_reports_it_and_fetches_the_file_again():
    simulation = start_network(3)
    sequence = publish_task(simulation)
    wait_for_file(simulation, range(3))
    run_until_switch(simulation, range(3), sequence)
    deletion = WriteBatch({}, {}, deletions={Key(Table.TASK_FILE, 2, DIGEST)})
    simulation.nodes[1].storage.apply_batch(deletion)
    peer = simulation.nodes[1].process.peer

    assert peer.task_files.store.read_part(DIGEST, 0, len(CONTENT)) is None

    assert peer.requests.get_status().first_missing_round is not None
    wait_for_file(simulation, [1])
    assert peer.task_files.store.read_part(DIGEST, 0, len(CONTENT)) == CONTENT


def test_file_with_another_digest_is_never_served():
    simulation = start_network(3)
    process = simulation.nodes[0].process
    process.add_event("upload", process.peer.requests.upload_task_part, DIGEST, 5, 0, b"wrong")
    simulation.scheduler.advance_time(1)

    assert not get_store(simulation, 0).is_begun(DIGEST)


def test_file_reaches_a_large_fleet_without_a_busy_source():
    members = [build_member(i, accepts_inbound=i % 2 == 0) for i in range(120)]
    simulation, content = start_network(members), CONTENT[:20_000]
    sent_bytes, sent_counts = dict.fromkeys(range(120), 0), count_sent_messages(simulation)

    def count_bytes(process, _, frame):
        sent_bytes[process.index] += sum(len(m.data) for m in frame if type(m) is TaskFilePart)

    simulation.hooks.on_send.append(count_bytes)
    publish_task(simulation, content, server=118)
    wait_for_file(simulation, range(120), hashlib.sha256(content).digest(), timeout=20)

    assert sum(sent_bytes.values()) == 119 * len(content)
    assert max(sent_bytes.values()) <= 30 * len(content)
    assert sent_counts[TaskFileRequest] <= 8 * 120


def test_round_switches_if_its_last_votes_report_the_readiness():
    simulation = start_network(3)
    sequence = publish_task(simulation)
    wait_for_file(simulation, range(3))
    simulation.clients[0]._report_readiness = lambda _: None
    admit_votes(simulation, [0])
    simulation.scheduler.advance_time(1_000)  # the polls have become rare

    run_round(simulation, [1, 2])

    assert get_order(simulation, sequence).state == "applied"


def test_phones_report_their_readiness_and_vote_on_the_new_task():
    simulation, servers, phones = start_fleet(3, 9)
    sequence = publish_task(simulation)
    wait_for_file(simulation, servers)

    run_until_switch(simulation, servers + phones, sequence)

    assert len(run_round(simulation, servers + phones).labels.vector) == 40


def test_outbound_only_peer_fetches_the_file_of_an_earlier_task_for_its_client():
    simulation = start_network([build_member(i, accepts_inbound=i < 3) for i in range(4)])
    for content in (CONTENT, b"later"):
        sequence = publish_task(simulation, content)
        wait_for_file(simulation, range(4), hashlib.sha256(content).digest())
        run_until_switch(simulation, range(4), sequence)
    simulation.scheduler.advance_time(5)
    assert not get_store(simulation, 3).is_begun(DIGEST)
    process = simulation.nodes[3].process

    process.add_event("read", lambda _: process.peer.task_files.request_file(DIGEST))

    wait_for_file(simulation, [3])


def test_concurrent_uploads_both_complete_and_an_abandoned_one_is_deleted():
    simulation = start_network(3)
    process, store = simulation.nodes[0].process, get_store(simulation, 0)
    contents = {hashlib.sha256(item).digest(): item for item in (CONTENT, CONTENT[::-1])}
    for offset in (0, 100_000):
        for digest, content in contents.items():
            part = (digest, len(content), offset, content[offset : offset + 100_000])
            process.add_event("upload", process.peer.requests.upload_task_part, *part)
            simulation.scheduler.advance_time(1)
    assert all(map(store.get_size, contents))

    simulation.scheduler.advance_time(simulation.scenario.timing.submission_lifetime_seconds)
    publish_task(simulation, b"third")
    simulation.scheduler.advance_time(1)

    assert not store.is_begun(DIGEST)
