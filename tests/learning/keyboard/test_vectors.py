"""The published test vectors, and the Java library's tables, are what the Python keyboard has."""

import runpy
from pathlib import Path

DIRECTORY = Path(__file__).parents[3] / "spec/keyboard"


def test_vectors_are_current():
    for name, content in runpy.run_path(DIRECTORY / "generate.py")["generate_files"]().items():
        assert (DIRECTORY / name).read_text("utf-8") == content, name


def test_java_tables_are_current():
    script = runpy.run_path(DIRECTORY / "generate_java.py")
    assert script["OUTPUT_PATH"].read_text() == script["generate_source"]()
