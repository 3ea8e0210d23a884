"""Set-up for tests of a single protocol component."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.clock import PeerClock
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment, Identity
from tallynet.protocol.environment.outbox import PeerOutbox
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Genesis, Settings
from tallynet.protocol.services.dispersal.disperser import Disperser
from tallynet.protocol.services.dispersal.upload_bases import UploadBases
from tallynet.simulation.scenario import build_member
from tallynet.simulation.storage import Storage
from tallynet.tally.codec import VectorCodec

PEER_COUNT = 100


class PeerParts:
    """What `Peer` gives to its components, for peer 0 of one cell with equal links."""

    def __init__(self, uplink_kbps=1_000):
        members = tuple(build_member(index, uplink_kbps) for index in range(PEER_COUNT))
        self.settings, self.timing, self.disk = Settings(), Timing(), Disk(Storage())
        self.clock, self.outbox = PeerClock(0.0, self.timing.tick_interval_seconds), PeerOutbox(0)
        identity = Identity(0, 0, members[0], self.timing)
        self.environment = Environment(identity, self.clock, self.outbox)
        self.history = History(Genesis(self.settings, b"", members), self.disk)
        self.detector = FailureDetector(
            self.environment, lambda: self.history.height, is_server=lambda _: True
        )

    def begin_check(self, now):
        self.clock.advance_time(now)
        self.clock.begin_check()

    def take_messages(self):
        return self.outbox.take_effects(None, self.clock.deadline).messages


def build_disperser(parts):
    return Disperser(
        parts.environment,
        parts.detector,
        parts.history.epoch,
        parts.history.epoch.layout.cells[0],
        VectorCodec(parts.settings.probe_count, parts.settings.class_count, None),
        UploadBases(parts.environment, parts.history),
        lambda *_: None,
        lambda *_: None,
        lambda: True,
        lambda: True,
    )
