"""The procedures of docs/changes.md, with real servers and phones, under load and with kills."""

import contextlib
import json
import sqlite3
from random import Random

import msgspec

from tallynet.protocol.interface import Table
from tallynet.protocol.versions import NEWEST_VERSION
from tallynet.runtime.database import HEADER_KEY, SELECT_ROW
from tests.changes.fleet import NEXT_RELEASE_COMMAND, PHONE_COUNT, start_fleet
from tests.cluster.support import (
    CLASS_COUNT,
    HANG_TIMEOUT_SECONDS,
    PROBE_COUNT,
    TALLYNET_COMMAND,
    run_command,
    wait_until,
)

NEXT_VERSION = NEWEST_VERSION + 1


def describe_storage(fleet, index):
    """Return the database's format version, and whether it has a record of the next release."""
    uri = f"{(fleet.network.get_path(index) / 'state/peer.sqlite').as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        header = msgspec.msgpack.decode(connection.execute(SELECT_ROW, HEADER_KEY).fetchone()[-1])
        rows = connection.execute("SELECT value FROM entries WHERE kind = ?", [int(Table.LABELS)])
        return header["format_version"], any(value.startswith(b"\xc1") for (value,) in rows)


def count_next_messages(fleet):
    return sum(fleet.get_log_path(i).read_text().count("next_message") for i in fleet.clients)


def test_servers_are_upgraded_in_turn_and_one_is_rolled_back(tmp_path):
    with start_fleet(tmp_path / "network") as fleet, fleet.run_load():
        network = fleet.network
        upgrade = ("cluster", "upgrade", network.directory, network.get_path(0))

        def get_versions():
            return json.loads(run_command("cluster", "versions", network.get_path(1), "--json"))

        assert "Nothing was changed" in run_command(*upgrade)
        for index in network.servers:
            fleet.replace_server(index, NEXT_RELEASE_COMMAND, is_killed=index % 2 == 1)
            fleet.wait_for_rounds(1)
        assert get_versions()["upgraded_peers"] == network.servers

        fleet.replace_server(6, TALLYNET_COMMAND, is_killed=True)
        fleet.wait_for_rounds(1)
        assert get_versions()["current_peers"] == [6]
        assert "the release on peer 6 does not speak" in run_command(*upgrade, exit_code=1)
        fleet.stop_server(6)
        assert "the release on peer 6 is unknown" in run_command(*upgrade, exit_code=1)
        assert {describe_storage(fleet, i) for i in network.servers} == {(NEWEST_VERSION, False)}
        assert not count_next_messages(fleet)

        # Peer 6 misses the upgrade, and a handshake tells it. Peer 5 finds it in its database.
        assert f"cluster_version = {NEXT_VERSION}" in run_command(*upgrade, "--allow-unreachable")
        fleet.wait_for_rounds(3)
        assert {describe_storage(fleet, i) for i in range(6)} == {(NEXT_VERSION, True)}
        assert count_next_messages(fleet)
        for index, subject in ((6, "the network has cluster"), (5, "peer.sqlite has format")):
            fleet.stop_server(index, is_killed=True)
            assert fleet.start_server(index).wait(HANG_TIMEOUT_SECONDS) == 1
            assert (
                f"{subject} version {NEXT_VERSION}; this release of tallynet supports up to "
                f"version {NEWEST_VERSION}"
            ) in fleet.get_log_path(index).read_text()
            others = [client for i, client in fleet.clients.items() if i != index]
            assert all(client.get_status().too_old_peers == [index] for client in others)
            assert get_versions()["too_old_peers"] == [index]
            status = run_command("cluster", "status", network.directory, "--peer=0")
            assert f"peer {index} is too old for cluster version {NEXT_VERSION}" in status

            fleet.replace_server(index, NEXT_RELEASE_COMMAND)
            wait_until(lambda others=others: not any(c.get_status().too_old_peers for c in others))
        fleet.wait_for_rounds(1)
        versions = get_versions()
        assert (versions["cluster_version"], len(versions["current_peers"])) == (NEXT_VERSION, 7)
        fleet.stop_load()
        fleet.check_rounds()


def test_settings_change_while_a_third_of_the_phones_sleep(tmp_path):
    with start_fleet(tmp_path / "network") as fleet, fleet.run_load():
        network, sleeping = fleet.network, fleet.awake[: PHONE_COUNT // 3]
        fleet.wait_for_rounds(1)
        fleet.awake = fleet.awake[len(sleeping) :]
        fleet.wait_for_rounds(1)
        change = ("settings", "set", network.directory, network.get_path(0))
        assert "the quorum is 28" in run_command(*change, "--quorum-percent=90", exit_code=1)

        run_command(*change, "--minimum-label-votes=6", "--expire-after-rounds=500")
        fleet.replace_server(fleet.clients[0].get_status().proposer, TALLYNET_COMMAND, True)
        fleet.wait_for_rounds(2)
        fleet.awake = sleeping + fleet.awake
        fleet.wait_for_rounds(1)
        fleet.stop_load()

        fleet.check_rounds()
        (order,) = fleet.clients[0].get_settings().orders
        labels = fleet.applications[sleeping[0]].labels
        assert labels[order.first_round - 1].count_exponents is None
        assert labels[order.first_round].count_exponents is not None
        assert sleeping[0] not in fleet.acknowledged[order.first_round]
        assert sleeping[0] in fleet.acknowledged[len(fleet.acknowledged)]


def test_task_changes_while_a_third_of_the_phones_sleep(tmp_path):
    """The server that has accepted the file is killed at once, and the proposer a round later."""
    (path := tmp_path / "task.bin").write_bytes(content := Random(0).randbytes(3 * 2**20))
    sizes = (f"--probes={2 * PROBE_COUNT + 1}", f"--classes={CLASS_COUNT + 300}")
    with start_fleet(tmp_path / "network") as fleet, fleet.run_load():
        network, sleeping = fleet.network, fleet.awake[: PHONE_COUNT // 3]
        fleet.wait_for_rounds(1)
        fleet.awake = fleet.awake[len(sleeping) :]
        fleet.wait_for_rounds(1)

        run_command("task", "publish", network.directory, network.get_path(3), path, *sizes)
        fleet.replace_server(3, TALLYNET_COMMAND, is_killed=True)
        fleet.wait_for_rounds(0)
        fleet.replace_server(fleet.clients[3].get_status().proposer, TALLYNET_COMMAND, True)
        wait_until(
            lambda: fleet.wait_for_rounds(0) or not fleet.clients[0].get_settings().announced_task
        )
        fleet.wait_for_rounds(1)
        fleet.awake = sleeping + fleet.awake
        fleet.wait_for_rounds(1)
        fleet.stop_load()

        fleet.check_rounds()
        (order,) = fleet.clients[0].get_settings().orders
        assert sleeping[0] not in fleet.acknowledged[order.first_round]
        assert sleeping[0] in fleet.acknowledged[len(fleet.acknowledged)]
        for application in fleet.applications.values():
            assert list(application.task_files.values()) == [content]
            last_labels = application.labels[order.first_round - 1].labels
            first_labels = application.labels[order.first_round].labels
            assert (len(last_labels), len(first_labels)) == (PROBE_COUNT, 2 * PROBE_COUNT + 1)
