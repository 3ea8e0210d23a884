"""A network of real peers whose directories are backed up and restored."""

import os
import shutil
import time

import numpy as np

from tallynet.client import RoundClosedError
from tallynet.runtime.commit_counter import RECORD_BYTES
from tallynet.runtime.database import Owner
from tallynet.runtime.directory import read_genesis
from tallynet.runtime.host_record import get_record_path
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    create_clients,
    read_state,
    run_command,
    wait_until,
)

STALL_SECONDS = 4  # a network of these sizes is ready in about 2 s


class Network:
    def __init__(self, cluster):
        self.cluster, self.directory = cluster, cluster.directory
        self.clients = create_clients(cluster)

    def get_path(self, index):
        return self.cluster.get_peer_directory(self.cluster.peers[index])

    def start_peers(self, indices, is_ready=True):
        run_command("cluster", "start", self.directory, "--no-wait", *format_options(indices))
        for index in indices:
            expected = ["ready"] if is_ready else ["ready", "catching_up"]
            wait_until(lambda: read_state(self.clients[index]) in expected)  # noqa: B023

    def stop_peers(self, indices):
        run_command("cluster", "stop", self.directory, *format_options(indices))

    def list_record_paths(self):
        digest = read_genesis(self.directory).compute_digest()
        return [get_record_path(self.get_path(i), Owner(digest, i)) for i in self.clients]

    def delete_records(self):
        """As on a new host, or in a new container."""
        for path in self.list_record_paths():
            path.unlink(missing_ok=True)

    def simulate_reboot(self):
        for path in self.list_record_paths():
            os.truncate(path, RECORD_BYTES)  # the counts stay, and are of no known boot

    def run_round(self, indices, round_number, label):
        submit_times = []
        for index in indices:
            if round_number > 1:
                self.clients[index].get_labels(round_number - 1, HANG_TIMEOUT_SECONDS)
            vote = np.full(PROBE_COUNT, label)
            submit_times.append(time.monotonic())
            try:
                self.clients[index].submit_vote(round_number, vote, HANG_TIMEOUT_SECONDS)
            except RoundClosedError:  # correct only after the whole straggler timeout
                timeout = read_genesis(self.directory).settings.straggler_timeout_seconds
                refusal_time = time.monotonic()
                self.read_label(index, round_number)
                record = self.clients[index].get_record(round_number)
                assert index not in record.participants
                assert record.proposed_time - record.quorum_time >= timeout
                quorum = -(-record.registered_count * 60 // 100)
                assert refusal_time - submit_times[quorum - 1] >= timeout
        assert {self.read_label(index, round_number) for index in indices} == {label}

    def read_label(self, index, round_number):
        return self.clients[index].get_labels(round_number, HANG_TIMEOUT_SECONDS)[0]

    def check_stall(self, indices):
        time.sleep(STALL_SECONDS)
        assert {read_state(self.clients[index]) for index in indices} == {"catching_up"}

    def recover(self, index, *options, exit_code=0):
        arguments = ["cluster", "recover", self.directory, self.get_path(index), *options]
        return " ".join(run_command(*arguments, exit_code=exit_code).split())


def format_options(indices):
    return [f"--peer={index}" for index in indices]


def restore_path(backup_path, path, is_in_place):
    if not is_in_place:
        shutil.rmtree(path)
    shutil.copytree(backup_path, path, dirs_exist_ok=True)


def back_up_peers(network, indices, backup_path):
    network.stop_peers(indices)
    for index in indices:
        shutil.copytree(network.get_path(index), backup_path / str(index))
    network.start_peers(indices)
