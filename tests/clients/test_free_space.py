"""On a nearly full disk, the copy of a phone's state has no vectors."""

import shutil
import subprocess

import pytest

from tallynet.phone import Application, Phone
from tests.clients.mock_network import TASK, generate_vector
from tests.clients.phones import JavaPhone, PythonPhone
from tests.cluster.support import HANG_TIMEOUT_SECONDS


def open_java_state(java_command, phone, free_bytes):
    arguments = map(str, [phone.directory, TASK.probe_count, TASK.class_count, free_bytes])
    command = [*java_command, "FullDiskPhone", *arguments]
    output = subprocess.check_output(command, text=True, timeout=HANG_TIMEOUT_SECONDS)
    assert output == "true\n"  # the state still has its ticket


def damage_state(phone):
    content = bytearray(phone.state_path.read_bytes())
    content[72] ^= 1
    phone.state_path.write_bytes(content)


@pytest.fixture
def full_disk(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=2**20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)


@pytest.mark.parametrize(("free_bytes", "has_vectors"), [(100_000, False), (2**30, True)])
def test_java_phone_copies_its_vectors_only_with_enough_free_space(
    network, tmp_path, java_command, run_java_phone, free_bytes, has_vectors
):
    """retest8-2."""
    network.enroll_phone(phone := JavaPhone(tmp_path / "phone", TASK, java_command, run_java_phone))
    network.decide_round(1, is_final=True)
    phone.set_vote(2, generate_vector(50))
    phone.run_visit()
    assert phone.state_copy_path.stat().st_size > 30_000

    open_java_state(java_command, phone, free_bytes)

    assert (phone.state_copy_path.stat().st_size > 4_096) == has_vectors


@pytest.mark.usefixtures("full_disk")
@pytest.mark.parametrize("is_forked", [False, True])
def test_damaged_state_on_a_nearly_full_disk_confirms_no_second_result(
    network, phone, request, is_forked
):
    """retest8-1."""
    network.decide_round(1, is_final=True)
    network.decide_round(2, is_final=False)
    assert phone.run_visit()[-1] == "CONFIRMED"
    if isinstance(phone, JavaPhone):
        open_java_state(request.getfixturevalue("java_command"), phone, 2**20)
    damage_state(phone)
    network.decide_round(2, is_final=not is_forked, seed=20 * is_forked)
    phone.set_vote(3, generate_vector(50))

    expected = ["violation 2", "FORKED"] if is_forked else ["labels 2 7", "VOTED"]
    assert phone.run_visit() == expected


@pytest.mark.usefixtures("full_disk")
def test_repair_on_a_nearly_full_disk_delivers_the_undelivered_labels(network, tmp_path):
    class FailingApplication(Application):
        def accept_labels(self, labels):
            raise OSError("no space for the labels")

    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    phone.run_visit()
    network.decide_round(1, is_final=True)
    with pytest.raises(OSError, match="no space"):
        Phone(phone.directory, TASK).run_visit(FailingApplication())
    damage_state(phone)

    assert phone.run_visit() == ["labels 1 7", "NOT_VOTED"]


@pytest.mark.usefixtures("full_disk")
def test_repair_on_a_nearly_full_disk_keeps_no_damaged_file(network, phone, request):
    """retest11-3: it took the space that each replacement of the state needs."""
    network.decide_round(1, is_final=True)
    phone.run_visit()
    damage_state(phone)

    if isinstance(phone, JavaPhone):
        open_java_state(request.getfixturevalue("java_command"), phone, 2**20)
    else:
        phone.run_visit()

    assert not list(phone.state_path.parent.glob("*.damaged"))
