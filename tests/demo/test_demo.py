import contextlib
import json
import os
import re
import subprocess
import sys
import time

import psutil
import pytest
from click.testing import CliRunner
from jinja2.filters import do_filesizeformat

from tallynet.cli.main import main
from tallynet.demo.network import PORT_RANGE, find_free_ports
from tests.browser import check_page_width

TIMEOUT_SECONDS = 240


@pytest.fixture
def start_demo(tmp_path):
    """Start the demo, and check afterwards that it left no process and no temporary file."""
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    processes = []

    def start_process(options):
        processes.append(
            psutil.Popen(
                [sys.executable, "-m", "tallynet", "demo", *options.split()],
                cwd=tmp_path,
                env=os.environ | {"TMPDIR": str(temporary_directory)},
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
        )
        return processes[0]

    yield start_process
    if processes[0].poll() is None:
        processes[0].terminate()
        processes[0].communicate(timeout=TIMEOUT_SECONDS)
    commands = [" ".join(p.info["cmdline"] or []) for p in psutil.process_iter(["cmdline"])]
    assert [command for command in commands if str(temporary_directory) in command] == []
    assert list(temporary_directory.iterdir()) == []


def read_report(process, tmp_path):
    output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0, output
    return json.loads((tmp_path / "tallynet-demo/report.json").read_text())


def wait_for_children(process, child_count):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        children = process.children()
        # A child has its parent's command line until it executes its own.
        if sum("demo" not in child.cmdline() for child in children) == child_count:
            return children
        time.sleep(0.05)
    raise AssertionError(f"the demo did not start {child_count} processes")


def test_voting_beats_local_training_and_the_page_is_self_contained(start_demo, tmp_path, page):
    report = read_report(start_demo("--peers 10 --rounds 2 --seed 5"), tmp_path)
    assert report["peer_count"] == 10
    assert [(r["round"], r["participant_count"]) for r in report["rounds"]] == [(1, 10), (2, 10)]
    accuracy = report["accuracy"]
    assert list(accuracy["centralized"]) == ["global", "own", "smallest", "slang"]
    assert accuracy["voting"]["global"] > 1.5 * accuracy["local_only"]["global"]
    assert accuracy["voting"]["own"] > accuracy["local_only"]["own"]
    assert all(peer["sent_bytes"] > 1000 for peer in report["traffic"])
    content = (page_path := tmp_path / "tallynet-demo/report.html").read_text()
    assert report["rounds"][1]["labels_digest"] in content
    assert set(re.findall(r'(?:src|href)="(.{5})', content)) == {"data:"}

    page.set_viewport_size({"width": 320, "height": 600})
    page.goto(page_path.as_uri())
    before, after = (accuracy[method]["global"] for method in ("local_only", "voting"))
    assert f"rose from {before:.1%} to {after:.1%}" in page.locator(".conclusion").inner_text()
    assert page.evaluate("[...document.images].map(image => image.naturalWidth > 0)") == [True] * 6
    check_page_width(page)


@pytest.mark.parametrize(("kill_round", "partition_round"), [(1, 2), (2, 1)])
def test_phones_resume_after_faults_and_the_audits_pass(
    start_demo, tmp_path, kill_round, partition_round
):
    faults = f"--kill-in-round {kill_round} --partition-in-round {partition_round}"
    options = f"--peers 4 --rounds 3 {faults} --rotation-percent 10 --vote-on-every-probe"
    report = read_report(start_demo(options), tmp_path)
    assert (report["rotation_count"], report["votes_on_every_probe"]) == (5000, True)
    actual_rounds = {fault["kind"]: fault["round"] for fault in report["faults"]}
    assert actual_rounds == {"kill": kill_round, "partition": partition_round}
    page = (tmp_path / "tallynet-demo/report.html").read_text()
    for fault in report["faults"]:
        assert len(fault["peers"]) == 1
        assert f"Round {fault['round']} has no mismatch" in page
    assert [summary["participant_count"] for summary in report["rounds"][:2]] == [3, 3]


def test_rounds_finish_while_most_phones_sleep(start_demo, tmp_path):
    report = read_report(start_demo("--peers 4 --rounds 2 --sleeping"), tmp_path)
    assert (report["sleep"]["intermittent_count"], report["sleep"]["awake_limit"]) == (3, 1)
    # At most 2 of the 4 peers ran at once, and each round has its quorum of 3 votes.
    assert [summary["participant_count"] >= 3 for summary in report["rounds"]] == [True] * 2
    assert report["sleep"]["visit_count"] > 3
    content = (tmp_path / "tallynet-demo/report.html").read_text()
    assert "3 phones slept" in content
    sent_bytes = {item["peer"]: item["sent_bytes"] for item in report["traffic"]}
    phone_bytes = sum(map(sent_bytes.pop, report["sleep"]["intermittent_peers"])) / 3
    served_bytes = sum(item["received_bytes"] for item in report["traffic"])  # one gateway
    assert phone_bytes > 0 and served_bytes > 0
    assert f"cost a phone <b>{do_filesizeformat(phone_bytes)}</b>" in content
    assert f"an always-on device {do_filesizeformat(served_bytes)}" in content


def test_restarted_phones_vote_in_the_next_round(start_demo, tmp_path):
    report = read_report(start_demo("--peers 4 --rounds 2 --kill-in-round 1"), tmp_path)
    assert [summary["participant_count"] for summary in report["rounds"]] == [3, 4]


def test_two_demos_never_get_the_same_port():
    port_count = len(PORT_RANGE) // 3
    with contextlib.ExitStack() as reservations:
        first, second = (set(find_free_ports(port_count, reservations)) for _ in range(2))
    assert len(first | second) == 2 * port_count


def test_interruption_stops_every_process(start_demo, stop_signal):
    process = start_demo("--peers 1 --rounds 100")
    children = wait_for_children(process, 2)
    process.send_signal(stop_signal)
    output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
    assert (process.returncode, "Traceback" in output) == (1, False)
    assert not any(child.is_running() for child in children)


@pytest.mark.parametrize(
    ("position", "message"),
    [(0, "peer 0 exited unexpectedly"), (-1, "learner of phone 0 exited with status -9")],
)
def test_failure_of_one_process_stops_all_and_names_it(start_demo, tmp_path, position, message):
    process = start_demo("--peers 1 --rounds 100")
    children = sorted(
        wait_for_children(process, 2), key=lambda child: "peer" not in child.cmdline()
    )
    children[position].kill()
    output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 1
    assert message in output
    assert (tmp_path / output.split()[-1]).is_file()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--rounds 2 --kill-in-round 3", "--kill-in-round is 3; expected 1 to 2"),
        ("--peers 3 --kill-in-round 1", "--kill-in-round needs --peers 4 or more"),
        ("--kill-in-round 2 --partition-in-round 2", "round 2 has two faults"),
        ("--sleeping --kill-in-round 1", "--sleeping excludes --kill-in-round"),
        ("--sleeping --peers 1", "--sleeping needs --peers 2 or more"),
        ("--peers 0", "0 is not in the range"),
    ],
)
def test_invalid_options_are_refused(options, message):
    result = CliRunner().invoke(main, ["demo", *options.split()])
    assert result.exit_code == 2
    assert message in result.output
