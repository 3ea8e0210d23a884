"""The code blocks of Markdown files."""

import re
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).parents[2]
CODE_BLOCK_PATTERN = re.compile(r"^ *```(\w*)\n(.*?)^ *```$", re.MULTILINE | re.DOTALL)


def read_code_blocks(relative_path):
    """Return (language, code) for each fenced block of a file in the repository."""
    return CODE_BLOCK_PATTERN.findall((REPOSITORY_ROOT / relative_path).read_text("utf-8"))
