"""Keyboards across reverts, cancellations and gaps. `KeyboardFleet` checks each of their votes."""

import gzip
import hashlib
import shutil
import struct

import pytest
from msgspec.structs import replace

from tallynet.client import Client
from tallynet.embedding import EmbeddedPeer
from tallynet.learning import TrainingLoop
from tallynet.learning.checkpoint import restore_checkpoint, save_checkpoint
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.phone import backfill
from tallynet.phone.label_archive import LabelArchive
from tallynet.phone.platform import ServerError
from tests.changes.keyboard_fleet import run_keyboard_fleet
from tests.cluster.support import run_command, wait_until


def test_phone_votes_after_a_revert_to_the_first_task(keyboard_fleet):
    fleet, phone = keyboard_fleet, keyboard_fleet.visitor
    fleet.switch_task("B", phone)
    fleet.run_round(phone)

    fleet.switch_task("A", phone)
    fleet.run_rounds(2, phone)

    phone.check_model()


def test_learners_keep_the_file_of_a_task_that_returns_while_they_are_away(keyboard_fleet):
    fleet, devices = keyboard_fleet, (keyboard_fleet.visitor, keyboard_fleet.trainer)
    fleet.switch_task("B")
    fleet.run_round(*devices)
    fleet.switch_task("C")
    fleet.switch_task("B")

    fleet.run_rounds(2, *devices)

    for device in devices:
        device.check_model()


def test_sleeping_phone_learns_both_periods_of_a_returning_task(keyboard_fleet):
    fleet, phone = keyboard_fleet, keyboard_fleet.visitor
    fleet.run_round(phone)
    for name in "BCB":
        fleet.switch_task(name)
    fleet.run_rounds(3)  # these elect the first word
    fleet.switch_task("D")

    fleet.run_round(phone)

    phone.check_model()
    assert len(list(phone.directory.glob("*.task"))) == 2  # the shipped one, and that of D


@pytest.mark.parametrize("program", ["peer run", "visit"])
def test_phone_learns_the_rounds_that_another_program_has_passed(tmp_path, free_ports, program):
    with run_keyboard_fleet(tmp_path, phone_api_port=free_ports[0]) as fleet:
        fleet.run_round(phone := fleet.visitor)
        fleet.switch_task("B")
        fleet.run_rounds(3)
        fleet.switch_task("C")
        if program == "visit":
            run_command("visit", phone.directory)
        else:
            with EmbeddedPeer(phone.directory):
                client = Client.from_peer_directory(phone.directory)
                wait_until(lambda: client.get_status().state == "ready")

        fleet.run_round(phone)

        phone.check_model()


def test_java_keyboard_that_skips_a_switch_spells_nothing(keyboard_fleet, java_command):
    fleet = keyboard_fleet
    (phone := fleet.create_java_device(java_command)).enroll()
    fleet.switch_task("B")
    fleet.run_rounds(3)

    fleet.run_round(phone, backlog=1)
    fleet.run_round(phone)

    phone.check_model()


def test_java_keyboard_whose_old_release_has_skipped_a_round_spells_nothing(
    keyboard_fleet, java_command
):
    """phones-6: release 0.3.0 has stored the root trie then, and no task of that round."""
    fleet = keyboard_fleet
    (phone := fleet.create_java_device(java_command)).enroll()
    fleet.switch_task("B")
    fleet.run_rounds(3)
    digest, last_round = fleet.tasks["A"].compute_digest().encode(), fleet.open_round - 1
    state = struct.pack(">iH", 2, len(digest)) + digest + struct.pack(">B16xi", 16, 0)
    # The round, four empty tables, no elected word, the prefix "", and no parent
    content = gzip.compress(state + struct.pack(">i16xiiHi", last_round, 0, 1, 0, 0))
    (phone.directory / "keyboard").write_bytes(content + hashlib.sha256(content).digest())
    phone.reference.last_round = last_round

    fleet.run_rounds(2, phone)

    phone.check_model()


def test_new_java_keyboard_gets_the_first_task_after_a_cancellation(keyboard_fleet, java_command):
    fleet = keyboard_fleet
    fleet.run_rounds(2)
    fleet.publish_task("B")
    fleet.switch_task("A")
    (phone := fleet.create_java_device(java_command, "B")).enroll()
    fleet.visitor.install("B")

    fleet.run_rounds(3, phone, fleet.visitor)

    phone.check_model()
    fleet.visitor.check_model()


class FixedKeyboard(Keyboard):
    def decode_task(self, content):
        raise ValueError("it is fixed")


def test_learner_with_a_fixed_task_votes_again_after_a_revert(keyboard_fleet, tmp_path):
    fleet, task = keyboard_fleet, keyboard_fleet.tasks["A"]
    fleet.switch_task("B")
    fleet.switch_task("A")
    fleet.run_round()
    keyboard = FixedKeyboard(task, fleet.trainer.text_path)
    loop = TrainingLoop(keyboard, task, fleet.client, tmp_path / "fixed.npz")

    loop.run_until(fleet.open_round - 1)

    rounds = {number for number in fleet.results if fleet.get_task(number) is task}
    assert set(keyboard.get_state()["rounds"]) <= rounds
    assert loop.completed_round == max(rounds)


def test_checkpoint_in_the_first_round_of_a_task_is_compared_with_the_chain(keyboard_fleet):
    fleet, phone = keyboard_fleet, keyboard_fleet.visitor
    fleet.switch_task("B")
    fleet.run_round(phone)
    archive = LabelArchive(phone.directory)
    labels = archive.read_labels(archive.find_last_round())
    archive.accept_labels(labels._replace(decision_hash="00" * 32))  # as after a recovery

    output = run_command("learn", "visit", phone.directory, *phone.list_options(), exit_code=1)

    assert "has another decision" in output


def test_java_keyboard_learns_a_round_without_count_exponents(tmp_path, java_command):
    """Release 0.3.0 has applied an order for a minimum of 1, and a later one has raised it."""
    settings = {"minimum_label_votes": 1, "task_minimum_label_votes": 1}
    with run_keyboard_fleet(tmp_path, **settings) as fleet:
        fleet.run_order("settings", "set", "--minimum-label-votes=3")
        fleet.run_round()
        fleet.run_order("gateway", "publish")
        (phone := fleet.create_java_device(java_command)).enroll()

        fleet.run_round(phone)

        phone.check_model()


def test_java_keyboard_deletes_the_file_of_a_cancelled_task(keyboard_fleet, java_command):
    fleet = keyboard_fleet
    (phone := fleet.create_java_device(java_command)).enroll()
    fleet.publish_task("B")
    fleet.run_round(is_ready=False)
    fleet.run_round(phone, is_ready=False)
    assert len(list(phone.directory.glob("task-" + "?" * 64))) == 2
    fleet.switch_task("C")

    fleet.run_round(phone)

    assert len(list(phone.directory.glob("task-" + "?" * 64))) == 1


def test_java_keyboard_survives_an_update_that_ships_another_task(keyboard_fleet, java_command):
    fleet = keyboard_fleet
    (phone := fleet.create_java_device(java_command)).enroll()
    fleet.run_round(phone)
    shutil.copy(fleet.get_task_path("B"), phone.directory / "shared.task")

    fleet.run_round(phone)

    phone.check_model()


def test_java_keyboard_downloads_a_damaged_task_again(keyboard_fleet, java_command):
    fleet = keyboard_fleet
    (phone := fleet.create_java_device(java_command)).enroll()
    fleet.switch_task("B")
    fleet.run_round(phone)
    (path,) = phone.directory.glob("task-" + "?" * 64)
    path.write_bytes(path.read_bytes()[1:])
    assert "is damaged" in phone.run_visit()

    fleet.run_round(phone)

    phone.check_model()


def test_new_learner_does_not_vote_beyond_its_last_round(keyboard_fleet, tmp_path):
    fleet, task = keyboard_fleet, keyboard_fleet.tasks["B"]
    fleet.switch_task("B")
    keyboard, path = Keyboard(task, fleet.trainer.text_path), tmp_path / "new.npz"

    TrainingLoop(keyboard, task, fleet.client, path, timeout_seconds=30).run_until(1)

    assert fleet.client.get_status().vote == "none"


@pytest.mark.parametrize("are_labels_lost", [False, True])
def test_checkpoint_is_compared_with_a_round_that_the_archive_lacks(
    keyboard_fleet, monkeypatch, are_labels_lost
):
    async def report_loss(*_):
        raise ServerError("labels_lost", "no server has them")

    fleet, phone = keyboard_fleet, keyboard_fleet.visitor
    fleet.run_rounds(2, phone)
    fleet.run_rounds(2)
    path, keyboard = phone.directory / "model.npz", Keyboard(phone.task, phone.text_path)
    header = restore_checkpoint(path, keyboard, phone.task.compute_digest())
    save_checkpoint(path, keyboard, replace(header, decision_hash="00" * 32))
    LabelArchive(phone.directory).discard_rounds(header.round)  # as a recovery does
    if are_labels_lost:
        monkeypatch.setattr(backfill, "fetch_old_labels", report_loss)
    arguments = ("learn", "visit", phone.directory, *phone.list_options(), "--backlog=1")

    assert "has another decision" in run_command(*arguments, exit_code=1)
