"""Recognize a running peer by the lock on its directory, whatever path or program it uses."""

import contextlib
import os
from pathlib import Path

from tallynet.cluster.manifest import Cluster, PeerEntry
from tallynet.runtime.files import lock_exclusively


def lock_stopped_peer(cluster: Cluster, peer: PeerEntry) -> contextlib.AbstractContextManager[None]:
    """Keep `peer` from starting during the block. Raise `OperatorError` if it runs."""
    return lock_exclusively(
        cluster.get_peer_directory(peer),
        f"peer {peer.index} is already running, in an application that embeds it, in another "
        "container or as another user; stop it there",
    )


def require_unlocked(cluster: Cluster) -> None:
    """Peers whose directories are on other machines are skipped."""
    for peer in cluster.peers:
        with contextlib.suppress(FileNotFoundError), lock_stopped_peer(cluster, peer):
            pass


def stat_locked_directory(pid: int) -> os.stat_result | None:
    """Return the directory on which the process `pid` has a `flock`, as Linux reports it."""
    for descriptor in sorted(map(int, os.listdir(f"/proc/{pid}/fd"))):  # it is among the first
        with contextlib.suppress(FileNotFoundError):  # the process has closed it
            path = Path(f"/proc/{pid}/fd/{descriptor}")
            if path.is_dir() and "FLOCK" in Path(f"/proc/{pid}/fdinfo/{descriptor}").read_text():
                return path.stat()
    return None
