"""`membership revoke` and `submit` on running peers: what they report, and what they protect."""

import contextlib
import shutil
import sqlite3

import pytest

from tallynet.client import Client
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.enrollment import Certificates
from tallynet.cluster.ledger import read_ledger
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.removals import list_stranded_peers
from tallynet.cluster.roster import LOOPBACK_HOST, RosterEntry
from tallynet.embedding import EmbeddedPeer
from tallynet.phone import Application, Phone
from tallynet.phone.directory import ADDRESS_LIST_NAME
from tallynet.protocol.client_requests import ClientRequests
from tallynet.protocol.environment.timing import DEFAULT_TIMING, Timing
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import Table
from tallynet.protocol.peer import Peer
from tallynet.runtime.api.bodies import EnrollmentKeyEntry, MemberEntry
from tallynet.runtime.documents import read_document
from tallynet.voter_protocol.statements import ServerList
from tests.cli.membership import create_request, run_operator_command
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    run_command,
    submit_votes,
    wait_until,
)


@pytest.fixture
def sleeping_fleet(tmp_path, free_ports):
    """One running server, and three intermittent phones that have never started."""
    roster = [
        RosterEntry(LOOPBACK_HOST, free_ports[i], free_ports[-1 - i], intermittent=i > 0)
        for i in range(4)
    ]
    settings = Settings(probe_count=PROBE_COUNT, class_count=CLASS_COUNT)
    cluster = create_cluster(tmp_path / "network", roster, settings)
    try:
        run_command("cluster", "start", cluster.directory, "--peer", 0)
        yield cluster
    finally:
        stop_cluster(cluster)


def submit_removals(cluster, peer_directory, *arguments, exit_code=0):
    run_operator_command("revoke", cluster, "--allow-single-server", *arguments)
    path = cluster.directory / "revoke"
    return run_command("membership", "submit", peer_directory, path, exit_code=exit_code)


@contextlib.contextmanager
def run_new_server(cluster, directory, port, is_only_gateway=False):
    run_operator_command("sign", cluster, create_request(directory, port))
    run_command("membership", "install", directory, cluster.directory / "sign")
    request_path = directory / "gateway-request.json"
    if is_only_gateway:
        run_command("gateway", "enable", directory)
        output = ("--output", directory / "gateway.crt")
        run_command("gateway", "certify", cluster.directory, request_path, *output)
    with EmbeddedPeer(directory) as server:
        server.wait_until_ready(HANG_TIMEOUT_SECONDS)
        if is_only_gateway:
            for change in (f"--add={request_path}", "--remove=0"):
                run_command("gateway", "publish", cluster.directory, directory, change)
        yield Client.from_peer_directory(directory)


def test_dropped_removal_is_not_reported_as_applied(create_running_cluster, monkeypatch):
    monkeypatch.setitem(vars(DEFAULT_TIMING), "submission_lifetime_seconds", 1)
    cluster = create_running_cluster(3)
    directory = cluster.get_peer_directory(cluster.peers[0])
    run_command("cluster", "stop", cluster.directory, "--peer", 0)
    with EmbeddedPeer(directory) as peer:
        peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
        stop_cluster(cluster.select_peers([1, 2]))

        output = submit_removals(cluster, directory, 2, exit_code=1)

    assert "the removal of peer 2 has not taken effect" in output


def test_dropped_confirmation_is_not_reported_as_recorded(create_running_cluster, monkeypatch):
    cluster = create_running_cluster(3)
    directory = cluster.get_peer_directory(cluster.peers[0])
    run_command("cluster", "stop", cluster.directory, "--peer", 0)
    with EmbeddedPeer(directory) as peer:
        peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
        assert "a decision has recorded" in submit_removals(cluster, directory, 1, 2)
        stop_cluster(cluster.select_peers([1, 2]))
        monkeypatch.setitem(vars(DEFAULT_TIMING), "submission_lifetime_seconds", 1)

        output = submit_removals(cluster, directory, 1, 2, "--confirm-loss", exit_code=1)

    assert "peer 0 has dropped it" in output


def test_removal_of_most_phones_needs_a_confirmation(sleeping_fleet):
    directory = sleeping_fleet.get_peer_directory(sleeping_fleet.peers[0])
    client = Client.from_peer_directory(directory)

    assert "--confirm-loss" in submit_removals(sleeping_fleet, directory, 1, 2, 3, exit_code=1)
    assert client.get_status().registered_count == 4
    output = submit_removals(sleeping_fleet, directory, 1, 2, 3, "--confirm-loss")
    assert "has applied 3 removals" in output
    assert client.get_members().removed == [1, 2, 3]
    assert "has applied 3 removals" in submit_removals(sleeping_fleet, directory, 1, 2, 3)


def test_phone_that_slept_through_a_replacement_learns_the_new_server_from_the_old_one(
    sleeping_fleet, tmp_path, free_ports
):
    old_server, phone = sleeping_fleet.peers[:2]
    with run_new_server(sleeping_fleet, tmp_path / "server", free_ports[4], True) as client:
        output = submit_removals(sleeping_fleet, tmp_path / "server", 0)
        assert "peers 1, 2, 3 may know only the servers that this batch removes" in output
        assert "a decision has recorded" in output
        assert client.get_members().leaving == [0]
        log_path = sleeping_fleet.get_log_path(old_server)
        wait_until(lambda: "refused by the remote peer: peer 0 was" in log_path.read_text())

        with EmbeddedPeer(sleeping_fleet.get_peer_directory(phone)) as peer:
            assert peer.wait_until_ready(HANG_TIMEOUT_SECONDS).registered_count == 4


@pytest.mark.parametrize(
    ("removed", "last_round", "is_stranded"),
    [([0, 1], None, True), ([0, 1], 5, True), ([0, 1], 6, False), ([0], None, False)],
)
def test_device_is_stranded_if_it_can_know_no_remaining_server(removed, last_round, is_stranded):
    def build_entry(index, first_round=1, is_phone=False):
        return MemberEntry(
            index=index,
            host="",
            port=0,
            cohort="",
            outbound_only=False,
            intermittent=is_phone,
            first_round=first_round,
            last_round=last_round,
        )

    members = [build_entry(0), build_entry(1), build_entry(2, is_phone=True), build_entry(3, 5)]
    members.append(build_entry(4, 5, is_phone=True))  # its certificates list peer 3

    assert list_stranded_peers(members, removed, first_peer_count=3) == [2] * is_stranded


@pytest.mark.parametrize(("phone_index", "is_stranded"), [(2, True), (5, False), (11, True)])
def test_server_of_an_enrollment_key_is_known_only_in_its_range(phone_index, is_stranded):
    common_fields = {"host": "", "port": 0, "cohort": "", "outbound_only": False}
    members = [
        MemberEntry(
            index=index,
            intermittent=index == phone_index,
            first_round=1,
            last_round=None,
            **common_fields,
        )
        for index in (0, 3, phone_index)
    ]
    keys = [EnrollmentKeyEntry(1, 11, is_revoked=False)]

    assert list_stranded_peers(members, [0], 1, (), keys) == [phone_index] * is_stranded


def test_server_stays_a_contact_until_a_decision_has_removed_it(
    create_running_cluster, tmp_path, free_ports
):
    cluster = create_running_cluster(1)
    directory = cluster.get_peer_directory(cluster.peers[0])
    request = create_request(tmp_path / "phone", free_ports[2], "--outbound-only")

    def list_contacts():
        run_operator_command("sign", cluster, request)
        return [m.index for m in read_document(cluster.directory / "sign", Certificates).contacts]

    with run_new_server(cluster, tmp_path / "server", free_ports[4]):
        submit_removals(cluster, directory, 0, 1, exit_code=1)
        assert list_contacts() == [1]

        submit_removals(cluster, directory, 1)
        wait_until(lambda: not list_contacts())
    assert read_ledger(cluster.directory).applied_removal_indices == {1}


def test_clean_stop_flushes_the_last_decision(create_stopped_cluster, monkeypatch):
    defaults = list(Peer.__init__.__defaults__)
    defaults[0] = Timing(warm_up_delay_seconds=3_600)  # nothing else requests the fsync
    monkeypatch.setattr(Peer.__init__, "__defaults__", tuple(defaults))
    cluster = create_stopped_cluster(1)
    directory = cluster.get_peer_directory(cluster.peers[0])
    with EmbeddedPeer(directory) as peer:
        peer.wait_until_ready(HANG_TIMEOUT_SECONDS)
        client = Client.from_peer_directory(directory)
        submit_votes({0: client}, 1)
        height = client.get_record(1, HANG_TIMEOUT_SECONDS).height

    with contextlib.closing(sqlite3.connect(directory / "state/peer.sqlite")) as database:
        query = "SELECT MAX(number) FROM entries WHERE kind = ?"
        assert database.execute(query, [Table.DECISION.value]).fetchone() == (height,)


def test_recovery_refuses_an_intermittent_peer_as_lost(sleeping_fleet):
    directory = sleeping_fleet.get_peer_directory(sleeping_fleet.peers[0])
    arguments = (sleeping_fleet.directory, directory, "--after-round=0", "--lost=1")

    assert "intermittent" in run_command("cluster", "recover", *arguments, exit_code=1)


@pytest.mark.parametrize("is_leaving", [False, True])
def test_timeout_is_neither_a_success_nor_a_refusal(create_running_cluster, is_leaving):
    cluster = create_running_cluster(3)
    directory = cluster.get_peer_directory(cluster.peers[0])
    if is_leaving:
        assert "a decision has recorded" in submit_removals(cluster, directory, 1, 2)
    stop_cluster(cluster.select_peers([1, 2]))
    run_operator_command("revoke", cluster, 1, 2, "--confirm-loss")

    arguments = (directory, cluster.directory / "revoke", "--timeout=1")
    output = run_command("membership", "submit", *arguments, exit_code=1)

    assert "can still take effect" in output and "has not accepted" not in output


def test_stopped_server_does_not_suppress_the_warning_of_stranded_devices(tmp_path, free_ports):
    roster = [
        RosterEntry(LOOPBACK_HOST, free_ports[i], free_ports[-1 - i], intermittent=i == 2)
        for i in range(3)
    ]
    settings = Settings(probe_count=PROBE_COUNT, class_count=CLASS_COUNT)
    cluster = create_cluster(tmp_path / "network", roster, settings)
    try:
        run_command("cluster", "start", cluster.directory, "--peer=0", "--peer=1")
        with run_new_server(cluster, tmp_path / "server", free_ports[4]) as client:
            stop_cluster(cluster.select_peers([1]))
            wait_until(lambda: client.get_attendance(HANG_TIMEOUT_SECONDS).cohorts[""].unreachable)
            output = submit_removals(cluster, tmp_path / "server", 0, exit_code=1)
    finally:
        stop_cluster(cluster)

    assert "peer 2 may know only" in output


def replace_first_server(cluster, new_directory):
    submit_removals(cluster, new_directory, 0)
    client = Client.from_peer_directory(new_directory)
    wait_until(lambda: client.get_status().pending_removals is None)
    stop_cluster(cluster.select_peers([0]))


def test_wiped_phone_finds_the_server_that_has_replaced_the_first(
    sleeping_fleet, tmp_path, free_ports
):
    directory = sleeping_fleet.get_peer_directory(sleeping_fleet.peers[1])
    with run_new_server(sleeping_fleet, tmp_path / "server", free_ports[4], is_only_gateway=True):
        with EmbeddedPeer(directory) as phone:
            phone.wait_until_ready(HANG_TIMEOUT_SECONDS)
        replace_first_server(sleeping_fleet, tmp_path / "server")
        shutil.rmtree(directory / "state")

        with EmbeddedPeer(directory) as phone:
            assert phone.wait_until_ready(HANG_TIMEOUT_SECONDS).registered_count == 4


def test_phone_without_a_ticket_sends_its_key_to_the_successor_of_a_removed_server(
    sleeping_fleet, tmp_path, free_ports, monkeypatch
):
    """operator-13."""
    recipients, submit_signing_key = [], ClientRequests.submit_signing_key

    def record_key(requests, member, *arguments):
        recipients.append(member.index)
        submit_signing_key(requests, member, *arguments)

    monkeypatch.setattr(ClientRequests, "submit_signing_key", record_key)  # of the new server
    directory = sleeping_fleet.get_peer_directory(sleeping_fleet.peers[1])
    (directory / "ticket.bin").unlink()
    with run_new_server(sleeping_fleet, tmp_path / "server", free_ports[4], True) as client:
        submit_removals(sleeping_fleet, tmp_path / "server", 0)
        wait_until(lambda: client.get_members().removed)

        Phone(directory).run_visit(Application())

    assert recipients == [1]


def test_enrollment_directory_lists_a_later_server(sleeping_fleet, tmp_path, free_ports):
    enroller, output_path = tmp_path / "enroller", tmp_path / "output.json"
    run_command(
        "keys", "add", sleeping_fleet.directory, enroller, "--capacity=2", "--output", output_path
    )
    request = create_request(tmp_path / "phone", free_ports[2], "--outbound-only")
    with run_new_server(sleeping_fleet, tmp_path / "server", free_ports[4]):
        options = ["--peer", tmp_path / "server"]
        run_command("membership", "sign", enroller, request, "--output", output_path, *options)

    assert [m.index for m in read_document(output_path, Certificates).contacts] == [6]


def test_device_that_is_signed_offline_joins_through_a_removed_server(
    sleeping_fleet, tmp_path, free_ports
):
    enroller, path, phone = tmp_path / "enroller", tmp_path / "output.json", tmp_path / "phone"
    run_command("keys", "add", sleeping_fleet.directory, enroller, "--capacity=2", "--output", path)
    run_command("keys", "submit", sleeping_fleet.get_peer_directory(sleeping_fleet.peers[0]), path)
    request = create_request(phone, free_ports[2], "--intermittent", "--outbound-only")
    server_options = (tmp_path / "server", free_ports[4], True)
    with run_new_server(sleeping_fleet, *server_options) as client:
        output = submit_removals(sleeping_fleet, tmp_path / "server", 0)
        assert "enrollment key for peers 4 to 5 may know no server" in output
        wait_until(lambda: client.get_members().removed)
        run_command("membership", "sign", enroller, request, "--output", path)
        run_command("membership", "install", phone, path)
        with EmbeddedPeer(phone) as peer:
            assert peer.wait_until_ready(HANG_TIMEOUT_SECONDS).registered_count == 5

    run_command("membership", "install", phone, path)
    newest_list = ServerList.decode_record((phone / ADDRESS_LIST_NAME).read_bytes())
    assert [server.index for server in newest_list.servers] == [6]
