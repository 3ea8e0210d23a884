"""Collects the fragments of one blob: from its keepers first, and then from every other server."""

from collections.abc import Callable, Iterable, Mapping

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.base import Message
from tallynet.protocol.records.blob import DATA_FRAGMENT_COUNT, rebuild_blob

Source = tuple[int, int]  # a server, and the number of fragments that it is expected to supply


class BlobSearch:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        blob_hash: bytes,
        iterate_sources: Callable[[], Iterable[Source]],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._blob_hash = blob_hash
        self._iterate_sources = iterate_sources
        self._retries = detector.create_retries()
        self._fragments: dict[int, bytes] = {}
        self._answered: set[int] = set()  # in this pass over the sources
        self._start_time = self._clock.now  # of this pass
        self._pause_seconds = self._timing.retry_delay_seconds
        self.data: bytes | None = None
        self.silent_sources: PeerSet | None = None  # set by a pass that has failed

    def add_fragments(self, sender: int, fragments: Mapping[int, bytes]) -> None:
        self._answered.add(sender)
        if fragments and self.data is None:
            self._fragments |= fragments
            self.data = rebuild_blob(self._blob_hash, self._fragments)
        if self.data is not None:
            self._fragments, self.silent_sources = {}, None

    def send_requests(self, request: Message) -> bool:
        """Ask as many sources as the missing fragments need. Return whether any is awaited."""
        if self.data is not None or not self._clock.check_deadline(self._start_time):
            return False
        self._clock.schedule_tick()
        missing_count = max(1, DATA_FRAGMENT_COUNT - len(self._fragments))
        is_waiting, silent = False, []
        for peer, expected_count in self._iterate_sources():
            if peer in self._answered:
                continue
            if not self._detector.watch_peer(peer):
                silent.append(peer)
                continue
            is_waiting = True
            if self._retries.should_transmit(peer, peer):
                self._outbox.send_message(peer, request)
            if self._detector.probe_peer(peer, self._start_time):
                missing_count -= expected_count
            if missing_count <= 0:
                break
        if not is_waiting:
            self._end_pass(silent)
        return is_waiting

    def _end_pass(self, silent: list[int]) -> None:
        self.silent_sources = PeerSet.from_indices(silent)
        self._answered, self._retries = set(), self._detector.create_retries()
        self._start_time = self._clock.now + self._pause_seconds
        self._pause_seconds = min(2 * self._pause_seconds, self._timing.max_retry_delay_seconds)
        self._clock.schedule_check(self._clock.now)  # for the caller of `fetch_blob`
        self._outbox.notify_progress()
