import pytest

from tests.docs.support import open_shell


@pytest.fixture
def run_script(tmp_path, free_ports):
    """A function that runs shell commands in `tmp_path` and returns their standard output."""
    with open_shell(tmp_path, free_ports) as run_shell_script:
        yield run_shell_script
