"""A phone keeps no copy of its state on a nearly full disk."""

import shutil
import subprocess

import pytest

from tests.clients.mock_network import TASK
from tests.clients.phones import JavaPhone, PythonPhone
from tests.cluster.support import HANG_TIMEOUT_SECONDS


@pytest.mark.parametrize(("free_bytes", "has_copy"), [(100_000, False), (2**30, True)])
def test_java_phone_keeps_the_copy_of_its_state_only_with_enough_free_space(
    network, tmp_path, java_command, run_java_phone, free_bytes, has_copy
):
    """retest8-2."""
    network.enroll_phone(phone := JavaPhone(tmp_path / "phone", TASK, java_command, run_java_phone))
    phone.run_visit()
    assert phone.state_copy_path.exists()

    arguments = map(str, [phone.directory, TASK.probe_count, TASK.class_count, free_bytes])
    command = [*java_command, "FullDiskPhone", *arguments]
    output = subprocess.check_output(command, text=True, timeout=HANG_TIMEOUT_SECONDS)

    assert output == "true\n"  # the state still has its ticket
    assert phone.state_copy_path.exists() == has_copy


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="retest8-1: the state has no copy")
def test_damaged_state_on_a_nearly_full_disk_confirms_no_second_result(
    network, tmp_path, monkeypatch
):
    usage = shutil.disk_usage(tmp_path)._replace(free=2**20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    network.enroll_phone(phone := PythonPhone(tmp_path / "phone", TASK))
    phone.run_visit()
    network.decide_round(1, is_final=False)
    first_outcome = phone.run_visit()[-1]
    content = bytearray(phone.state_path.read_bytes())
    content[72] ^= 1
    phone.state_path.write_bytes(content)
    network.decide_round(1, is_final=False, seed=20)

    assert [first_outcome, phone.run_visit()[-1]] == ["CONFIRMED", "FORKED"]
