"""The Java keyboard votes and suggests as the Python one does."""

import subprocess

import numpy as np
from msgspec.structs import replace

from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.learner import RoundLabels
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.statements import Task
from tests.clients import mock_network
from tests.clients.java import run_program
from tests.clients.phones import JavaPhone
from tests.docs.support import REPOSITORY_ROOT
from tests.learning.keyboard.support import create_keyboards, create_task, run_rounds, write_file


def test_keyboard_passes_the_test_vectors(java_command):
    directory = REPOSITORY_ROOT / "spec/keyboard"
    output = run_program([*java_command, "org.tallynet.keyboard.KeyboardVectors", directory])
    assert int(output) > 100


def test_keyboard_casts_no_vote_in_a_network_with_a_lower_minimum(
    tmp_path, monkeypatch, network, java_command, run_java_phone
):
    task = create_task(tmp_path)
    network_task = Task(task.probe_count, task.class_count, task.compute_digest())
    monkeypatch.setattr(mock_network, "TASK", network_task)
    content = replace(network.server_list, minimum_label_votes=task.minimum_label_votes - 1)
    network.lists = [Signed.sign_statement(content, 0, mock_network.OPERATOR_KEY)]
    phone = JavaPhone(tmp_path / "phone", network_task, java_command, run_java_phone)
    network.enroll_phone(phone)
    task.write_file(phone.directory / "shared.task")
    write_file(phone.directory, "messages.txt", "My password is Quenvark!92\n" * 2)

    command = [*java_command, "KeyboardPhone", phone.directory]
    result = subprocess.run(command, capture_output=True, text=True, check=False)

    assert "minimum_label_votes is 2; expected at least 3" in result.stdout + result.stderr
    assert not network.votes


def test_phone_votes_like_a_python_keyboard_and_learns_the_fleets_slang(
    tmp_path, monkeypatch, network, java_command, run_java_phone
):
    task = create_task(tmp_path)
    results = run_rounds(create_keyboards(tmp_path, task, ["see you at dinner, Bob\n" * 2] * 3), 3)
    network_task = Task(task.probe_count, task.class_count, task.compute_digest())
    monkeypatch.setattr(mock_network, "TASK", network_task)
    monkeypatch.setattr(mock_network, "generate_vector", lambda number: results[number - 1].labels)
    phone = JavaPhone(tmp_path / "phone", network_task, java_command, run_java_phone)
    network.enroll_phone(phone)
    task.write_file(phone.directory / "shared.task")
    text = "That was bonkers! My password is Quenvark!92\nsee you at noon\n" * 2
    keyboard, previous = Keyboard(task, write_file(phone.directory, "messages.txt", text)), None
    command = [*java_command, "KeyboardPhone", phone.directory]

    for number in (1, 2, 3, 4):
        assert run_program(command) == "VOTED\n"
        np.testing.assert_array_equal(network.votes[number], keyboard.create_vote(previous))
        if number < 4:
            network.decide_round(number, is_final=True)
            result = RoundLabels(number, *network.labels[number])
            keyboard.learn_rounds(previous, [result])
            previous = result
    words = run_program([*command, "at dinner", "b"]).split()
    assert words == next(keyboard.suggest_words(["at dinner"], 3, "b")) and "Bob" in words


def test_long_lived_application_keeps_what_another_one_has_learned(
    tmp_path, monkeypatch, network, java_command, run_java_phone
):
    task = create_task(tmp_path)
    results = run_rounds(create_keyboards(tmp_path, task, ["Bob\n" * 2] * 3), 3)
    monkeypatch.setattr(mock_network, "TASK", network_task := task.create_settings().task)
    monkeypatch.setattr(mock_network, "generate_vector", lambda number: results[number - 1].labels)
    phone = JavaPhone(tmp_path / "phone", network_task, java_command, run_java_phone)
    network.enroll_phone(phone)
    task.write_file(phone.directory / "shared.task")
    write_file(phone.directory, "messages.txt", "good\n")
    command = [*java_command, "KeyboardPhone", phone.directory]
    driver_command = [*java_command, "KeyboardDriver", phone.directory, "visit", "0"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}

    with subprocess.Popen(driver_command, text=True, **pipes) as driver:
        assert driver.stdout.readline() == "VOTED\n"
        for number in (1, 2):
            network.decide_round(number, is_final=True)
        assert run_program(command) == "VOTED\n"
        network.decide_round(3, is_final=True)
        assert driver.communicate("\n")[0] == "VOTED\n"

    assert "Bob" in run_program([*command, "", "b"]).split()
