"""The check under faults: each rule can fail, and a power loss drops what was not synced."""

import re
import subprocess
import sys
import time
from pathlib import Path

import pytest

from benchmarks.fault_check.chain import DECISION_FIELDS
from benchmarks.fault_check.checks.inclusion import list_timely_votes
from benchmarks.fault_check.checks.phones import check_confirmations, check_refused_reads
from benchmarks.fault_check.clocks import DAY_SECONDS, LIBRARY, Clock, remove_offset
from benchmarks.fault_check.history import load_history
from benchmarks.fault_check.mutations import MUTATIONS, find_violated_rules
from benchmarks.harness.emulator import format_host
from benchmarks.harness.history import FaultInterval
from tallynet.protocol.records.decision import Decision
from tests.operations.namespaces import can_create_namespaces

ROOT = Path(__file__).parents[2]
# Of `python -m benchmarks.fault_check.run phones_cells DIRECTORY --seconds 40`, compressed.
HISTORY = Path(__file__).with_name("fault_check_history")
VOLUME_PROGRAM = """
import asyncio, os, sys
from pathlib import Path
from benchmarks.fault_check.volumes import Volume, enter_mount_namespace

def append_text(path, text, is_synced):
    with path.open("a") as file:
        print(text, end="", file=file, flush=True)
        if is_synced:
            os.fsync(file.fileno())

async def use_volume(directory):
    (directory / "source").mkdir()
    volume = Volume(directory / "volume")
    await volume.create_file_system(directory / "source")
    append_text(path := volume.path / "file", "a", is_synced=True)
    append_text(path, "b", is_synced=False)
    append_text(volume.path / "other", "c", is_synced=False)
    await volume.lose_power(takes_snapshot=True)
    print(path.read_text(), (volume.path / "other").exists())
    volume.fill_free_space()
    try:
        (volume.path / "other").write_bytes(bytes(100_000))
    except OSError as error:
        print(error.strerror)
    volume.release_free_space()
    append_text(path, "d", is_synced=True)
    await volume.lose_power()
    print(path.read_text())
    await volume.restore_snapshot()
    print(path.read_text())

enter_mount_namespace()
asyncio.run(use_volume(Path(sys.argv[1])))
"""
LINK_PROGRAM = """
import socket
from benchmarks.harness.emulator import EmulatedNetwork, enter_network_namespace, format_host
from benchmarks.harness.workload import Link

def list_senders(sockets, receiver):
    # Peer 3 has no fault, and its packet is the last to arrive.
    for sender in sorted({0, 1, 2, 3} - {receiver}):
        sockets[sender].sendto(bytes([sender]), sockets[receiver].getsockname())
    return sorted(iter(lambda: sockets[receiver].recv(1)[0], 3))

enter_network_namespace()
with EmulatedNetwork([Link(10_000, 10_000, 0)] * 3 + [Link(10_000, 10_000, 300)]) as network:
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(4)]
    for index, item in enumerate(sockets):
        item.bind((format_host(index), 7000))
        item.settimeout(60)
    network.set_blocked_pairs([(0, 1)])
    print(list_senders(sockets, 1), list_senders(sockets, 0))
    network.set_blocked_pairs([])
    network.set_loss_rate([2], 1)
    print(list_senders(sockets, 1))
"""


def test_checker_knows_the_positions_of_the_decision_fields():
    positions = {name: index for index, name in enumerate(Decision.__struct_fields__)}
    assert DECISION_FIELDS.items() <= positions.items()


def test_recorded_history_violates_no_rule():
    assert find_violated_rules(HISTORY, lambda history: None) == set()


@pytest.mark.parametrize("rule", MUTATIONS)
def test_mutation_violates_its_rule(rule):
    assert rule in find_violated_rules(HISTORY, MUTATIONS[rule])


def test_every_rule_has_a_mutation():
    paths = ROOT.glob("benchmarks/fault_check/checks/*.py")
    rules = {rule for path in paths for rule in re.findall(r'yield "(\w+)"', path.read_text())}
    assert len(rules) > 20
    assert rules <= MUTATIONS.keys()


@pytest.mark.parametrize(
    ("subject", "kind", "is_exempt"),
    [
        ("voter", "partial_link", True),
        ("leader", "partial_link", True),
        ("leader", "packet_loss", True),
        ("leader", "cut_off", False),
        ("other", "partial_link", False),
    ],
)
def test_link_fault_exempts_only_its_own_voter_and_those_that_it_leads(subject, kind, is_exempt):
    history = load_history(HISTORY)
    vote = list_timely_votes(history)[0]
    history.events["leader"] = [{"time": 0, "peer": vote.peer, "leader": 0}]
    history.faults = [
        FaultInterval(kind, {"voter": vote.peer, "leader": 0, "other": 1}[subject], 0)
    ]
    assert (vote not in list_timely_votes(history)) == is_exempt


@pytest.mark.parametrize(
    ("start_offset", "end_offset", "is_registered", "is_counted"),
    [
        (-1, 2, True, True),
        (0.5, 0.6, True, True),
        (-2, -1, True, False),
        (2, 3, True, False),
        (-1, 2, False, False),
    ],
)
def test_java_phone_confirms_only_if_registered_and_in_a_visit(
    start_offset, end_offset, is_registered, is_counted
):
    history = load_history(HISTORY)
    number, final = max(history.chain.finals.items())
    history.first_use_times = {number: final.proposed_time + 1}
    history.events["phone"] = []
    history.events["java"] = [
        {"call": call, "voter": voter + 99_999 * (not is_registered), "time": time}
        for voter in final.registered
        for call, time in [
            ("visit", final.proposed_time + start_offset),
            ("outcome", final.proposed_time + end_offset),
        ]
    ]
    assert (not list(check_confirmations(history))) == is_counted


@pytest.mark.parametrize(
    ("first_server", "restarted_server", "is_valid"), [(0, 0, True), (0, 1, False), (1, 1, True)]
)
def test_imported_phone_is_unknown_only_to_a_process_that_has_not_served_it(
    first_server, restarted_server, is_valid
):
    history = load_history(HISTORY)
    read = {"route": "state", "voter": history.events["import"][0]["voters"][0]}
    served = {"url": f"https://{format_host(first_server)}:7000", "status": 200, "request_time": 1}
    refused = {"url": f"https://{format_host(0)}:7000", "status": 403, "code": "not_registered"}
    history.events["phone"] = [read | served, read | refused | {"time": 4}]
    history.faults = [FaultInterval("down", restarted_server, 2, 3)]
    assert (not list(check_refused_reads(history))) == is_valid


def test_emulator_blocks_one_direction_of_a_pair_and_loses_packets():
    if not can_create_namespaces():
        pytest.skip("needs root")
    output = subprocess.check_output([sys.executable, "-c", LINK_PROGRAM], cwd=ROOT, text=True)
    assert output.splitlines() == ["[2] [1, 2]", "[0]"]


def test_clock_of_a_process_has_its_offset(tmp_path):
    if not LIBRARY.exists():
        pytest.skip("needs libfaketime")
    (clock := Clock(tmp_path / "clock")).set_offset(-400)
    peer_time = float(subprocess.check_output([*clock.build_command_prefix(), "date", "+%s"]))
    assert remove_offset(peer_time, time.time()) - peer_time == 400 * DAY_SECONDS


def test_volume_loses_power_fills_up_and_rolls_back(tmp_path):
    if not (can_create_namespaces() and Path("/dev/loop-control").exists()):
        pytest.skip("needs root and loop devices")
    command = [sys.executable, "-c", VOLUME_PROGRAM, tmp_path]
    output = subprocess.check_output(command, cwd=ROOT, text=True)
    assert output.splitlines() == ["a False", "No space left on device", "ad", "a"]
