"""The format of `scipy.sparse.save_npz`, written without SciPy, which costs 28 MB a process."""

import io
import zipfile
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tallynet.tally.histogram import Tally
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.vector import compute_boundaries


def decode_npz(content: bytes | memoryview, start: int = 0, voter_count: int = 0) -> Tally:
    with np.load(io.BytesIO(content)) as arrays:
        row_offsets = arrays["indptr"].astype(np.int64)
        classes, counts = (arrays[name].astype(np.int32) for name in ("indices", "data"))
    return Tally(start, start + len(row_offsets) - 1, voter_count, row_offsets, classes, counts)


def read_shape(content: bytes | memoryview) -> tuple[int, int]:
    """Return the numbers of rows and of classes."""
    with np.load(io.BytesIO(content)) as arrays:
        row_count, class_count = arrays["shape"].tolist()
    return row_count, class_count


def join_npz(contents: Sequence[bytes | memoryview]) -> bytes | memoryview:
    """Return one matrix with the rows of all, which is the answer to a read of their range."""
    if len(contents) == 1:
        return contents[0]
    return encode_npz(read_shape(contents[0])[1], PagedTally(tuple(map(decode_npz, contents))))


def encode_npz(class_count: int, paged: PagedTally | None) -> memoryview:
    """It copies one page at a time, so only `paged` and the result need much memory."""
    pages, output = () if paged is None else paged.pages, io.BytesIO()
    row_lengths = np.concatenate([np.zeros(0, np.int64), *(page.row_lengths for page in pages)])
    small_arrays = {
        "format": np.array(b"csr"),
        "shape": np.array([len(row_lengths), class_count]),
        "indptr": compute_boundaries(row_lengths).astype(np.int64),
    }
    with zipfile.ZipFile(output, "w") as archive:
        for name, array in small_arrays.items():
            with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
                np.save(member, array)
        _write_int32_array(archive, "indices", [page.classes for page in pages])
        _write_int32_array(archive, "data", [page.counts for page in pages])
    return memoryview(output.getvalue())


def _write_int32_array(archive: zipfile.ZipFile, name: str, parts: list[NDArray[Any]]) -> None:
    header = {"descr": "<i4", "fortran_order": False, "shape": (sum(map(len, parts)),)}
    with archive.open(f"{name}.npy", "w", force_zip64=True) as member:
        np.lib.format.write_array_header_1_0(member, header)
        for part in parts:
            member.write(np.ascontiguousarray(part, "<i4").data)
