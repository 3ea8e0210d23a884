import pytest

from tests.clients.java import compile_library, start_command_loop
from tests.clients.mock_network import TASK, serve_mock_network
from tests.clients.phones import JavaPhone, PythonPhone


@pytest.fixture(scope="session")
def java_command(tmp_path_factory):
    return compile_library(tmp_path_factory.mktemp("classes"))


@pytest.fixture(scope="session")
def run_java_phone(java_command):
    with start_command_loop(java_command) as run_command:
        yield run_command


@pytest.fixture
def network(tmp_path):
    with serve_mock_network(tmp_path) as network:
        yield network


@pytest.fixture(params=["java", "python"])
def phone(request, tmp_path, network):
    """An enrolled phone of each implementation."""
    if request.param == "java":
        runners = map(request.getfixturevalue, ["java_command", "run_java_phone"])
        phone = JavaPhone(tmp_path / "phone", TASK, *runners)
    else:
        phone = PythonPhone(tmp_path / "phone", TASK)
    network.enroll_phone(phone)
    return phone
