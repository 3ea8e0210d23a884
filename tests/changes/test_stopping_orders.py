"""Only a final round can undo an order, so none may keep the voters from making one."""

import pytest
from msgspec.structs import replace

from tallynet.protocol.records.settings_history import build_settings_order
from tallynet.simulation.scenario import build_member
from tallynet.simulation.settings_orders import upload_task
from tests.cluster.support import run_command
from tests.simulation.support import record_order, run_round, start_network

PEERS = range(3)
ACCURACY_SETTINGS = {"class_count": 200, "averaged_probe_count": 4, "has_accuracy_probes": True}


def find_refusal(simulation, **changes):
    order = simulation.sign_change(build_settings_order(changes, 10**6))
    return simulation.nodes[0].process.peer.requests.find_order_refusal([order])


def describe_task(simulation, minimum):
    changes = upload_task(simulation.nodes[0].process, b"task", 7, 3)
    return changes | {"task_minimum_label_votes": minimum}


@pytest.mark.parametrize(
    "settings", [{"task_minimum_label_votes": 3}, ACCURACY_SETTINGS], ids=["recorded", "of 0.3.0"]
)
def test_minimum_below_that_of_the_task_is_refused(settings):
    simulation = start_network(3, minimum_label_votes=3, **settings)
    record_order(simulation, minimum_label_votes=5)
    run_round(simulation, PEERS)
    assert "the task's learners need 3" in find_refusal(simulation, minimum_label_votes=2)
    assert not find_refusal(simulation, minimum_label_votes=3)

    record_order(simulation, minimum_label_votes=2)
    run_round(simulation, PEERS)

    assert simulation.chain.keyring.settings.orders[-1].state == "refused"
    assert simulation.chain.epoch.settings.minimum_label_votes == 5


@pytest.mark.parametrize(("first_minimum", "next_minimum"), [(1, 3), (3, 1)])
def test_minimum_must_suit_the_open_task_and_the_announced_one(first_minimum, next_minimum):
    simulation = start_network(3, minimum_label_votes=3, task_minimum_label_votes=first_minimum)
    record_order(simulation, **describe_task(simulation, next_minimum))
    assert find_refusal(simulation, minimum_label_votes=1)

    while simulation.chain.keyring.settings.announced_task:
        run_round(simulation, PEERS)

    assert bool(find_refusal(simulation, minimum_label_votes=1)) == (next_minimum > 1)


def test_task_is_refused_if_a_pending_order_lowers_the_minimum_below_its_own():
    simulation = start_network(3, minimum_label_votes=3)
    record_order(simulation, minimum_label_votes=2)

    assert "would be 2" in find_refusal(simulation, **describe_task(simulation, 3))


def test_network_is_not_created_with_a_minimum_below_that_of_its_task(tmp_path):
    options = ("--peers=3", "--task-minimum-label-votes=3", "--minimum-label-votes=2")
    output = run_command("cluster", "init", tmp_path / "network", *options, exit_code=2)
    assert "the task's learners need 3" in output


def test_cohort_minimums_do_not_wait_for_servers_that_never_vote():
    members = [replace(build_member(index), is_non_voting=True) for index in range(3)]
    members += [build_member(index, cohort="en") for index in range(3, 10)]
    simulation, voters = start_network(members, cohort_minimum_percent=20), range(3, 10)
    record_order(simulation, **describe_task(simulation, 1))
    simulation.scheduler.advance_time(60)  # the file spreads

    for _ in range(3):
        run_round(simulation, voters)

    assert simulation.chain.epoch.settings.probe_count == 7
