"""Detects that another program has changed a file."""

import hashlib
import stat
from pathlib import Path


def compute_file_version(path: Path) -> bytes:
    """Return the content's digest: an edit can preserve the size and the modification time.

    A pipe can be read only once, so it has one version.
    """
    if not stat.S_ISREG(path.stat().st_mode):
        return b""
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()
