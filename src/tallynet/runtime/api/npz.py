"""The format of `scipy.sparse.save_npz`, written without SciPy, which costs 28 MB a process."""

import asyncio
import io
import weakref
import zipfile  # noqa: F401 (`numpy.savez` imports it late, when no descriptor may be free)
from collections.abc import Awaitable, Callable, Hashable

import numpy as np

from tallynet.runtime.api.connection import MAX_SMALL_BODY_BYTES
from tallynet.runtime.tasks import run_in_thread
from tallynet.tally.paged_tally import PagedTally

_ENTRY_BYTES = 8  # a class and a count, as int32
_MAX_OVERHEAD_BYTES = 4_096  # of the archive and its arrays' headers


class NpzEncoder:
    """Encodes one large tally at a time. Equal requests share a body while any of them sends it."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._bodies = weakref.WeakValueDictionary[Hashable, memoryview]()

    async def encode_tally(
        self,
        key: Hashable,
        wait_for_capacity: Callable[[int], Awaitable[None]],
        class_count: int,
        tally: PagedTally | None = None,
    ) -> memoryview:
        """Return `tally` as a CSR matrix, or a matrix with no rows for None."""
        byte_count = estimate_body_bytes(tally)
        if byte_count <= MAX_SMALL_BODY_BYTES:
            return _encode_npz(class_count, tally)
        async with self._lock:
            if (body := self._bodies.get(key)) is None:
                await wait_for_capacity(byte_count)
                body = await run_in_thread(lambda: _encode_npz(class_count, tally))
                self._bodies[key] = body
            else:
                await wait_for_capacity(0)  # each further reader keeps the body in transfer longer
        return body


def estimate_body_bytes(tally: PagedTally | None = None) -> int:
    pages = () if tally is None else tally.pages
    sizes = (page.row_offsets.nbytes + _ENTRY_BYTES * len(page.classes) for page in pages)
    return _MAX_OVERHEAD_BYTES + sum(sizes)


def _encode_npz(class_count: int, paged: PagedTally | None) -> memoryview:
    tally, no_entries = None if paged is None else paged.join_pages(), np.zeros(0, np.int32)
    row_offsets = np.zeros(1, np.int64) if tally is None else tally.row_offsets
    output = io.BytesIO()
    np.savez(
        output,
        format=b"csr",
        shape=np.array([len(row_offsets) - 1, class_count]),
        indptr=row_offsets,
        indices=no_entries if tally is None else tally.classes.astype(np.int32, copy=False),
        data=no_entries if tally is None else tally.counts.astype(np.int32, copy=False),
    )
    return memoryview(output.getvalue())
