"""The published test vectors are what the Python keyboard computes."""

import runpy
from pathlib import Path

DIRECTORY = Path(__file__).parents[3] / "spec/keyboard"


def test_vectors_are_current():
    for name, content in runpy.run_path(DIRECTORY / "generate.py")["generate_files"]().items():
        assert (DIRECTORY / name).read_text("utf-8") == content, name
