"""Rules for the layout of the tests, which no linter checks."""

import re
from pathlib import Path


def test_no_module_imports_a_test_file():
    """Code that several test files need belongs in a support module beside them."""
    pattern = re.compile(r"^\s*(from|import) tests[\w.]*(\.| import )test_", re.MULTILINE)
    paths = Path(__file__).parent.rglob("*.py")
    assert [path for path in paths if pattern.search(path.read_text())] == []


def test_every_slow_path_exists():
    path = Path(__file__).with_name("slow_tests.txt")
    names = [line for line in path.read_text().splitlines() if not line.startswith("#")]
    assert [name for name in names if not (path.parent / name).exists()] == []
