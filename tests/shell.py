"""Run documented commands as a user's shell would."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from tests.cluster.support import HANG_TIMEOUT_SECONDS, run_command

# The documented commands use the default ports, which concurrent tests cannot share.
SHELL_PRELUDE = """
set -e
tallynet() {{
    if [ "$1 $2" = "cluster init" ] && [[ "$*" == *--peers* ]]; then
        set -- "$@" --first-port {first_port} --first-api-port {first_api_port}
    fi
    command tallynet "$@"
}}
"""


@contextlib.contextmanager
def open_shell(directory, ports):
    """Yield a function that runs a script in `directory` and returns its standard output.

    On exit, stop the peers of every cluster directory and peer directory in `directory`.
    """
    prelude = SHELL_PRELUDE.format(first_port=ports[0], first_api_port=ports[len(ports) // 2])
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"

    def run_script(script):
        with subprocess.Popen(
            ["bash", "-c", prelude + script],
            cwd=directory,
            env=os.environ | {"PATH": search_path},
            stdout=subprocess.PIPE,
            encoding="utf-8",
            start_new_session=True,
        ) as process:
            try:
                output, _ = process.communicate(timeout=HANG_TIMEOUT_SECONDS)
            except BaseException:
                os.killpg(process.pid, signal.SIGKILL)
                raise
        assert process.returncode == 0, f"{script}\n{output}"
        return output

    try:
        yield run_script
    finally:
        for path in [*directory.glob("*/cluster.json"), *directory.glob("*/peer.json")]:
            run_command("cluster", "stop", path.parent)
