"""Read and write the files that an operator handles. Every error names its file."""

from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from tallynet.errors import OperatorError
from tallynet.runtime.files import replace_file

_Document = TypeVar("_Document")


def encode_document(document: object) -> bytes:
    """Return `document` as indented JSON."""
    return msgspec.json.format(msgspec.json.encode(document)) + b"\n"


def write_document(path: Path, document: object) -> None:
    replace_file(path, encode_document(document))


def read_document(path: Path, document_type: type[_Document]) -> _Document:
    return parse_file(
        path, lambda content: msgspec.json.decode(content.decode("utf-8-sig"), type=document_type)
    )


def parse_file(path: Path, parse: Callable[[bytes], _Document]) -> _Document:
    try:
        return parse(path.read_bytes())
    except OSError as error:
        raise OperatorError(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, msgspec.DecodeError, OperatorError) as error:
        raise OperatorError(f"cannot use {path}: {error}") from error
