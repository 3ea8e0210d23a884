"""`tallynet cluster start`, `status` and `stop`, with real peer processes."""

import json
import pickle
import resource
import signal
import socket
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from tallynet.cluster import status
from tallynet.cluster.creation import create_cluster
from tallynet.cluster.launcher import run_cluster
from tallynet.cluster.processes import stop_processes
from tallynet.cluster.roster import RosterEntry
from tallynet.protocol.genesis import Settings
from tallynet.runtime.directory import load_peer_config
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    TALLYNET_COMMAND,
    create_clients,
    get_processes,
    run_command,
    submit_votes,
    wait_until,
)


def read_status(cluster):
    return json.loads(run_command("cluster", "status", cluster.directory, "--json"))


def read_states(cluster):
    return [peer["state"] for peer in read_status(cluster)["peers"]]


def test_peers_outlive_the_launcher_until_stop(create_stopped_cluster):
    cluster = create_stopped_cluster(3)
    assert read_states(cluster) == ["stopped"] * 3
    command = [*TALLYNET_COMMAND, "cluster", "start", cluster.directory.name]
    output = subprocess.check_output(command, cwd=cluster.directory.parent, text=True)
    assert output == "3 peers ready.\n"
    assert read_states(cluster) == ["ready"] * 3
    pids = {process.pid for process in get_processes(cluster).values()}
    assert len(pids) == 3

    output = run_command("cluster", "start", cluster.directory, exit_code=1)
    assert "peer 0 is already running" in output
    assert {process.pid for process in get_processes(cluster).values()} == pids

    assert run_command("cluster", "stop", cluster.directory) == "Stopped 3 peers.\n"
    assert not get_processes(cluster)
    assert '"stopped"' in cluster.get_log_path(cluster.peers[0]).read_text()
    assert run_command("cluster", "stop", cluster.directory) == "Stopped 0 peers.\n"
    assert "None of the 3 peers answers" in run_command("cluster", "status", cluster.directory)


def test_status_explains_a_round_below_the_quorum(create_running_cluster):
    cluster = create_running_cluster(4)
    submit_votes(create_clients(cluster.select_peers([0, 1])), 1)
    wait_until(lambda: read_status(cluster)["current_round"]["progress"]["vote_count"] == 2)
    run_command("cluster", "stop", cluster.directory, "--peer", 3)
    output = run_command("cluster", "status", cluster.directory)
    assert "Peers: 3 ready, 1 stopped." in output
    assert "Round 1 (attempt 1) is not final" in output
    assert "quorum: 3 of 4 registered peers" in output


def test_status_of_a_missing_round_says_to_start_a_server_whose_disk_is_lost(
    create_running_cluster, monkeypatch
):
    """retest6-2: `first_missing_round` can stay set until that server runs again."""
    cluster = create_running_cluster(1)
    peer_status = replace(cluster.peers[0].create_client().get_status(), first_missing_round=1)
    monkeypatch.setattr(status, "query_statuses", lambda peers: dict.fromkeys(peers, peer_status))

    output = run_command("cluster", "status", cluster.directory)
    assert "replace no intact disk, and start any stopped server" in output


def test_paused_peer_is_unresponsive_and_can_be_stopped(create_running_cluster, monkeypatch):
    cluster = create_running_cluster(1)
    get_processes(cluster)[0].suspend()
    monkeypatch.setattr(status, "QUERY_TIMEOUT_SECONDS", 0.2)
    assert read_states(cluster) == ["unresponsive"]
    run_command("cluster", "stop", cluster.directory)
    assert not get_processes(cluster)


def test_exported_shares_form_one_network(create_stopped_cluster, tmp_path):
    cluster = create_stopped_cluster(3)
    run_command("cluster", "export", cluster.directory, tmp_path, "--peer", 0)
    try:
        assert run_command("cluster", "start", tmp_path, "--no-wait").endswith("peer running.\n")
        assert "1 catching_up" in run_command("cluster", "status", tmp_path)
        output = run_command("cluster", "export", tmp_path, tmp_path / "copy", exit_code=1)
        assert "already running" in output
        run_command("cluster", "start", cluster.directory, "--peer", 1, "--peer", 2)
        wait_until(lambda: read_states(cluster) == ["ready"] * 3)
    finally:
        run_command("cluster", "stop", tmp_path)


def test_stop_signals_only_the_peers_of_its_cluster(create_running_cluster, create_stopped_cluster):
    other_cluster, cluster = create_running_cluster(1), create_stopped_cluster(1)
    peer_directory = cluster.get_peer_directory(cluster.peers[0])
    peer = subprocess.Popen([*TALLYNET_COMMAND, "peer", "run", "."], cwd=peer_directory)
    # Its arguments end like those of a peer.
    shell_command = ["sh", "-c", "read line", "tallynet", "peer", "run", peer_directory]
    with peer, subprocess.Popen(shell_command, stdin=subprocess.PIPE) as shell:
        try:
            assert run_command("cluster", "stop", cluster.directory) == "Stopped 1 peer.\n"
            assert not psutil.pid_exists(peer.pid)
        finally:
            peer.kill()
        assert shell.poll() is None
    assert read_states(other_cluster) == ["ready"]


def test_process_that_ignores_sigterm_is_killed():
    program = "import signal; signal.signal(signal.SIGTERM, signal.SIG_IGN); print(); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-u", "-c", program], **pipes) as process:
        process.stdout.readline()
        stop_processes([psutil.Process(process.pid)], timeout_seconds=0.1)
        assert not psutil.pid_exists(process.pid)


def test_interrupted_start_leaves_no_process(create_stopped_cluster, stop_signal):
    cluster = create_stopped_cluster(5)  # two peers are below the quorum, so the start cannot end
    command = [*TALLYNET_COMMAND, "cluster", "start", cluster.directory, "--peer=0", "--peer=1"]
    with subprocess.Popen(command) as launcher:
        wait_until(lambda: get_processes(cluster))
        launcher.send_signal(stop_signal)
        assert launcher.wait(HANG_TIMEOUT_SECONDS) == 1
    assert not get_processes(cluster)


def test_exception_in_the_block_stops_the_peers(create_stopped_cluster):
    cluster = create_stopped_cluster(1)
    with pytest.raises(LookupError), run_cluster(cluster):
        raise LookupError
    assert not get_processes(cluster)


def assert_start_fails(cluster, expected_message, *options):
    output = run_command("cluster", "start", cluster.directory, *options, exit_code=1)
    assert expected_message in output
    assert not get_processes(cluster)


def test_start_below_the_quorum_times_out(create_stopped_cluster):
    assert_start_fails(create_stopped_cluster(3), "use --no-wait", "--peer", 0, "--timeout", 0.2)


def test_exit_of_one_peer_stops_the_others(create_stopped_cluster):
    cluster = create_stopped_cluster(3)
    (cluster.directory / "peers/0002/peer.key").write_bytes(bytes(32))
    assert_start_fails(cluster, "peer.key is not the private key of peer 2")


@pytest.mark.parametrize("port_name", ["port", "api_port"])
def test_port_in_use_is_named(create_stopped_cluster, port_name):
    cluster = create_stopped_cluster(2)
    config = load_peer_config(cluster.directory / "peers/0001")
    port = config.api_port if port_name == "api_port" else config.member.port
    with socket.create_server(("127.0.0.1", port)):
        assert_start_fails(cluster, f"peer 1: {port_name} {port} on 127.0.0.1 is already in use")


def test_address_of_another_machine_is_named(tmp_path):
    cluster = create_cluster(tmp_path, [RosterEntry("203.0.113.77", 7000, 7001)], Settings())
    assert_start_fails(cluster, "is not an address of this machine")


def test_too_little_memory_is_named(create_stopped_cluster, monkeypatch):
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=2**20))
    assert_start_fails(create_stopped_cluster(2), "too little memory: 2 peers need")


def test_memory_limit_of_a_container_counts(create_stopped_cluster, monkeypatch, tmp_path_factory):
    (path := tmp_path_factory.mktemp("cgroup") / "memory.max").write_text(f"{2**26}\n")
    monkeypatch.setattr("tallynet.cluster.preflight.CGROUP_MEMORY_LIMIT_PATH", path)
    assert_start_fails(create_stopped_cluster(2), "and 64 MiB are available")


def test_too_few_file_descriptors_are_named(create_stopped_cluster, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (20, 20))
    assert_start_fails(create_stopped_cluster(2), "the hard limit (`ulimit -Hn`) is 20")


def test_second_process_on_a_peer_directory_is_refused(create_running_cluster):
    command = [*TALLYNET_COMMAND, "peer", "run", create_running_cluster(1).directory / "peers/0000"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=HANG_TIMEOUT_SECONDS)
    assert result.returncode == 1
    assert "another process is running the peer" in result.stderr


def test_sigterm_stops_the_peers_of_a_thread_that_outlives_the_main_thread(create_stopped_cluster):
    """api-171"""
    cluster = create_stopped_cluster(1)
    program = """
import os, pickle, signal, sys, threading
from tallynet.cluster.launcher import run_cluster

def run_application():
    threading.main_thread().join()
    with run_cluster(pickle.load(sys.stdin.buffer)):
        os.kill(os.getpid(), signal.SIGTERM)
        threading.Event().wait()

threading.Thread(target=run_application).start()
"""
    command, content = [sys.executable, "-c", program], pickle.dumps(cluster)
    result = subprocess.run(command, input=content, timeout=HANG_TIMEOUT_SECONDS, check=False)
    assert result.returncode == -signal.SIGTERM
    wait_until(lambda: not get_processes(cluster))


def run_application(program, cluster):
    """Run `program` in a new interpreter, with `cluster` as a global variable."""
    preamble = """
import os, pickle, signal, sys, threading, time
from tallynet.cluster.launcher import run_cluster

signal.signal(signal.SIGINT, signal.default_int_handler)
cluster = pickle.load(sys.stdin.buffer)
"""
    command, content = [sys.executable, "-c", preamble + program], pickle.dumps(cluster)
    return subprocess.run(
        command, input=content, stdout=subprocess.PIPE, timeout=HANG_TIMEOUT_SECONDS, check=False
    )


@pytest.mark.parametrize("call", ["run_block()", "threading.Thread(target=run_block).start()"])
def test_exit_of_a_forked_child_does_not_stop_the_peers(create_stopped_cluster, call):
    """api-230"""
    cluster = create_stopped_cluster(1)
    program = """
def run_block():
    with run_cluster(cluster):
        if not (child_pid := os.fork()):
            sys.exit()
        os.waitpid(child_pid, 0)
        print(cluster.peers[0].create_client().get_status().state, flush=True)
        os.kill(os.getpid(), signal.SIGTERM)
        while True:
            time.sleep(0.05)
"""
    assert run_application(program + call, cluster).stdout == b"ready\n"
    wait_until(lambda: not get_processes(cluster))


def test_uncaught_sigint_stops_the_peers_of_a_non_daemon_thread(create_stopped_cluster):
    """api-231. The interrupt has no effect on a block that begins after it."""
    cluster = create_stopped_cluster(1)
    program = """
import contextlib
from tallynet.client import ClientError

def run_blocks():
    with run_cluster(cluster), contextlib.suppress(ClientError):
        os.kill(os.getpid(), signal.SIGINT)
        while client.get_status():
            time.sleep(0.05)
    with run_cluster(cluster):
        time.sleep(1)
        print(client.get_status().state)

client = cluster.peers[0].create_client()
threading.Thread(target=run_blocks).start()
while True:
    time.sleep(0.05)
"""
    result = run_application(program, cluster)
    assert result.stdout == b"ready\n"
    assert not get_processes(cluster)
