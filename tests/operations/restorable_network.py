"""Real servers and an operator's directory, each of which a test can restore."""

import shutil

import numpy as np

from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.processes import stop_cluster
from tallynet.cluster.server_lists import (
    read_network_keyring,
)
from tallynet.runtime.directory import read_genesis
from tests.cli.membership import create_request
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    run_command,
)


class RestorableNetwork:
    def __init__(self, network, backup_path):
        self.network, self.directory = network, network.directory
        self.client, self.peer_path = network.clients[0], network.get_path(0)
        self._backup_path = backup_path
        self._servers = network.cluster.select_peers(network.servers)

    def run_round(self, round_number, label):
        for client in self.network.clients.values():
            client.submit_vote(round_number, np.full(PROBE_COUNT, label), HANG_TIMEOUT_SECONDS)
        for client in self.network.clients.values():
            client.get_labels(round_number, HANG_TIMEOUT_SECONDS)

    def copy_operator_directory(self, name):
        ignore = shutil.ignore_patterns("peers")
        return shutil.copytree(self.directory, self._backup_path / name, ignore=ignore)

    def back_up_servers(self, name):
        stop_cluster(self._servers)
        for index in self.network.servers:
            state_path = self.network.get_path(index) / "state"
            shutil.copytree(state_path, self._backup_path / name / str(index))
        self.network.start_servers(self.network.servers)

    def restore_servers(self, name):
        stop_cluster(self._servers)
        for index in self.network.servers:
            shutil.rmtree(state_path := self.network.get_path(index) / "state")
            shutil.copytree(self._backup_path / name / str(index), state_path)
        start_cluster(self._servers, wait_until_ready=False)

    def run_recovery(self, last_round, directory=None, exit_code=0):
        arguments = (directory or self.directory, self.peer_path, f"--after-round={last_round}")
        return " ".join(run_command("cluster", "recover", *arguments, exit_code=exit_code).split())

    def publish_list(self, *options, exit_code=0):
        arguments = ("gateway", "publish", self.directory, self.peer_path, *options)
        return " ".join(run_command(*arguments, exit_code=exit_code).split())

    def read_lists(self):
        keyring = read_network_keyring(read_genesis(self.directory), self.client)
        return [item.content for item in keyring.server_lists]

    def sign_gateway(self, path):
        """Return the gateway request of a server that has a certificate, and has never run."""
        request = create_request(path, self.network.spare_ports[0])
        certificates = path.parent / "certificates.json"
        run_command("membership", "sign", self.directory, request, "--output", certificates)
        run_command("membership", "install", path, certificates)
        run_command("gateway", "enable", path)
        return path / "gateway-request.json"
