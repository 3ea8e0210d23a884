"""Read and write the files that an operator handles. Every error names its file."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from tallynet.errors import OperatorError
from tallynet.runtime.files import replace_file

MAX_FILE_BYTES = 128 * 2**20  # certificates for 65,536 peers take about 30 MB

_Document = TypeVar("_Document")


def encode_document(document: object) -> bytes:
    """Return `document` as indented JSON."""
    return msgspec.json.format(msgspec.json.encode(document)) + b"\n"


def write_document(path: Path, document: object) -> None:
    replace_file(path, encode_document(document))


def read_document(path: Path, document_type: type[_Document]) -> _Document:
    """Read JSON in UTF-8, or in the UTF-16 that Windows PowerShell writes."""

    def decode_document(content: bytes) -> _Document:
        return msgspec.json.decode(
            content.decode(json.detect_encoding(content)), type=document_type
        )

    return parse_file(path, decode_document)


def parse_file(
    path: Path, parse: Callable[[bytes], _Document], max_bytes: int = MAX_FILE_BYTES
) -> _Document:
    try:
        with path.open("rb") as file:
            # A pipe or a device reports the size 0, so the read has a limit too.
            is_too_large = path.stat().st_size > max_bytes
            if is_too_large or len(content := file.read(max_bytes + 1)) > max_bytes:
                raise ValueError(f"the file exceeds {max_bytes} bytes")
        return parse(content)
    except OSError as error:
        raise OperatorError(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, RecursionError, msgspec.DecodeError, OperatorError) as error:
        raise OperatorError(f"cannot use {path}: {error}") from error
