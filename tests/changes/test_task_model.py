"""Random orders and faults: each learner casts the votes of its reference, and has its labels."""

import os
import random

import pytest

from tests.changes.keyboard_fleet import DEVICE_TEXT, FLEET_TEXT

ROUND_COUNT = 16
SEEDS = range(*map(int, os.environ.get("TALLYNET_MODEL_SEEDS", "0:3").split(":")))


def submit_order(fleet, generator):
    """Publishing the open task cancels an order, and publishing an earlier one reverts."""
    if (draw := generator.random()) < 0.4:
        fleet.publish_task(generator.choice("AABBCD"))
    elif draw < 0.55:
        minimum = generator.randint(1, 4)
        arguments = ("settings", "set", "--minimum-label-votes", minimum)
        fleet.run_order(*arguments, exit_code=int(minimum < fleet.tasks["A"].minimum_label_votes))


def reinstall_device(fleet, device, generator):
    """A phone can ship any task once the open one has a file. `learn train` needs a past one."""
    number = fleet.open_round
    names = sorted(map(fleet.get_task_name, range(1, number + 1)))
    if device is not fleet.trainer:
        has_file = fleet.has_file(fleet.get_task(number), number)
        names = sorted(fleet.tasks) if has_file else [fleet.get_task_name(number)]
    device.install(generator.choice(names))


@pytest.mark.parametrize("seed", SEEDS)
def test_learners_follow_random_orders(keyboard_fleet, java_command, seed):
    fleet, generator = keyboard_fleet, random.Random(seed)
    (java_device := fleet.create_java_device(java_command)).enroll()
    devices = [fleet.visitor, java_device, fleet.trainer]
    wake_rounds = dict.fromkeys(devices, 1)

    for number in range(1, ROUND_COUNT + 1):
        for _ in range(2):
            submit_order(fleet, generator)
        votes = {}
        for device in devices:
            if number >= wake_rounds[device] or number == ROUND_COUNT:
                if generator.random() < 0.15:
                    reinstall_device(fleet, device, generator)
                backlog = generator.choice([None, None, 1, 2])
                crash_point = generator.choice([None, generator.randrange(24)])
                votes[device] = device.vote(None if device.is_new else backlog, crash_point)
                wake_rounds[device] = number + generator.choice([1, 1, 2, 3, 6])
        fleet.finish_round(votes, is_ready=generator.random() < 0.7)
        for device in votes:
            device.check_model()

    elected_words = fleet.reference.keyboard.get_state()["spellings"]
    assert set(elected_words) <= set((FLEET_TEXT + DEVICE_TEXT).split())
