"""The entry point of a peer process."""

import gc
import os
from pathlib import Path

# NumPy's BLAS reads these when it is imported, and would otherwise start one thread per core.
_IMPORT_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "VECLIB_MAXIMUM_THREADS": "1",
}


def run_peer(directory: Path) -> None:
    """Run the peer in `directory` until SIGTERM or SIGINT.

    Raises `OperatorError` if it cannot start, and `SystemExit` after logging an internal error.
    """
    os.environ.update(_IMPORT_ENVIRONMENT)
    # Modules live until the process ends, so no collection needs to traverse them.
    gc.disable()
    from tallynet.runtime.service import serve_peer

    gc.freeze()
    gc.enable()
    serve_peer(directory)
