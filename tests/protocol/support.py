"""Set-up for tests of a single protocol component."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.context import Context
from tallynet.protocol.disk import Disk
from tallynet.protocol.genesis import Genesis, Settings
from tallynet.protocol.timing import Timing
from tallynet.simulation.scenario import build_member
from tallynet.simulation.storage import Storage

PEER_COUNT = 100


def build_context(uplink_kbps):
    """Return the context and the history of peer 0 of one cell with equal links."""
    members = tuple(build_member(index, uplink_kbps) for index in range(PEER_COUNT))
    genesis, disk = Genesis(Settings(), b"", members), Disk(Storage())
    return Context(genesis, members[0], disk, 0, 0.0, Timing()), History(genesis, disk)
