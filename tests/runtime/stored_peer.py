"""A peer directory that a release has stored."""

import hashlib
from pathlib import Path

from tallynet.runtime.database import Owner

STORED_PEER_PATH = Path(__file__).parents[1] / "formats/version_1/peer"
STORED_OWNER = Owner(
    hashlib.sha256((STORED_PEER_PATH / "genesis.msgpack").read_bytes()).digest(), 0
)
