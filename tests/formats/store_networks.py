"""Run four networks with the installed release, and store their files with their answers.

    python -m tests.formats.store_networks tests/formats/version_N

`cells` has several cells, cohorts, slow and outbound-only peers, expired and retained rounds, an
abort, a join, a removal, and an open round with acknowledged votes. `text` has learners of each
model, and a proposal that is accepted but that no disk records as decided. `sleep`, since format 3,
has intermittent peers, of which one has joined, a target participation, and an open round with
votes of stopped phones. `gateways`, since format 7, has a non-voting server, a second server list,
an expired phone, and a phone with a receipt. The peers are killed, so their databases have a WAL.
The keys protect nothing.
"""

import contextlib
import json
import shutil
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import psutil

from tallynet.learning import Task, TrainingLoop
from tallynet.phone.interface import Outcome
from tests.cluster.support import HANG_TIMEOUT_SECONDS, TALLYNET_COMMAND, run_command, wait_until
from tests.formats import learners
from tests.formats.networks import (
    ANSWERS_NAME,
    API_PORT_OFFSET,
    ARCHIVE_NAME,
    CLASS_COUNT,
    FIRST_PORTS,
    PROBE_COUNT,
    Network,
    lock_ports,
)

PEER_COUNT = 24
OUTBOUND_ONLY_INDICES = (3, 9, 15, 21)
UPLINKS_KBPS = (20_000, 256, 4_000, 600, 0, 500, 4_000)
COHORTS = ("es", "es", "ja", "de", "")
REMOVED_INDEX = 6
TARGET_OPTIONS = "--target-participation-percent=80 --target-timeout=604800"
TASK_OPTIONS = {
    "plain": [],
    "bridge": ["--probes=16", "--rotation-percent=50", "--bridge-period=1"],
}


def store_networks(output_directory):
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        for network_name in ("cells", "text", "sleep", "gateways"):
            stack.enter_context(lock_ports(network_name))
        directory = Path(name, "stored")
        (directory / "learners").mkdir(parents=True)
        try:
            answers = {"cells": run_cell_network(directory), "text": run_text_networks(directory)}
            answers["sleep"] = run_sleeping_network(directory)
            answers["gateways"] = run_gateway_network(directory)
        finally:
            kill_peers()
        output_directory.mkdir(exist_ok=True)
        with tarfile.open(output_directory / ARCHIVE_NAME, "x:xz") as archive:
            archive.add(directory, ".", filter=filter_entry)
    (output_directory / ANSWERS_NAME).write_text(format_answers(answers))


def run_cell_network(directory):
    network = Network(directory / "cells")
    task = learners.create_feature_task()
    write_roster(roster_path := directory.parent / "roster.csv")
    options = f"{task.format_init_options()} --holders-per-cell=4 --retained-rounds=7"
    create_network(network, f"--roster={roster_path} {options}")
    running, acknowledgements = set(range(PEER_COUNT)), []

    def finish_round(round_number):
        acknowledgements.extend(network.submit_votes(round_number, sorted(running)))
        return network.request_answer(min(running), f"/v1/rounds/{round_number}")

    def stop_peers(indices):
        run_command("cluster", "stop", network.directory, *(f"--peer={i}" for i in indices))
        running.difference_update(indices)

    def start_peers(indices):
        network.start_peers(indices)
        running.update(indices)

    def wait_for_registry(registered_count):
        client = network.create_client(0)
        wait_until(lambda: client.get_status().registered_count == registered_count)

    network.start_peers(running)
    finish_round(1)
    finish_round(2)
    stop_peers([0])  # a holder: round 4 has a layout without it
    finish_round(3)
    finish_round(4)
    start_peers([0])
    cells = {index: network.create_client(index).get_status().cell for index in sorted(running)}
    first_voter, *lost_voters = (index for index in cells if cells[index] == cells[1])
    acknowledgements.extend(network.submit_votes(5, [first_voter]))
    stop_peers(lost_voters)
    assert finish_round(5)["aborted_attempts"]
    start_peers(lost_voters)
    finish_round(6)

    certificates_path = network.directory / "certificates.json"
    joined_directory = network.directory / "joined" / str(PEER_COUNT)
    requests = [
        request_certificate(joined_directory, PEER_COUNT),
        request_certificate(network.directory / "signed", PEER_COUNT + 1),  # is never installed
    ]
    run_command("membership", "sign", network.directory, *requests, "--output", certificates_path)
    run_command("membership", "install", joined_directory, certificates_path)
    start_peers([PEER_COUNT])
    wait_for_registry(PEER_COUNT + 1)
    finish_round(7)
    removals_path = network.directory / "removals.json"
    run_command("membership", "revoke", network.directory, REMOVED_INDEX, "--output", removals_path)
    run_command("membership", "submit", network.get_peer_directory(0), removals_path)
    wait_for_registry(PEER_COUNT)
    stop_peers([REMOVED_INDEX])
    finish_round(8)
    finish_round(9)

    # The network's task has no names, as in format 1. A new learner of few classes needs them.
    predictions, task = {}, Task(learners.PROBES, class_names=range(task.class_count))
    for name in learners.FEATURE_LEARNER_NAMES:
        learner = learners.create_feature_learner(name, task)
        checkpoint_path = directory / "learners" / f"{name}.npz"
        TrainingLoop(learner, task, network.create_client(0), checkpoint_path).run_until(9)
        predictions[name] = learner.predict_classes(learners.PROBES).tolist()
    # The tests leave the outbound-only peers stopped, so that their votes must come from fragments.
    acknowledgements.extend(network.submit_votes(10, [0, 1, 2, PEER_COUNT, *OUTBOUND_ONLY_INDICES]))
    responses = collect_responses(network, 9)
    kill_peers()
    return {
        "last_final_round": 9,
        "peers": sorted(running - set(OUTBOUND_ONLY_INDICES)),
        "responses": responses,
        "acknowledgements": acknowledgements,
        "predictions": predictions,
    }


def run_text_networks(directory):
    """Train with each task. Only the network of the last one is stored."""
    files, indices = directory / "learners", list(learners.TEXT_LEARNERS)
    (files / "public.txt").write_text(learners.SHARED_TEXT, encoding="utf-8")
    for index, (_, text) in learners.TEXT_LEARNERS.items():
        (files / f"{index}.txt").write_text(text, encoding="utf-8")
    network, port, predictions = Network(directory / "text"), FIRST_PORTS["text"], {}
    for name, options in TASK_OPTIONS.items():
        kill_peers()
        shutil.rmtree(network.directory, ignore_errors=True)
        arguments = [files / "public.txt", f"--output={files / name}.task", *options]
        create_network(
            network,
            f"--peers={len(indices)} --first-port={port} --first-api-port={port + API_PORT_OFFSET} "
            + run_command("learn", "build", *arguments).splitlines()[-1],
        )
        network.start_peers(indices)
        processes = [
            subprocess.Popen(
                [
                    *TALLYNET_COMMAND,
                    *("learn", "train", network.get_peer_directory(index), "--rounds=3"),
                    *learners.list_learner_options(files, name, index),
                ]
            )
            for index in indices
        ]
        assert not any(process.wait(HANG_TIMEOUT_SECONDS) for process in processes)
        predictions[name] = [learners.predict_words(files, name, index) for index in indices]

    responses = collect_responses(network, 3)
    status = network.create_client(0).get_status()
    vote = np.arange(status.probe_count) % 3
    acknowledgements = network.submit_votes(4, indices, lambda *_: vote)
    # A decision is written with the next batch, so the peers serve it before any disk has it.
    for path in ("/v1/rounds/4", "/v1/rounds/4/labels", f"/v1/decisions/{status.height}"):
        responses[path] = network.request_answer(0, path)
    kill_peers()
    assert not any(has_decision(network.get_peer_directory(i), status.height) for i in indices)
    return {
        "last_final_round": 4,
        "peers": indices,
        "responses": responses,
        "acknowledgements": acknowledgements,
        "predictions": predictions,
    }


def run_sleeping_network(directory):
    """Peers 0 to 2 are always on. At most one of the phones 3 to 9 runs at a time."""
    network, port, servers = Network(directory / "sleep"), FIRST_PORTS["sleep"], [0, 1, 2]
    rows = [
        f"127.0.0.1,{port + i},{port + i + API_PORT_OFFSET},{int(i in (2, 4, 6))},{int(i > 2)}"
        for i in range(9)
    ]
    roster_path = directory.parent / "roster.csv"
    roster_path.write_text("\n".join(["host,port,api_port,outbound_only,intermittent", *rows]))
    sizes = f"--probes={PROBE_COUNT} --classes={CLASS_COUNT}"
    create_network(network, f"--roster={roster_path} {sizes} {TARGET_OPTIONS}")
    network.start_peers(servers)
    joined_directory, certificates_path = (
        network.directory / "joined/9",
        directory.parent / "9.json",
    )
    options = ("--outbound-only", "--intermittent", f"--api-port={port + 9 + API_PORT_OFFSET}")
    run_command("membership", "request", joined_directory, *options)
    request_path = joined_directory / "request.json"
    run_command(
        "membership", "sign", network.directory, request_path, "--output", certificates_path
    )
    run_command("membership", "install", joined_directory, certificates_path)
    network.start_peers([9])
    run_command("cluster", "stop", joined_directory)

    acknowledgements = []
    for round_number, phones in ((1, [3, 4, 5, 6, 9]), (2, [5, 6, 7, 8, 3]), (3, [4, 9])):
        acknowledgements += network.submit_votes(round_number, servers)
        acknowledgements += [network.visit_peer(round_number, index) for index in phones]
        if round_number < 3:
            network.confirm_round(round_number, phones[:3])
    responses = collect_responses(network, 2)
    kill_peers()
    return {
        "last_final_round": 2,
        "peers": servers,
        "responses": responses,
        "acknowledgements": acknowledgements,
    }


def run_gateway_network(directory):
    """Of the servers 0 to 2, the last does not vote. Of the phones 3 to 6, the last is absent."""
    network, port, servers = Network(directory / "gateways"), FIRST_PORTS["gateways"], [0, 1, 2]
    rows = [
        f"127.0.0.1,{port + i},{port + i + API_PORT_OFFSET},{int(i == 2)},{int(i > 2)}"
        for i in range(7)
    ]
    roster_path = directory.parent / "roster.csv"
    roster_path.write_text("\n".join(["host,port,api_port,non_voting,intermittent", *rows]))
    sizes = f"--probes={PROBE_COUNT} --classes={CLASS_COUNT}"
    create_network(network, f"--roster={roster_path} {sizes} --expire-after-rounds=1")
    network.start_peers(servers)
    network.run_visit(2, 6)  # it stores a state, and casts no vote
    run_command("gateway", "publish", network.directory, network.get_peer_directory(0))
    client, round_number = network.create_client(0), 0
    while client.get_status().registered_count == 7:
        network.submit_votes(round_number := round_number + 1, [0, 1])
        network.finish_round_by_visits(round_number, [3, 4, 5])
    wait_until(lambda: network.run_visit(round_number + 1, 3) is Outcome.VOTED)
    responses = collect_responses(network, round_number)
    kill_peers()
    return {"last_final_round": round_number, "peers": servers, "responses": responses}


def write_roster(path):
    rows = ["host,port,api_port,uplink_kbps,cohort,outbound_only"]
    for index in range(PEER_COUNT):
        port = FIRST_PORTS["cells"] + index
        uplink, cohort = UPLINKS_KBPS[index % len(UPLINKS_KBPS)], COHORTS[index % len(COHORTS)]
        addresses = f"127.0.0.1,{port},{port + API_PORT_OFFSET}"
        rows.append(f"{addresses},{uplink or ''},{cohort},{int(index in OUTBOUND_ONLY_INDICES)}")
    path.write_text("\n".join(rows))


def create_network(network, options):
    timeout_option = f"--straggler-timeout={HANG_TIMEOUT_SECONDS}"
    run_command("cluster", "init", network.directory, timeout_option, *options.split())


def request_certificate(peer_directory, index):
    port = FIRST_PORTS["cells"] + index
    options = f"--host=127.0.0.1 --port={port} --api-port={port + API_PORT_OFFSET} --cohort=ja"
    run_command("membership", "request", peer_directory, *options.split(), "--uplink-kbps=20000")
    return peer_directory / "request.json"


def collect_responses(network, last_final_round):
    height = network.create_client(0).get_status().height
    paths = ["/v1/genesis", *(f"/v1/decisions/{number}" for number in range(1, height))]
    for number in range(1, last_final_round + 1):
        paths += [f"/v1/rounds/{number}{suffix}" for suffix in ("", "/labels", "/tally")]
    return {path: network.request_answer(0, path) for path in paths}


def kill_peers():
    """Kill the children of this process, which are the peers that it has started."""
    children = psutil.Process().children()
    for child in children:
        child.kill()
    psutil.wait_procs(children)


def has_decision(peer_directory, height):
    with tempfile.TemporaryDirectory() as name:  # opening the original would checkpoint its WAL
        state_path = shutil.copytree(peer_directory / "state", Path(name, "state"))
        with contextlib.closing(sqlite3.connect(state_path / "peer.sqlite")) as connection:
            query = "SELECT count(*) FROM entries WHERE kind = 1 AND number = ?"
            return connection.execute(query, [height]).fetchone() != (0,)


def filter_entry(entry):
    if Path(entry.name).name == "logs":
        return None
    return entry.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def format_answers(value, depth=3):
    """Return JSON with one line for each response and each acknowledgement."""
    if depth and isinstance(value, dict):
        items = (f"{json.dumps(key)}: {format_answers(value[key], depth - 1)}" for key in value)
        return "{\n" + ",\n".join(items) + "\n}"
    if depth and isinstance(value, list) and isinstance(value[0], dict):
        return "[\n" + ",\n".join(map(json.dumps, value)) + "\n]"
    return json.dumps(value)


if __name__ == "__main__":
    store_networks(Path(sys.argv[1]))
