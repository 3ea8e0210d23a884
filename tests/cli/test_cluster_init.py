"""`tallynet cluster init` and `tallynet cluster export`."""

import json
import os
import shutil

import pytest

from tallynet.cluster import creation, space
from tallynet.cluster.manifest import load_cluster
from tallynet.protocol.genesis import Settings
from tallynet.runtime.directory import load_peer_directory
from tests.cluster.support import run_command

ROSTER = """host,port,api_port,uplink_kbps,downlink_kbps,cohort,outbound_only
a.example,7000,11000,256,1000,es,
b.example,7000,11000,,,,yes
a.example,7001,11001,,,,
"""


@pytest.fixture
def roster_path(tmp_path_factory):
    (path := tmp_path_factory.mktemp("input") / "roster.csv").write_text(ROSTER)
    return path


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_manifest_has_the_documented_format(tmp_path):
    run_command("cluster", "init", tmp_path, "--peers", 3)
    peers = json.loads((tmp_path / "cluster.json").read_text())["peers"]
    assert [peer["index"] for peer in peers] == [0, 1, 2]
    assert (peers[0]["directory"], peers[0]["api_url"]) == ("peers/0000", "http://127.0.0.1:11000")
    assert len({peer["api_token"] for peer in peers}) == 3
    assert (tmp_path / "peers/0002/state").is_dir()
    assert load_peer_directory(tmp_path / "peers/0002").genesis.settings == Settings(
        cluster_version=8, requires_signed_reads=True, expire_after_rounds=3
    )


def test_options_reach_every_peer(tmp_path):
    options = (
        "--peers 2 --first-port 5000 --first-api-port 6000 --probes 9 --classes 3 "
        "--straggler-timeout 0.5 --quorum-percent 70 --cohort-minimum-percent 10 "
        "--retained-rounds 5 --task-digest abc --averaged-probes 4 --holders-per-cell 8 "
        "--target-participation-percent 85 --target-timeout 90"
    )
    run_command("cluster", "init", tmp_path / "new/cluster", *options.split())
    peer = load_peer_directory(tmp_path / "new/cluster/peers/0001")
    assert (peer.config.member.port, peer.config.api_port) == (5001, 6001)
    assert peer.genesis.settings == Settings(
        probe_count=9,
        class_count=3,
        averaged_probe_count=4,
        straggler_timeout_seconds=0.5,
        quorum_percent=70,
        target_participation_percent=85,
        target_timeout_seconds=90,
        cohort_minimum_percent=10,
        retained_round_count=5,
        task_digest="abc",
        holders_per_cell=8,
        expire_after_rounds=3,
        cluster_version=8,
        requires_signed_reads=True,
    )


def test_roster_gives_the_members(tmp_path, roster_path):
    run_command("cluster", "init", tmp_path, "--roster", roster_path)
    first, second, _ = load_peer_directory(tmp_path / "peers/0000").genesis.members
    assert (first.host, first.uplink_kbps, first.downlink_kbps) == ("a.example", 256, 1000)
    assert (first.cohort, first.accepts_inbound, second.accepts_inbound) == ("es", True, False)


def test_secrets_are_private_and_no_peer_has_the_operator_key(tmp_path):
    run_command("cluster", "init", tmp_path, "--peers", 2)
    for name in ("operator.key", "cluster.json", "peers/0000/peer.key", "peers/0000/peer.json"):
        assert (tmp_path / name).stat().st_mode & 0o077 == 0
    operator_key = (tmp_path / "operator.key").read_bytes()
    assert not any(operator_key in content for content in read_files(tmp_path / "peers").values())


def test_existing_cluster_is_not_overwritten(tmp_path):
    run_command("cluster", "init", tmp_path, "--peers", 2)
    expected_files = read_files(tmp_path)
    assert "already exists" in run_command("cluster", "init", tmp_path, "--peers", 3, exit_code=1)
    assert read_files(tmp_path) == expected_files


@pytest.mark.parametrize("error", [OSError(28, "No space left on device"), KeyboardInterrupt()])
def test_failure_while_writing_leaves_nothing(tmp_path, monkeypatch, error):
    write_peer_files = creation.write_peer_files

    def fail_at_peer_20(path, *arguments):
        write_peer_files(path, *arguments)
        if path.name == "0020":
            raise error

    monkeypatch.setattr(creation, "write_peer_files", fail_at_peer_20)
    assert str(error) in run_command("cluster", "init", tmp_path / "c", "--peers", 40, exit_code=1)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("options", "exit_code", "expected_message"),
    [
        ("", 2, "exactly one of --peers and --roster"),
        ("--peers 2 --roster ROSTER", 2, "exactly one of --peers and --roster"),
        ("--roster ROSTER --first-port 5000", 2, "need --peers"),
        ("--roster absent.csv", 2, "does not exist"),
        ("--peers 0", 2, "--peers"),
        ("--peers 2 --quorum-percent 59", 2, "quorum_percent is 59; expected 60 to 100"),
        ("--peers 2 --task-digest a\b", 2, "expected printable text"),
        ("--peers 2 --classes 1", 2, "class_count is 1"),
        ("--peers 2 --straggler-timeout nan", 2, "straggler_timeout_seconds is nan"),
        ("--peers 2 --first-port 11001", 1, "overlap"),
    ],
)
def test_invalid_options_are_refused(tmp_path, roster_path, options, exit_code, expected_message):
    arguments = [roster_path if word == "ROSTER" else word for word in options.split()]
    output = run_command("cluster", "init", tmp_path / "c", *arguments, exit_code=exit_code)
    assert expected_message in output
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        (ROSTER.replace("7001", "7000"), "row 4: port 7000 on host a.example duplicates"),
        ("host,port,api_port,outbound_only\na,1,2,yes", "no peer that accepts inbound"),
    ],
)
def test_invalid_roster_leaves_nothing(tmp_path, roster_path, text, expected_message):
    roster_path.write_text(text)
    output = run_command("cluster", "init", tmp_path / "c", "--roster", roster_path, exit_code=1)
    assert expected_message in output
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("free_blocks", "free_inodes", "expected_message"),
    [(100, 10**6, "too little disk space"), (10**6, 100, "too few inodes")],
)
def test_small_disk_is_refused(tmp_path, monkeypatch, free_blocks, free_inodes, expected_message):
    run_command("cluster", "init", tmp_path / "all", "--peers", 50)
    counts = (4096, 4096, 10**6, 0, free_blocks, 10**6, 0, free_inodes, 0, 255)
    monkeypatch.setattr(os, "statvfs", lambda _: os.statvfs_result(counts))
    for arguments in (("init", "--peers", 50), ("export", tmp_path / "all")):
        assert expected_message in run_command("cluster", *arguments, tmp_path / "new", exit_code=1)
    assert os.listdir(tmp_path) == ["all"]


def test_large_genesis_is_linked_and_a_peer_can_still_be_copied_alone(tmp_path, monkeypatch):
    monkeypatch.setattr(space, "MINIMUM_SHARED_BYTES", 1)
    monkeypatch.setattr(space, "MAX_LINK_COUNT", 20)
    run_command("cluster", "init", tmp_path / "all", "--peers", 50)
    run_command("cluster", "export", tmp_path / "all", tmp_path / "copy")
    for name in ("all", "copy"):
        statuses = [path.stat() for path in (tmp_path / name).glob("peers/*/genesis.msgpack")]
        assert len({status.st_ino for status in statuses}) == 3
        assert not any(status.st_mode & 0o222 for status in statuses)
    shutil.copytree(tmp_path / "copy/peers/0049", tmp_path / "alone")
    for name in ("all", "copy"):
        shutil.rmtree(tmp_path / name)
    assert len(load_peer_directory(tmp_path / "alone").genesis.members) == 50


def test_old_sqlite_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("sqlite3.sqlite_version_info", (3, 35, 5))
    output = run_command("cluster", "init", tmp_path / "new", "--peers", 1, exit_code=1)
    assert "SQLite 3.36 or later" in output


def test_export_syncs_every_file(tmp_path, monkeypatch):
    run_command("cluster", "init", tmp_path / "all", "--peers", 2)
    synced_inodes = set()
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced_inodes.add(os.stat(descriptor).st_ino)
    )
    run_command("cluster", "export", tmp_path / "all", tmp_path / "copy")
    paths = [tmp_path, tmp_path / "copy", *(tmp_path / "copy").rglob("*")]
    assert {path.stat().st_ino for path in paths} <= synced_inodes


def test_export_has_only_the_peers_of_one_host(tmp_path, roster_path):
    run_command("cluster", "init", tmp_path / "all", "--roster", roster_path)
    run_command("cluster", "export", tmp_path / "all", tmp_path / "a", "--host", "A.example")
    assert [peer.index for peer in load_cluster(tmp_path / "a").peers] == [0, 2]
    assert {path.name for path in (tmp_path / "a").iterdir()} == {"cluster.json", "peers"}
    assert {path.name for path in (tmp_path / "a/peers").iterdir()} == {"0000", "0002"}
    assert load_peer_directory(tmp_path / "a/peers/0002").config.member.index == 2


@pytest.mark.parametrize(
    ("option", "value", "expected_message"),
    [("--host", "c.example", "hosts include a.example, b.example"), ("--peer", 3, "peer 3 is not")],
)
def test_empty_selection_is_refused(tmp_path, roster_path, option, value, expected_message):
    run_command("cluster", "init", tmp_path, "--roster", roster_path)
    assert expected_message in run_command("cluster", "stop", tmp_path, option, value, exit_code=1)


def test_missing_or_damaged_manifest_is_named(tmp_path):
    assert "has no cluster.json" in run_command("cluster", "stop", tmp_path, exit_code=1)
    for text in ("{", '{"peers": []}'):
        (tmp_path / "cluster.json").write_text(text)
        assert "cannot use" in run_command("cluster", "start", tmp_path, exit_code=1)
