"""The commands of the README, the tutorial and the procedures, as printed there."""

import shlex
import subprocess
import sys

import pytest

from tests.docs.support import REPOSITORY_ROOT, read_code_blocks


def test_readme_starts_and_stops_a_network(run_script):
    # .ci/run runs the block of `scripts/demo` and `scripts/test`.
    scripts = [code for language, code in read_code_blocks("README.md") if language == "sh"]
    output = run_script("".join(code for code in scripts if not code.startswith("scripts/")))
    assert "7 ready" in output


def test_tutorial_commands_print_the_documented_output(run_script):
    """Each `text` block is the end of the output of the `sh` block before it."""
    blocks = read_code_blocks("docs/tutorial.md")
    assert {language for language, _ in blocks} == {"sh", "text"}
    for language, code in blocks:
        if language == "sh":
            output = run_script(code)
        else:
            assert output.endswith(code)

    (example,) = [code for kind, code in read_code_blocks("docs/python-client.md") if kind == "py"]
    output = run_script(f"tallynet cluster start keyboards\npython -c {shlex.quote(example)}")
    assert output.endswith("['días']\n")


@pytest.mark.parametrize(
    ("page", "heading"),
    [
        ("operations.md", "Replace a server"),
        ("changes.md", "Example: a shorter straggler timeout"),
        ("failure-modes.md", "Example: find out why a round stalls"),
        ("disaster-recovery.md", "Example: lose most of the servers"),
    ],
)
def test_procedure_prints_the_documented_output(run_script, free_ports, page, heading):
    """Each `text` block is part of the output of the `sh` block before it."""
    blocks = read_code_blocks(f"docs/{page}", heading)
    assert {language for language, _ in blocks} == {"sh", "text"}
    for language, code in blocks:
        if language == "sh":
            script = code.replace("21100", str(free_ports[-1]))
            output = run_script(script.replace("11100", str(free_ports[-2])))
        else:
            assert code.strip() in output


def test_command_reference_is_current():
    script = REPOSITORY_ROOT / "scripts/write-command-reference"
    subprocess.run([sys.executable, script, "--check"], check=True)
