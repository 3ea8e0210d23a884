"""The imports of a process that is to start quickly, and its allocator."""

import contextlib
import gc
import os
from collections.abc import Iterator

# NumPy's BLAS reads these when it is imported. It would otherwise start one thread per core, each
# of which spins for some time: 2 s of CPU in all on 32 cores.
_THREAD_VARIABLES = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "VECLIB_MAXIMUM_THREADS")
_MMAP_THRESHOLD_BYTES = 2 * 2**20  # twice this covers the temporary arrays of a vote's encoding


@contextlib.contextmanager
def optimize_imports() -> Iterator[None]:
    """Make the imports of the block cheaper, for a process that does no linear algebra."""
    os.environ.update(dict.fromkeys(_THREAD_VARIABLES, "1"))
    # Modules live until the process ends, so no collection needs to traverse them.
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


def raise_malloc_thresholds() -> None:
    """Keep freed arrays in the heap, so that the next ones take no page faults.

    When a mapped block is freed, glibc raises its mmap threshold to the block's size, and its trim
    threshold to twice that. `mallopt` would disable that adjustment for larger arrays.
    """
    bytes(_MMAP_THRESHOLD_BYTES)
