"""The load generator for sleeping phones: one small real run, and each check against a fault."""

import copy
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
import scipy.sparse
from msgspec.structs import replace

from benchmarks.voter_fleet.checks import CHECKS, Run, list_failures
from benchmarks.voter_fleet.network import Network
from benchmarks.voter_fleet.population import Population
from benchmarks.voter_fleet.records import COUNTED, NOT_COUNTED
from benchmarks.voter_fleet.schedule import SCHEDULE_DIRECTORY, Plan, load_schedule
from benchmarks.voter_fleet.server import compute_row_labels
from benchmarks.voter_fleet.votes import RowHasher
from tests.operations.namespaces import can_create_namespaces

ROOT = Path(__file__).parents[2]
SMALL_SCHEDULE = """
round_count = 2
timeout_seconds = 240
visits_per_second = 30
peak_visits_per_second = 40
daily_install_share = 0.1
daily_uninstall_share = 0.1
interrupted_visit_share = 0.1
model_count = 64
peaks = [{ round = 2, seconds = 2 }]
faults = [{ round = 2, action = "kill_server", index = 1, seconds = 1 }]
settings = { probe_count = 2000 }
"""


def build_plan(phone_count, *overrides):
    schedule = load_schedule("peak", overrides)
    return Plan(phone_count=phone_count, hosts=["a", "b", "c"], seed=3, schedule=schedule)


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    if not can_create_namespaces():
        pytest.skip("needs a network namespace")
    directory = tmp_path_factory.mktemp("voter_fleet")
    (schedule := directory / "small.toml").write_text(SMALL_SCHEDULE)
    command = [sys.executable, "-m", "benchmarks.voter_fleet", "--phones=150", "--servers=4"]
    command += ["--processes=2", "--cores=64", "--schedule", schedule, "--directory", directory]
    process = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=False)
    assert process.returncode == 0, process.stdout
    return Run.read_records(directory), json.loads(process.stdout.splitlines()[-1])


def test_small_run_passes_and_reports_its_figures(finished_run):
    run, summary = finished_run
    assert (summary["passed"], summary["final_round_count"]) == (True, 2)
    for name in ("visit_p99_s", "decision_s", "votes_per_core_second", "peak_server_memory_bytes"):
        assert summary[name] > 0
    assert summary["abort_count"] == sum(len(r.aborted_attempts) for r in run.rounds.values())
    counts = sum((Counter(shard.counts) for shard in run.shards), Counter())
    assert min(counts["installs"], counts["uninstalls"], counts["request.enrollment"]) > 0


def find_counted_position(run):
    """Return the position in shard 0 of a phone whose vote of round 1 has a receipt."""
    return np.flatnonzero(run.shards[0].rounds[1].receipt_attempts == run.rounds[1].attempt)[0]


def replace_results(run, **fields):
    for shard in run.shards:
        shard.results = [(replace(result, **fields), time) for result, time in shard.results]


def unlist_acknowledged_vote(run):
    voter = run.plan.server_count + 2 * find_counted_position(run)
    for server in run.servers:
        server.rounds[1].participant_bitmap[voter // 8] ^= 128 >> voter % 8


def add_vote_to_tally(run, sign):
    vote = run.votes.generate_vote(1, int(run.rounds[1].list_participants()[0]))
    hashes = np.array_split(RowHasher(run.plan).hash_votes([vote]), len(run.servers))
    for server, part in zip(run.servers, hashes, strict=True):
        server.rounds[1].row_hashes += part if sign > 0 else -part


def set_log_value(run, name, value):
    getattr(run.shards[0].rounds[1], name)[find_counted_position(run)] = value


def certify_unlisted_phone(run):
    log = run.shards[0].rounds[1]
    log.participations[np.flatnonzero(log.is_sent == 0)[0]] = COUNTED


def set_served_field(run, name, value):
    for server in run.servers:
        setattr(server.rounds[1], name, value)


def keep_absent_phones_registered(run):
    run.plan.schedule.settings["expire_after_rounds"] = 1
    for server in run.servers:
        server.rounds[8] = server.rounds[2]
    for shard in run.shards:
        shard.rounds[8] = shard.rounds[2]


MUTATIONS = [
    ("completeness", lambda run: run.shards.pop()),
    ("completeness", lambda run: run.servers.pop()),
    ("completeness", lambda run: run.servers[0].rounds.pop(2)),
    ("completeness", lambda run: run.servers[1].faults.clear()),
    ("completeness", lambda run: run.servers[2].errors.append("it has exited with status 1")),
    ("phones", lambda run: run.shards[1].violations.append("round 1 has another vote id")),
    ("agreement", lambda run: replace_results(run, labels_digest="00")),
    ("agreement", lambda run: replace_results(run, participant_count=1)),
    ("agreement", lambda run: setattr(run.servers[0].rounds[2], "decision_hash", "00")),
    ("agreement", lambda run: run.servers[0].rounds[1].participant_bitmap.fill(255)),
    ("order", lambda run: replace_results(run, previous_decision_hash=bytes(32).hex())),
    ("quorum", lambda run: set_served_field(run, "registered_count", 300)),
    ("receipts", unlist_acknowledged_vote),
    ("participants", lambda run: set_log_value(run, "is_sent", 0)),
    ("participations", lambda run: set_log_value(run, "participations", NOT_COUNTED)),
    ("participations", certify_unlisted_phone),
    ("tallies", lambda run: add_vote_to_tally(run, 1)),
    ("tallies", lambda run: add_vote_to_tally(run, -1)),
    ("tallies", unlist_acknowledged_vote),
    ("labels", lambda run: np.add.at(run.servers[3].rounds[2].row_labels, 7, 1)),
    ("registry", lambda run: set_served_field(run, "registered_count", 20)),
    ("registry", keep_absent_phones_registered),
]


def test_each_check_has_a_mutation():
    assert {f"check_{name}" for name, _ in MUTATIONS} == {check.__name__ for check in CHECKS}


def test_each_mutation_fails_its_check(finished_run):
    """One test, so that parallel workers do not each repeat the run."""
    run, _ = finished_run
    for position, (name, mutate_run) in enumerate(MUTATIONS):
        mutated = Run(*copy.deepcopy((run.plan, run.servers, run.shards)), run.votes)
        mutate_run(mutated)
        assert name in list_failures(mutated), f"mutation {position}"


def test_row_hashes_and_labels_equal_those_of_a_dense_count():
    votes = np.random.default_rng(1).integers(-1, 4, (5, 300), np.int32)
    votes[:, 10] = -1
    dense = (votes[:, :, None] == np.arange(4)).sum(axis=0)
    matrix, hasher = (
        scipy.sparse.csr_array(dense),
        RowHasher(build_plan(5, "settings.probe_count=300")),
    )
    rows = matrix.indptr, matrix.indices, matrix.data
    assert np.array_equal(hasher.hash_rows(*rows), hasher.hash_votes(votes))
    expected = np.where(dense.max(axis=1) >= 2, dense.argmax(axis=1), -1)
    assert np.array_equal(compute_row_labels(*rows, minimum=2), expected)


def test_separate_machines_derive_the_same_genesis():
    assert Network(build_plan(50)).genesis.encoded == Network(build_plan(50)).genesis.encoded


def test_population_has_its_churn_visit_rate_and_time_zones():
    population, visits = Population(plan := build_plan(2_000), shard=1, shard_count=2), []
    while population.day < 10:
        visits.append((population.select_scheduled_voter(lambda _: True), population.day))
    voters, days = np.array(visits).T
    assert np.all(voters % 2 == 0)
    assert (population.install_count, population.uninstall_count) == pytest.approx(
        (200, 200), abs=1
    )
    assert len(visits) == pytest.approx(1_000 * 2 * 10, rel=0.1)
    assert len(np.setdiff1d(voters[days < 1], voters[days > 7])) > 100
    # Language 0 is at UTC-6, so its evening is at 4:00 UTC.
    languages = np.array([plan.get_language(voter) for voter in voters])
    hour_counts = np.bincount((days[languages == 0] % 1 * 24).astype(int))
    assert hour_counts[4] > 4 * hour_counts[16]


@pytest.mark.parametrize("path", sorted(SCHEDULE_DIRECTORY.iterdir()), ids=lambda path: path.stem)
def test_shipped_schedule_is_valid(path):
    assert load_schedule(path.stem) == load_schedule(str(path))


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("round_cont=3", "round_cont"),
        ("round_count=1", "round 2 of 1 rounds"),
        ("settings.expiry=2", "expiry"),
        ("settings.quorum_percent=50", "quorum_percent"),
        ("visits_per_second=0", "visits_per_second"),
    ],
)
def test_invalid_schedule_names_the_cause(override, message):
    with pytest.raises(ValueError, match=message):
        load_schedule("peak", [override])
