"""Keeps an outbound-only voter connected to the peers that decide whether to wait for its vote.

They cannot dial it, so it calls them at each height, and again whenever a connection fails.
"""

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.layout import Cell


class LeaderContacts:
    def __init__(
        self, environment: Environment, detector: FailureDetector, height: int, cell: Cell
    ) -> None:
        self._clock = environment.clock
        self._detector = detector
        is_dialable = environment.identity.certificate.accepts_inbound
        # By leader: the session of the last call, and its time.
        self._calls: dict[int, tuple[int, float] | None] = dict.fromkeys(
            () if is_dialable else cell.list_connected_leaders(height)
        )

    def check_timeouts(self) -> None:
        detector = self._detector
        for leader, call in self._calls.items():
            session = detector.get_session(leader)
            if call is None or call[0] != session:
                self._calls[leader] = call = (session, self._clock.now)
                detector.send_ping(leader)
            if not detector.was_heard_since(leader, call[1]):
                detector.watch_peer(leader)  # repeats the ping
