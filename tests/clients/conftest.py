import subprocess

import pytest

from tests.clients.java import compile_library
from tests.clients.mock_network import TASK, serve_mock_network
from tests.clients.phones import JavaPhone


@pytest.fixture(scope="session")
def java_command(tmp_path_factory):
    return compile_library(tmp_path_factory.mktemp("classes"))


@pytest.fixture(scope="session")
def run_java_phone(java_command):
    """A function that runs a command of `CommandLinePhone` in a shared JVM."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([*java_command, "CommandLoop"], text=True, **pipes) as process:

        def run_command(*arguments):
            print(*arguments, sep="\t", file=process.stdin, flush=True)
            lines = []
            for line in process.stdout:
                if line.startswith("exit "):
                    return lines
                lines.append(line.strip())
            raise AssertionError(f"the JVM has ended after {lines}")

        yield run_command


@pytest.fixture
def network(tmp_path):
    with serve_mock_network(tmp_path) as network:
        yield network


@pytest.fixture(params=["java"])
def phone(request, tmp_path, network):
    """An enrolled phone of each implementation."""
    runners = map(request.getfixturevalue, ["java_command", "run_java_phone"])
    phone = JavaPhone(tmp_path / "phone", TASK, *runners)
    network.enroll_phone(phone)
    return phone
