"""The entry point of a peer process."""

import os
from pathlib import Path

# Libraries read these when they are imported. journal/transport.md has the gain of each.
_IMPORT_ENVIRONMENT = {
    # NumPy's BLAS would start one thread per core.
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "VECLIB_MAXIMUM_THREADS": "1",
}


def run_peer(directory: Path) -> None:
    """Run the peer in `directory` until SIGTERM or SIGINT.

    Raises `OperatorError` if it cannot start, and `SystemExit` after logging an internal error.
    """
    os.environ.update(_IMPORT_ENVIRONMENT)
    from tallynet.runtime.service import serve_peer

    serve_peer(directory)
