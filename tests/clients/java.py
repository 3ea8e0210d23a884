"""Compiles and runs clients/java."""

import contextlib
import shutil
import subprocess

import pytest

from tests.cluster.support import HANG_TIMEOUT_SECONDS
from tests.docs.support import REPOSITORY_ROOT

JAVA_ROOT = REPOSITORY_ROOT / "clients" / "java"
# The runs are short, so the optimizing compiler and parallel collectors would only cost CPU time.
JVM_OPTIONS = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"]


def require_programs(*names):
    if missing := [name for name in names if shutil.which(name) is None]:
        pytest.skip(f"the Java library is not tested: {', '.join(missing)} is not installed")


def compile_library(output_directory):
    """Return the command that runs a class of the library, its examples or its tests."""
    require_programs("javac", "java")
    sources = [*JAVA_ROOT.glob("src/**/*.java"), *JAVA_ROOT.glob("examples/*.java")]
    options = ["--release", "8", "-encoding", "UTF-8", "-Xlint:all,-options", "-Werror"]
    options += [f"-J{option}" for option in JVM_OPTIONS]
    subprocess.run(["javac", *options, "-d", output_directory, *sources], check=True)
    return ["java", *JVM_OPTIONS, "-cp", str(output_directory)]


def run_program(command):
    return subprocess.run(
        command, check=True, stdout=subprocess.PIPE, text=True, timeout=HANG_TIMEOUT_SECONDS
    ).stdout


@contextlib.contextmanager
def start_command_loop(java_command):
    """Yield a function that runs a command of `CommandLinePhone`, always in the same JVM."""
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

        try:
            yield run_command
        finally:
            process.kill()
