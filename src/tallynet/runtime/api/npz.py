"""Encodes tallies for the HTTP API, within its budget of bytes in transfer."""

import asyncio
import weakref
from collections.abc import Awaitable, Callable, Hashable

from tallynet.runtime.api.connection import MAX_SMALL_BODY_BYTES
from tallynet.runtime.api.npz_format import encode_npz as _encode_npz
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
