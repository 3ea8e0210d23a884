"""The operator's JSON files and directories. Each appears complete or not at all."""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from tallynet.errors import OperatorError
from tallynet.runtime.files import sync_directory, write_new_file

_Document = TypeVar("_Document")


def encode_document(document: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(document)) + b"\n"


def write_document(path: Path, document: object) -> None:
    replace_file(path, encode_document(document))


def replace_file(path: Path, content: bytes) -> None:
    """Create or replace `path` atomically and durably. Only its owner can read it."""
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as temporary_name:
        write_new_file(temporary_path := Path(temporary_name, path.name), content)
        temporary_path.replace(path)
    sync_directory(path.parent)


def read_document(path: Path, document_type: type[_Document]) -> _Document:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=document_type)
    except OSError as error:
        raise OperatorError(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, msgspec.DecodeError, OperatorError) as error:
        raise OperatorError(f"cannot use {path}: {error}") from error


@contextlib.contextmanager
def stage_directory(path: Path) -> Iterator[Path]:
    """Yield a private temporary directory that becomes `path` if the block raises no exception.

    `path` must be absent or an empty directory; the rename fails if it has gained content since.
    """
    if path.exists() and (not path.is_dir() or any(path.iterdir())):
        raise OperatorError(f"{path} already exists and is not an empty directory")
    path = path.resolve()
    if path == Path.cwd():
        raise OperatorError(f"{path} is the working directory; name a new directory")
    path.parent.mkdir(parents=True, exist_ok=True)
    staging_path = Path(tempfile.mkdtemp(prefix=f".{path.name}.", dir=path.parent))
    try:
        yield staging_path
        sync_directory(staging_path)
        staging_path.rename(path)
    except BaseException:
        shutil.rmtree(staging_path)
        raise
    sync_directory(path.parent)
