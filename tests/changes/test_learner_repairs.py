"""Keyboards that continue under too low a minimum of votes, or with a damaged task file."""

import msgspec
import numpy as np
import pytest

from tallynet.cluster.task_orders import publish_task
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.keyboard.tokens import STORED_TOKENIZERS
from tallynet.learning.task_tracker import locate_task_file
from tests.changes import keyboard_fleet as fleet_module
from tests.cluster.support import run_command
from tests.learning.keyboard.support import create_task


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def damage_task_file(fleet, device, name):
    flip_bit(locate_task_file(device.directory / "model.npz", fleet.tasks[name].compute_digest()))


def test_keyboards_without_spelling_abstain_until_the_minimum_is_raised(tmp_path, monkeypatch):
    """Release 0.3.0 has voted in such a network. The fleet compares each tally with the votes."""

    def create_task_without_spelling(*arguments, **options):
        return create_task(*arguments, tokenizer=STORED_TOKENIZERS["words"], **options)

    monkeypatch.setattr(fleet_module, "create_task", create_task_without_spelling)
    settings = {"minimum_label_votes": 2, "task_minimum_label_votes": 1}
    with fleet_module.run_keyboard_fleet(tmp_path, **settings) as fleet:
        devices = fleet.visitor, fleet.trainer
        for device in devices:
            device.text_path.write_text(fleet_module.PUBLIC_TEXTS["A"] * 2)  # it has most probes
            device.install("A")
        arguments = ("learn", "visit", fleet.visitor.directory, *fleet.visitor.list_options())
        assert "needs a network created with" in run_command(*arguments, exit_code=1)
        fleet.run_round()
        fleet.run_order("settings", "set", "--minimum-label-votes=3")

        withheld = {device: device.vote() for device in devices}
        fleet.finish_round({device: np.full_like(vote, -1) for device, vote in withheld.items()})
        fleet.run_order("gateway", "publish")
        votes = {device: device.vote() for device in devices}
        fleet.finish_round(votes)

        assert all(vote.max() >= 0 for vote in (*withheld.values(), *votes.values()))


@pytest.mark.parametrize("changes", [{"minimum_label_votes": 4}, {"probe_count": 100}], ids=str)
def test_phones_are_not_ready_for_a_task_on_which_they_cannot_vote(
    keyboard_fleet, java_command, changes
):
    """phones-7. The `task publish` of release 0.3.0 checks neither value."""
    fleet, task = keyboard_fleet, keyboard_fleet.tasks["B"]
    (phone := fleet.create_java_device(java_command)).enroll()
    minimum = changes.get("minimum_label_votes", task.minimum_label_votes)
    content = msgspec.structs.replace(task._content, minimum_label_votes=minimum)
    (task := KeyboardTask(msgspec.msgpack.encode(content), task.tokenizer, {})).write_file(
        path := fleet.get_task_path("unusable")
    )
    order = {"minimum_label_votes": 1, "task_minimum_label_votes": msgspec.UNSET}
    settings = msgspec.structs.replace(task.create_settings(), **changes | order)
    publish_task(fleet.network.directory, fleet.client, settings, path.read_bytes(), 60)
    fleet.wait_for_announced_file()
    fleet.run_round(is_ready=False)

    for _ in range(2):
        fleet.run_round(phone, fleet.visitor, is_ready=False)

    assert "0 of 6 voters" in str(fleet.client.get_settings())


def test_learners_download_a_damaged_announced_task_again(keyboard_fleet):
    fleet, devices = keyboard_fleet, (keyboard_fleet.visitor, keyboard_fleet.trainer)
    fleet.publish_task("B")
    fleet.run_round(is_ready=False)
    fleet.run_round(*devices, is_ready=False)
    for device in devices:
        damage_task_file(fleet, device, "B")
    fleet.switch_task("B")

    fleet.run_round(*devices)

    for device in devices:
        device.check_model()


@pytest.mark.parametrize("has_switched", [False, True])
@pytest.mark.parametrize("device_name", ["visitor", "trainer"])
def test_learner_downloads_the_damaged_task_of_its_checkpoint_again(
    keyboard_fleet, device_name, has_switched
):
    fleet, device = keyboard_fleet, getattr(keyboard_fleet, device_name)
    fleet.switch_task("B")
    fleet.run_round(device)
    damage_task_file(fleet, device, "B")
    if has_switched:
        fleet.switch_task("C")
        fleet.run_round()

    fleet.run_round(device, backlog=1)

    device.check_model()


@pytest.mark.parametrize("device_name", ["visitor", "trainer"])
def test_learner_downloads_the_deleted_task_of_its_checkpoint_again(keyboard_fleet, device_name):
    fleet, device = keyboard_fleet, getattr(keyboard_fleet, device_name)
    fleet.switch_task("B")
    fleet.run_round(device)
    locate_task_file(device.directory / "model.npz", fleet.tasks["B"].compute_digest()).unlink()

    fleet.run_round(device)

    device.check_model()


def test_java_keyboard_begins_again_after_damage_to_its_state(keyboard_fleet, java_command):
    fleet = keyboard_fleet
    (phone := fleet.create_java_device(java_command)).enroll()
    fleet.switch_task("B")
    fleet.run_round(phone)
    flip_bit(phone.directory / "keyboard")

    output = phone.run_visit()

    assert "VOTED" in output.split()
    assert "is damaged" in output


def test_java_keyboard_begins_again_without_the_task_of_its_state(keyboard_fleet, java_command):
    fleet = keyboard_fleet
    (phone := fleet.create_java_device(java_command)).enroll()
    fleet.switch_task("B")
    fleet.run_round(phone)
    flip_bit(*phone.directory.glob("task-" + "?" * 64))
    fleet.switch_task("C")
    fleet.run_round()
    assert "is damaged" in phone.run_visit(backlog=1)

    output = phone.run_visit(backlog=1)

    assert "VOTED" in output.split()
    assert "discards its labels" in output


def test_java_keyboard_votes_while_an_announced_task_exceeds_its_heap(keyboard_fleet, java_command):
    """Each token has one byte in the file, and four in the heap."""
    fleet, task = keyboard_fleet, keyboard_fleet.tasks["B"]
    (phone := fleet.create_java_device([java_command[0], "-Xmx32m", *java_command[1:]])).enroll()
    tokens = np.resize(task.public_tokens[task.public_tokens < 256], 7_000_000)
    stored = task._content.public_tokens.from_array(tokens)
    content = msgspec.msgpack.encode(msgspec.structs.replace(task._content, public_tokens=stored))
    KeyboardTask(content, task.tokenizer, {}).write_file(fleet.get_task_path("large"))
    fleet.publish_task("large")
    fleet.run_round(is_ready=False)

    output = phone.run_visit()

    assert "exceeds the heap" in output
    assert "VOTED" in output.split()
    assert len(list(phone.directory.glob("download-*"))) == 1
