"""The final labels of all rounds. Those that this peer missed are fetched when they are needed."""

from collections.abc import Iterator
from functools import lru_cache
from itertools import takewhile

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.fetch import Fetch, Fetches
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.history import (
    LABELS_PER_PAGE,
    EncodedLabels,
    LabelsReply,
    LabelsRequest,
)
from tallynet.protocol.placement.repairers import iterate_earlier_servers
from tallynet.protocol.records.decision import Final
from tallynet.protocol.records.serialization import RemoteProtocolError, decode_value, encode_value
from tallynet.tally.codec import VectorCodec
from tallynet.tally.labels import Labels, decode_labels, encode_labels
from tallynet.tally.vector import DecodeError, compute_vector_digest
from tallynet.voter_protocol.statements import Task

# Other rounds are stored as deltas, so reading a round decodes at most this many rows.
KEYFRAME_INTERVAL = 16
CACHED_ROUND_COUNT = 3
# A page of this size takes half a second, or three round trips, on a low-bandwidth link.
MAX_PAGE_BYTES = 64_000


def _match_digests(labels: Labels, final: Final) -> bool:
    digests = (compute_vector_digest(labels.vector), labels.compute_exponents_digest())
    return digests == (final.labels_digest, final.count_exponents_digest)


class LabelStore:
    def __init__(
        self, environment: Environment, detector: FailureDetector, disk: Disk, history: History
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._detector = detector
        self._disk = disk
        self._history = history
        self._cached: dict[int, Labels] = {}  # least recently used first
        self._corrupt_rounds: set[int] = set()
        self._fetches = Fetches()
        self._loss_reporters: dict[int, set[int]] = {}  # by round of `_fetches`
        self._is_truncated = False
        self._served_round: int | None = None  # the last one that this peer's client has read
        self._first_unchecked_round = 1  # the labels of all earlier rounds are here
        self._get_codec = lru_cache(maxsize=2)(self._build_codec)

    @property
    def corrupt_rounds(self) -> frozenset[int]:
        """The rounds whose rows were found to contradict their decisions."""
        return frozenset(self._corrupt_rounds)

    def get_silent_sources(self, round_number: int) -> PeerSet | None:
        """Return who did not answer the search for these labels, if it has failed."""
        fetch = self._fetches.get(round_number)
        return None if fetch is None else fetch.silent_sources

    def list_failed_rounds(self) -> list[int]:
        """Return the rounds whose search has failed, and goes on."""
        return sorted(n for n, fetch in self._fetches.items() if fetch.silent_sources is not None)

    def list_reported_losses(self) -> list[int]:
        """Return the rounds whose search has failed, and whose loss a server has proven."""
        return sorted(
            number
            for number, servers in self._loss_reporters.items()
            if servers and self.get_silent_sources(number) is not None
        )

    def discard_search(self, round_number: int) -> None:
        self._fetches.pop(round_number, None)

    def has_labels(self, round_number: int) -> bool:
        return self._find_missing_row(round_number) is None

    def find_missing_round(self) -> int | None:
        """Return the first final round whose labels are not here."""
        if self._is_truncated:
            return 1
        while self._first_unchecked_round <= self._history.last_final_round:
            if not self.has_labels(self._first_unchecked_round):
                return self._first_unchecked_round
            self._first_unchecked_round += 1
        return None

    def read_labels(self, round_number: int) -> Labels | None:
        labels = self._cached.pop(round_number, None) or self._load_labels(round_number)
        if labels is not None:
            self._cache_labels(round_number, labels)
        return labels

    def fetch_labels(self, round_number: int, page_bytes: int = 0) -> Labels | None:
        """Return the labels of a final round, or start fetching them and return None.

        The missing rounds that follow come in the same reply, up to `page_bytes` in all.
        """
        labels = self.read_labels(round_number)
        if (missing_round := self._find_missing_row(round_number)) is not None:
            self._demand_labels(missing_round, page_bytes)
            # Another peer may have this round without the base that its row here needs.
            if missing_round < round_number and self.get_silent_sources(missing_round) is not None:
                self._demand_labels(round_number, page_bytes)
        return labels

    def serve_labels(self, round_number: int) -> Labels | None:
        """`fetch_labels` for the client. It reads ahead only if the client reads in sequence."""
        page_bytes = MAX_PAGE_BYTES if self._served_round == round_number - 1 else 0
        if (labels := self.fetch_labels(round_number, page_bytes)) is not None:
            self._served_round = round_number
        return labels

    def get_codec(self, round_number: int, is_delta: bool = True) -> VectorCodec:
        """With `is_delta`, the labels of the round's reference must be here."""
        reference_round = self._history.get_reference_round(round_number) if is_delta else 0
        return self._get_codec(self._history.get_settings(round_number).task, reference_round)

    def fetch_codec(self, epoch: Epoch) -> VectorCodec | None:
        """Return the codec of a height, or start fetching its reference and return None."""
        if (number := epoch.reference_round) and self.fetch_labels(number) is None:
            if number == self._history.last_final_round:
                self._demand_bases(number)
            return None
        return self._get_codec(epoch.settings.task, number)

    def lacks_base(self, round_number: int, encoded: EncodedLabels) -> bool:
        base_round = encoded.is_delta and self._history.get_reference_round(round_number)
        return bool(base_round) and self.read_labels(base_round) is None

    def verify_labels(self, round_number: int, encoded: EncodedLabels, final: Final) -> Labels:
        """Decode labels, and raise `RemoteProtocolError` unless they are those of `final`."""
        if self.lacks_base(round_number, encoded):
            raise RemoteProtocolError(f"round {round_number}: labels are a delta without a base")
        settings = self._history.get_settings(round_number)
        codec = self.get_codec(round_number, encoded.is_delta)
        try:
            labels = decode_labels(
                encoded.payload, codec, 0, settings.probe_count, settings.minimum_label_votes
            )
        except DecodeError as error:
            raise RemoteProtocolError(f"round {round_number}: invalid labels: {error}") from error
        if not _match_digests(labels, final):
            raise RemoteProtocolError(f"round {round_number}: labels do not match their digest")
        return labels

    def store_labels(
        self, round_number: int, encoded: EncodedLabels, labels: Labels | None
    ) -> None:
        """`labels` is None for a delta whose base is missing. It is verified once that returns."""
        if labels is not None and encoded.is_delta and round_number % KEYFRAME_INTERVAL == 0:
            encoded = self._encode_keyframe(round_number, labels)
        self._disk.write_row(Key(Table.LABELS, round_number), encode_value(encoded))
        self._corrupt_rounds.discard(round_number)
        if labels is not None:
            self._cache_labels(round_number, labels)
        self._fetches.pop(round_number, None)
        self._outbox.notify_progress()

    def restore_labels(self, round_number: int, labels: Labels) -> bool:
        """Store `labels` if they are those of the final round, and return whether they are."""
        if is_valid := _match_digests(labels, self._history.get_final(round_number)[1]):
            self.store_labels(round_number, self._encode_keyframe(round_number, labels), labels)
            self._disk.request_sync()
        return is_valid

    def truncate_labels(self, retained_count: int) -> None:
        """Delete the rounds before the keyframe that the last `retained_count` ones need."""
        first_round = self._history.last_final_round - retained_count + 1
        if (keyframe_round := first_round - first_round % KEYFRAME_INTERVAL) > 0:
            self._disk.truncate_table(Table.LABELS, keyframe_round)
            self._is_truncated, self._first_unchecked_round = True, 1

    def export_labels(self, round_number: int, has_previous: bool) -> EncodedLabels | None:
        """Return the labels in a form that a peer with or without the previous ones can decode."""
        if (labels := self.read_labels(round_number)) is None:
            return None
        encoded = self._read_row(round_number)
        if encoded is None or encoded.is_delta == has_previous:
            return encoded
        if not has_previous:
            return self._encode_keyframe(round_number, labels)
        base_round = self._history.get_reference_round(round_number)
        if not base_round or self.read_labels(base_round) is None:
            return encoded
        payload = encode_labels(labels, self.get_codec(round_number))
        return min(encoded, EncodedLabels(True, payload), key=lambda item: len(item.payload))

    def handle_request(self, sender: int, request: LabelsRequest, is_lost: bool) -> None:
        page: list[EncodedLabels] = []
        free_bytes = min(request.page_bytes, MAX_PAGE_BYTES)
        for round_number in range(request.round_number, request.round_number + request.round_count):
            has_previous = request.has_previous or bool(page)
            encoded = self.export_labels(round_number, has_previous)
            base_round = self._history.get_reference_round(round_number)
            needs_base = base_round and round_number % KEYFRAME_INTERVAL != 0
            if encoded is None and (request.has_previous or not needs_base) and not page:
                # Damage may have destroyed the row's base or decision here. The sender has both.
                encoded = self._read_row(round_number)
            if encoded is None:
                break
            if (free_bytes := free_bytes - len(encoded.payload)) >= 0 or not page:
                page.append(encoded)
            if free_bytes <= 0:
                break
        reply = LabelsReply(self._history.height, request.round_number, page, is_lost and not page)
        self._outbox.send_message(sender, reply)

    def handle_reply(self, sender: int, reply: LabelsReply) -> None:
        first_round = reply.round_number
        if (fetch := self._fetches.get(first_round)) is None:
            return
        reporters = self._loss_reporters.setdefault(first_round, set())
        if reply.is_lost and self._history.epoch.is_server(sender):
            reporters.add(sender)
        else:
            reporters.discard(sender)
        # A delta without its base answers a request of an earlier process with another disk.
        if not reply.page or self.lacks_base(first_round, reply.page[0]):
            fetch.handle_refusal(sender)
            return
        rounds = range(first_round, first_round + self._count_page_rounds(first_round))
        try:
            for round_number, encoded in zip(rounds, reply.page, strict=False):
                _, final = self._history.get_final(round_number)
                labels = self.verify_labels(round_number, encoded, final)
                self.store_labels(round_number, encoded, labels)
                self._disk.request_sync()
                self._outbox.count_mark(Mark.LABELS_FETCHED)
        except RemoteProtocolError:
            if first_round in self._fetches:
                fetch.handle_refusal(sender)  # its next answer would be the same
            raise

    def check_timeouts(self) -> None:
        self._fetches.check_timeouts()
        for number in self._loss_reporters.keys() - self._fetches.keys():
            del self._loss_reporters[number]

    def _demand_labels(self, round_number: int, page_bytes: int) -> None:
        self._fetches.demand_value(
            round_number, lambda: self._create_fetch(round_number, page_bytes)
        )

    def _demand_bases(self, round_number: int) -> None:
        """A damaged source can send a delta that it cannot decode, but only if its base is here."""
        while missing_round := self._find_missing_row(round_number):
            self._demand_labels(missing_round, 0)
            is_keyframe = missing_round % KEYFRAME_INTERVAL == 0
            if is_keyframe or self.get_silent_sources(missing_round) is None:
                return
            round_number = missing_round - 1

    def _create_fetch(self, round_number: int, page_bytes: int) -> Fetch:
        return Fetch(
            self._detector,
            self._iterate_sources,
            lambda: LabelsRequest(
                self._history.height,
                round_number,
                self.has_labels(round_number - 1),
                self._count_page_rounds(round_number),
                page_bytes,
            ),
        )

    def _count_page_rounds(self, first_round: int) -> int:
        """Count `first_round` and the final rounds after it, up to one whose row is here."""
        rounds = range(first_round + 1, self._history.last_final_round + 1)[: LABELS_PER_PAGE - 1]
        return 1 + len(list(takewhile(lambda number: self._read_row(number) is None, rounds)))

    def _find_missing_row(self, round_number: int) -> int | None:
        """Return the last round whose row is absent, and is needed to decode `round_number`.

        The base of a delta is absent only after damage to the disk, or `truncate_labels`.
        """
        while (
            round_number not in self._cached and not 0 < round_number < self._first_unchecked_round
        ):
            if (encoded := self._read_row(round_number)) is None:
                return round_number
            if not encoded.is_delta or not self._history.get_reference_round(round_number):
                break
            round_number -= 1
        return None

    def _load_labels(self, round_number: int) -> Labels | None:
        """A row that contradicts its decision counts as missing, and so is fetched again."""
        is_final = round_number <= self._history.last_final_round
        encoded = self._read_row(round_number) if is_final else None
        if encoded is None or self.lacks_base(round_number, encoded):
            return None
        try:
            return self.verify_labels(
                round_number, encoded, self._history.get_final(round_number)[1]
            )
        except RemoteProtocolError:
            self._corrupt_rounds.add(round_number)
            self._first_unchecked_round = min(self._first_unchecked_round, round_number)
            return None

    def _iterate_sources(self) -> Iterator[int]:
        """Yield peers that accept connections, then outbound-only ones that are connected."""
        epoch, now = self._history.epoch, self._clock.now
        yield from epoch.layout.iterate_sources(self._index, now)
        if self._environment.identity.certificate.is_dialable:  # it must prove a loss
            yield from iterate_earlier_servers(epoch.layout)
        start_time = now - self._environment.identity.timing.demand_lease_seconds
        for peer in epoch.registry.acceptors - epoch.registry.servers:
            if self._detector.was_heard_since(peer, start_time):
                yield peer

    def _read_row(self, round_number: int) -> EncodedLabels | None:
        row = self._disk.read_row(Key(Table.LABELS, round_number))
        if row is None or round_number in self._corrupt_rounds:
            return None
        return decode_value(row, EncodedLabels)

    def _build_codec(self, task: Task, reference_round: int) -> VectorCodec:
        reference = self.read_labels(reference_round) if reference_round else None
        assert not reference_round or reference is not None
        vector = None if reference is None else reference.vector
        return VectorCodec(task.probe_count, task.class_count, vector)

    def _encode_keyframe(self, round_number: int, labels: Labels) -> EncodedLabels:
        codec = self.get_codec(round_number, is_delta=False)
        return EncodedLabels(is_delta=False, payload=encode_labels(labels, codec))

    def _cache_labels(self, round_number: int, labels: Labels) -> None:
        self._cached[round_number] = labels
        if len(self._cached) > CACHED_ROUND_COUNT:
            del self._cached[next(iter(self._cached))]
