import pytest

from tests.changes.keyboard_fleet import run_keyboard_fleet
from tests.clients.conftest import java_command as java_command


@pytest.fixture
def keyboard_fleet(tmp_path):
    with run_keyboard_fleet(tmp_path) as fleet:
        yield fleet
