"""The code blocks of Markdown files."""

import re
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).parents[2]
CODE_BLOCK_PATTERN = re.compile(r"^ *```(\w*)\n(.*?)^ *```$", re.MULTILINE | re.DOTALL)


def read_code_blocks(relative_path, heading=None):
    """Return (language, code) for each fenced block of a file, or of one of its sections."""
    text = (REPOSITORY_ROOT / relative_path).read_text("utf-8")
    if heading is not None:
        text = text.split(f"# {heading}\n")[1].partition("\n##")[0]
    return CODE_BLOCK_PATTERN.findall(text)
