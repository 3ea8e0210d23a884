"""Seven servers behind HAProxy, with one Prometheus job and the shipped alert rules."""

import contextlib
import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tallynet.cluster.creation import create_cluster
from tallynet.cluster.roster import RosterEntry
from tallynet.protocol.genesis import Settings
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    TALLYNET_COMMAND,
    compute_expected_labels,
    generate_vote,
    request_over_socket,
    run_command,
    wait_until,
)
from tests.docs.support import REPOSITORY_ROOT
from tests.operations.namespaces import (
    HUB_ADDRESS,
    Namespaces,
    can_create_namespaces,
    get_host_address,
)

SERVERS = range(7)
SMALL_DISK_SERVER = 6
# The rules' durations are compressed: a minute takes 0.1 s, and at least 2 s in all.
SECONDS_BY_UNIT = {"m": 0.1, "h": 6, "d": 144}
WAIT = f"timeout={HANG_TIMEOUT_SECONDS}"

pytestmark = pytest.mark.skipif(
    not (all(map(shutil.which, ("haproxy", "prometheus", "promtool"))) and can_create_namespaces()),
    reason="needs HAProxy, Prometheus and root",
)


class Deployment:
    def __init__(self, stack, directory):
        self.directory, self.hosts = directory, Namespaces(stack, len(SERVERS))
        roster = [RosterEntry(HUB_ADDRESS, 7000 + index, 11_000) for index in SERVERS]
        settings = Settings(probe_count=PROBE_COUNT, class_count=CLASS_COUNT)
        self.cluster = create_cluster(directory / "network", roster, settings)
        self.peer_directories = list(map(self.cluster.get_peer_directory, self.cluster.peers))
        (disk := directory / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk], check=True)
        stack.callback(subprocess.run, ["umount", disk])
        self.peer_directories[SMALL_DISK_SERVER] = disk / "peer"
        shutil.move(self.cluster.get_peer_directory(self.cluster.peers[-1]), disk / "peer")
        self._start_haproxy()
        self._start_prometheus()
        self.processes = {}
        for index in SERVERS:
            self.start_server(index)

    def start_server(self, index):
        options = ("--listen=:7000", "--metrics-listen=:9100", "--api-socket")
        arguments = ("peer", "run", self.peer_directories[index], *options)
        self.processes[index] = self.hosts.start_process(
            index, *TALLYNET_COMMAND, *arguments, self.directory / f"{index}.sock"
        )

    def kill_server(self, index):
        self.processes[index].kill()
        self.processes[index].wait()

    def request(self, index, path, vote=None):
        arguments = (self.directory / f"{index}.sock", self.cluster.peers[index].api_token)
        status, body = wait_until(lambda: request_over_socket(*arguments, f"{path}?{WAIT}", vote))
        assert status == 200, body
        return body

    def submit_votes(self, round_number, voters):
        def submit_vote(index):
            if round_number > 1:
                self.request(index, f"/v1/rounds/{round_number - 1}")
            vote = generate_vote(round_number, index)
            self.request(index, f"/v1/rounds/{round_number}/vote", vote)

        with ThreadPoolExecutor(len(voters)) as executor:
            list(executor.map(submit_vote, voters))

    def check_labels(self, index, round_number):
        labels = np.frombuffer(self.request(index, f"/v1/rounds/{round_number}/labels"), "<i4")
        assert labels.tolist() == list(compute_expected_labels(round_number, SERVERS))

    def query_series(self, expression):
        """Return the labels of each series, or None while Prometheus starts."""
        arguments = ("query", "instant", "--format=json", "http://127.0.0.1:9090", expression)
        command = self.hosts.build_command(None, "promtool", *arguments)
        result = subprocess.run(command, capture_output=True)
        return None if result.returncode else [row["metric"] for row in json.loads(result.stdout)]

    def wait_for_alerts(self, *expected):
        """Wait until exactly these pairs of a name and a server's index, or None, are firing."""
        indices = {f"{get_host_address(index)}:9100": index for index in SERVERS}

        def has_alerts():
            series = self.query_series('ALERTS{alertstate="firing"}')
            actual = {(s["alertname"], indices.get(s.get("instance"))) for s in series or ()}
            return series is not None and actual == set(expected)

        wait_until(has_alerts)

    def wait_until_healthy(self):
        wait_until(lambda: len(self.query_series("tallynet_ready == 1") or ()) == len(SERVERS))
        self.wait_for_alerts()

    def _start_haproxy(self):
        lines = ["defaults", "mode tcp", "timeout connect 4s", "timeout client 1h"]
        lines += ["timeout server 1h"]
        for index in SERVERS:
            lines += [f"listen server-{index}", f"bind :{7000 + index}"]
            lines += [f"server only {get_host_address(index)}:7000"]
        (path := self.directory / "haproxy.cfg").write_text("\n".join([*lines, ""]))
        self.hosts.start_process(None, "haproxy", "-db", "-n", 200, "-f", path)

    def _start_prometheus(self):
        rules = re.sub(
            r"(for: |offset |\[)(\d+)([mhd])",
            lambda m: f"{m[1]}{max(2, round(int(m[2]) * SECONDS_BY_UNIT[m[3]]))}s",
            (REPOSITORY_ROOT / "examples/alerts.yml").read_text(),
        )
        (self.directory / "alerts.yml").write_text(rules)
        targets = [f"{get_host_address(index)}:9100" for index in SERVERS]
        configuration = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "tallynet", "static_configs": [{"targets": targets}]}],
        }
        (path := self.directory / "prometheus.yml").write_text(json.dumps(configuration))
        options = (f"--config.file={path}", f"--storage.tsdb.path={self.directory / 'series'}")
        self.hosts.start_process(None, "prometheus", "--log.level=error", *options)


@pytest.fixture
def deployment(tmp_path):
    with contextlib.ExitStack() as stack:
        deployment = Deployment(stack, tmp_path)
        deployment.submit_votes(1, SERVERS)
        deployment.check_labels(0, 1)
        deployment.wait_until_healthy()
        yield deployment


def test_lost_server_raises_its_alert_and_returns_from_a_backup(deployment, tmp_path):
    peer_directory = deployment.peer_directories[3]
    run_command("peer", "backup", peer_directory, tmp_path / "backup")
    deployment.submit_votes(2, SERVERS)
    deployment.check_labels(3, 2)
    deployment.kill_server(3)
    shutil.rmtree(peer_directory)
    deployment.wait_for_alerts(("TallynetPeerDown", 3))

    shutil.copytree(tmp_path / "backup", peer_directory)
    deployment.start_server(3)
    deployment.wait_until_healthy()
    deployment.submit_votes(3, SERVERS)
    for round_number in (1, 2, 3):
        deployment.check_labels(3, round_number)


def test_stalled_round_raises_its_alert_until_it_is_final(deployment):
    deployment.submit_votes(2, SERVERS[:2])
    deployment.wait_for_alerts(("TallynetRoundStalled", None))
    deployment.submit_votes(2, SERVERS[2:])
    deployment.check_labels(0, 2)
    deployment.wait_for_alerts()


def test_full_disk_raises_its_alerts_until_space_is_free(deployment, tmp_path):
    with contextlib.suppress(OSError):
        (tmp_path / "disk/filler").write_bytes(bytes(16 * 2**20))
    deployment.wait_for_alerts(("TallynetDiskLow", SMALL_DISK_SERVER))
    deployment.submit_votes(2, SERVERS[:SMALL_DISK_SERVER])
    names = ("TallynetDiskLow", "TallynetPeerBlocked")
    deployment.wait_for_alerts(*((name, SMALL_DISK_SERVER) for name in names))
    (tmp_path / "disk/filler").unlink()
    deployment.wait_until_healthy()
