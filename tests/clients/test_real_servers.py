"""Java and Python phones vote beside ordinary peers, while servers and phones fail."""

import contextlib
import io
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import scipy.sparse

from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.manifest import load_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.tickets import issue_tickets
from tallynet.voter_protocol.statements import Ticket
from tests.clients.java import start_command_loop
from tests.clients.phones import JavaPhone, PythonPhone
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    compute_expected_counts,
    compute_expected_labels,
    generate_vote,
    run_command,
    submit_votes,
    wait_until,
)
from tests.gateway.processes import TASK, create_network

SERVER_COUNT, PYTHON_PHONE_COUNT, JAVA_PHONE_COUNT = 7, 6, 4
CUT_OFF_SERVER = 6


class Fleet:
    """`phones` and `clients` are by index. `clients` has the servers that can vote."""

    def __init__(self, network, java_command, stack):
        self.network, self.stack = network, stack
        network.start_servers(network.servers)
        self.clients = dict(network.clients)
        indices = range(SERVER_COUNT, SERVER_COUNT + PYTHON_PHONE_COUNT)
        self.phones = {index: PythonPhone(network.get_path(index), TASK) for index in indices}
        for number in range(JAVA_PHONE_COUNT):
            run_java = stack.enter_context(start_command_loop(java_command))
            self._add_phone(
                JavaPhone(network.directory / f"java{number}", TASK, java_command, run_java)
            )
        self.visit_until(self.phones, "NOT_VOTED")
        self.wait_for_registry()

    def _add_phone(self, phone):
        (ticket,) = issue_tickets(self.network.directory, [phone.public_key])
        (phone.directory / "ticket.bin").write_bytes(ticket)
        shutil.copy(self.network.directory / "server_list.bin", phone.directory)
        self.phones[Ticket.decode_record(ticket).voter] = phone

    def wait_for_registry(self):
        count = SERVER_COUNT + len(self.phones)
        for client in self.clients.values():
            wait_until(lambda client=client: client.get_status().registered_count == count)

    def visit_until(self, indices, expected_line):
        """Return the lines of each phone's visits. None may be an error or a violation."""

        def visit_repeatedly(index):
            lines = []

            def visit_once():
                lines.extend(self.phones[index].run_visit())
                kinds = {line.split()[0] for line in lines}
                assert not kinds & {"violation", "FORKED", "REFUSED", "ERROR"}, (index, lines)
                return expected_line in lines or time.sleep(0.2)

            wait_until(visit_once)
            return lines

        with ThreadPoolExecutor(len(indices)) as executor:
            return list(executor.map(visit_repeatedly, indices))

    def submit_phone_votes(self, round_number, indices):
        for index in indices:
            self.phones[index].set_vote(round_number, generate_vote(round_number, index))
        self.visit_until(indices, "VOTED")

    def finish_round(self, round_number):
        """The servers vote last, which ends the round. Every phone's first vote must count."""
        submit_votes(self.clients, round_number)
        participants = sorted([*self.clients, *self.phones])
        outputs = self.visit_until(self.phones, f"labels {round_number} {len(participants)}")
        assert not any(f"not_counted {round_number}" in lines for lines in outputs)
        client = next(iter(self.clients.values()))
        assert client.get_record(round_number, HANG_TIMEOUT_SECONDS).participants == participants
        tally = client.get_tally_npz(round_number, timeout=HANG_TIMEOUT_SECONDS)
        counts = scipy.sparse.load_npz(io.BytesIO(tally)).toarray()
        assert np.array_equal(counts, compute_expected_counts(round_number, participants))
        expected_labels = compute_expected_labels(round_number, participants)
        for phone in self.phones.values():
            assert np.array_equal(phone.read_labels(round_number), expected_labels)

    def run_round(self, round_number, inject_fault):
        """Half of the phones of each kind have their receipts before the fault."""
        indices = list(self.phones)
        self.submit_phone_votes(round_number, indices[::2])
        inject_fault()
        self.submit_phone_votes(round_number, indices[1::2])
        self.finish_round(round_number)

    def kill_server(self, index):
        self.network.kill_server(index)
        del self.clients[index]

    def restart_server(self, index):
        self.network.start_servers([index])
        self.clients[index] = self.network.clients[index]

    def replace_server(self, lost_index):
        root, path = self.network.directory, self.network.directory / "replacement"
        port, api_port, gateway_port = self.network.spare_ports[-3:]
        certificates, removals = root / "certificates.json", root / "removals.json"
        request, peer = path / "gateway-request.json", self.network.get_path(min(self.clients))
        address = ["--host", "127.0.0.1", "--port", port, "--api-port", api_port]
        run_command("membership", "request", path, *address)
        run_command("membership", "sign", root, path / "request.json", "--output", certificates)
        run_command("membership", "install", path, certificates)
        run_command("gateway", "enable", path, "--port", gateway_port)
        run_command("gateway", "certify", root, request, "--output", path / "gateway.crt")
        self.stack.callback(stop_cluster, cluster := load_cluster(path))
        start_cluster(cluster, timeout_seconds=HANG_TIMEOUT_SECONDS)
        self.clients[cluster.peers[0].index] = cluster.peers[0].create_client()
        run_command("gateway", "publish", root, peer, "--add", request, "--remove", lost_index)
        run_command("membership", "revoke", root, lost_index, "--output", removals)
        run_command("membership", "submit", peer, removals)


@pytest.fixture
def fleet(tmp_path, java_command):
    with (
        create_network(
            tmp_path, SERVER_COUNT, PYTHON_PHONE_COUNT, minority=[CUT_OFF_SERVER]
        ) as network,
        contextlib.ExitStack() as stack,
    ):
        yield Fleet(network, java_command, stack)


def test_rounds_are_exact_while_servers_are_killed_cut_off_wiped_and_replaced(fleet):
    leader = fleet.clients[0].get_status().cell_leader
    wiped = 0 if leader == CUT_OFF_SERVER else leader
    lost, paused = [index for index in fleet.clients if index != wiped][:2]

    def kill_and_cut_off():
        fleet.kill_server(wiped)
        fleet.network.proxies.cut_network()  # phones still reach that server
        del fleet.clients[CUT_OFF_SERVER]

    fleet.run_round(1, kill_and_cut_off)
    client = fleet.clients[CUT_OFF_SERVER] = fleet.network.clients[CUT_OFF_SERVER]
    assert client.get_status().last_final_round == 0
    fleet.network.proxies.heal_network()

    shutil.rmtree(fleet.network.get_path(wiped) / "state")
    fleet.run_round(2, lambda: fleet.restart_server(wiped))

    fleet.kill_server(lost)
    shutil.rmtree(fleet.network.get_path(lost) / "state")
    fleet.replace_server(lost)
    fleet.wait_for_registry()

    # A certificate now needs the signatures of both the wiped server and the new one.
    def kill_and_pause():
        fleet.kill_server(CUT_OFF_SERVER)
        (process := fleet.network.get_process(paused)).suspend()
        fleet.stack.callback(process.resume)
        del fleet.clients[paused]

    fleet.run_round(3, kill_and_pause)


def kill_after_write(phone, delay_seconds):
    """Return whether it has stored a vote or a result, right after which it sends a request."""
    content = phone.state_path.read_bytes()
    with phone.start_visit() as process:
        while phone.state_path.read_bytes() == content and process.poll() is None:
            time.sleep(0.001)
        time.sleep(delay_seconds)
        process.kill()
    return phone.state_path.read_bytes() != content


def test_rounds_are_exact_while_phones_are_killed_and_restored(fleet):
    indices, phones = list(fleet.phones), fleet.phones
    killed, restored = indices[::2], indices[1::2]
    fleet.visit_until(indices, "NOT_VOTED")  # stores the registration; the next write is a vote
    backups = {index: phones[index].state_path.read_bytes() for index in restored}

    def restore_phones():
        for index, content in backups.items():
            phones[index].state_path.write_bytes(content)

    for position, index in enumerate(killed):
        phones[index].set_vote(1, generate_vote(1, index))
        assert kill_after_write(phones[index], 0.02 * (position % 2))
    fleet.submit_phone_votes(1, restored)
    restore_phones()
    for index in indices:
        phones[index].set_vote(1, generate_vote(99, index))
    fleet.visit_until(killed, "VOTED")
    fleet.visit_until(restored, "VOTED_EARLIER")
    submit_votes(fleet.clients, 1)
    fleet.visit_until(restored[:1], "CONFIRMED")
    for index in (killed[0], killed[-1]):  # too few to make the round final
        wait_until(lambda index=index: kill_after_write(phones[index], 0))
    fleet.finish_round(1)

    fleet.run_round(2, lambda: None)
    restore_phones()
    for index in restored:
        (phones[index].directory / "labels-1.txt").unlink()
    fleet.run_round(3, lambda: None)
    for index in restored:
        assert np.array_equal(phones[index].read_labels(1), phones[killed[0]].read_labels(1))
