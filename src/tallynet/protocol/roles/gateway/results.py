"""The certificates and the labels of decided rounds, in the form that phones download."""

from collections import OrderedDict
from collections.abc import Callable, Hashable
from functools import lru_cache

from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.roles.gateway.answers import CertificateCallback, RefusalError
from tallynet.protocol.roles.gateway.chain_view import CACHED_ROUND_COUNT, ChainView
from tallynet.protocol.roles.gateway.client_shares import SharedRateLimiter
from tallynet.protocol.roles.gateway.collector import CertificateCollector, Subject
from tallynet.voter_protocol.bodies import Transfer
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.statements import DecidedResult, FinalResult, Result, Task

# A client can ask for any round, and one that is not cached costs tens of milliseconds.
COLD_READS_PER_SECOND, COLD_READ_BURST = 4, 32


class Results:
    """A `round_number` must be decided."""

    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        labels: LabelStore,
        view: ChainView,
        collector: CertificateCollector,
        list_lost_rounds: Callable[[], list[int]],
    ) -> None:
        self._clock = environment.clock
        self._disk = disk
        self._labels = labels
        self._view = view
        self._collector = collector
        self._list_lost_rounds = list_lost_rounds
        self._certificates: OrderedDict[tuple[Subject, int], Signed] = OrderedDict()  # with a list
        self._cold_reads = SharedRateLimiter(
            "reads of old rounds", COLD_READS_PER_SECOND, COLD_READ_BURST
        )
        self._payloads: OrderedDict[tuple[int, bool], tuple[Transfer, bytes]] = OrderedDict()
        self._get_codec = lru_cache(3)(self._build_codec)

    def find_codec(self, round_number: int, base_round: int) -> PayloadCodec | None:
        """Return None if the labels of `base_round` are not here, or are of another task."""
        task = self._view.get_task(round_number)
        if base_round and (
            self._view.get_task(base_round) != task or self._labels.read_labels(base_round) is None
        ):
            return None
        return self._get_codec(task, base_round)

    def get_payload(
        self, round_number: int, has_base: bool, client: Hashable
    ) -> tuple[Transfer, bytes]:
        if (key := (round_number, has_base and round_number > 1)) not in self._payloads:
            self.limit_cold_read(round_number, client)
            self._payloads[key] = self._encode_labels(*key)
            if len(self._payloads) > 2 * CACHED_ROUND_COUNT:
                self._payloads.popitem(last=False)
        self._payloads.move_to_end(key)
        return self._payloads[key]

    def are_labels_lost(self, round_number: int) -> bool:
        is_here = self._labels.has_labels(round_number)
        return not is_here and round_number in self._list_lost_rounds()

    def find_certificate(
        self, round_number: int, is_final: bool, client: Hashable
    ) -> Signed | None:
        """Return one that this server has collected under the newest list. It needs no quorum."""
        key = (_build_subject(round_number, is_final), self._view.server_list.sequence)
        if key in self._certificates:
            self._certificates.move_to_end(key)
            return self._certificates[key]
        if not is_final:
            return None
        self.limit_cold_read(round_number, client)
        if (row := self._disk.read_row(Key(Table.CERTIFICATE, round_number))) is None:
            return None
        certificate = Signed.decode_record(row)
        result = FinalResult.decode_record(certificate.statement)
        return certificate if self._cache_certificate(certificate, result) else None

    def collect_certificate(
        self, round_number: int, is_final: bool, callback: CertificateCallback
    ) -> None:
        def handle_outcome(outcome: Signed | RefusalError) -> None:
            if isinstance(outcome, Signed) and outcome not in self._certificates.values():
                result = (FinalResult if is_final else DecidedResult).decode_record(
                    outcome.statement
                )
                if self._cache_certificate(outcome, result) and is_final:
                    key = Key(Table.CERTIFICATE, round_number)
                    self._disk.write_row(key, outcome.encode_record())
                    self._disk.request_sync()
            callback(outcome)

        subject = _build_subject(round_number, is_final)
        sender = self._collector.create_sender(subject, results=((round_number, is_final),))
        self._collector.collect_certificate(subject, sender, handle_outcome)

    def _cache_certificate(self, certificate: Signed, result: Result) -> bool:
        """Return False if a later list or a recovery has outdated it."""
        expected = (
            self._view.server_list.sequence,
            self._view.get_decision_hash(result.round_number),
        )
        if (result.list_sequence, result.decision_hash) != expected:
            return False
        key = (Subject(type(result), result.round_number), result.list_sequence)
        self._certificates[key] = certificate
        if len(self._certificates) > CACHED_ROUND_COUNT:
            self._certificates.popitem(last=False)
        return True

    def limit_cold_read(self, round_number: int, client: Hashable) -> None:
        """The last two final rounds are exempt, so readers of older ones cannot delay a round."""
        if round_number < self._view.get_status().last_final_round - 1:
            self._cold_reads.take_token(client, self._clock.now)

    def _build_codec(self, task: Task, base_round: int) -> PayloadCodec:
        base = self._labels.read_labels(base_round) if base_round else None
        return PayloadCodec(task, None if base is None else base.vector)

    def _encode_labels(self, round_number: int, has_base: bool) -> tuple[Transfer, bytes]:
        if (labels := self._labels.fetch_labels(round_number)) is None:
            if round_number in self._list_lost_rounds():
                raise RefusalError("labels_lost", f"no server has those of round {round_number}")
            message = f"this server is fetching the labels of round {round_number}"
            raise RefusalError("unavailable", message)
        payloads = {
            base_round: codec.encode_payload(labels)
            for base_round in ((0, round_number - 1) if has_base else (0,))
            if (codec := self.find_codec(round_number, base_round)) is not None
        }
        base_round, payload = min(payloads.items(), key=lambda item: len(item[1]))
        return Transfer.describe_payload(payload, base_round), payload


def _build_subject(round_number: int, is_final: bool) -> Subject:
    return Subject(FinalResult if is_final else DecidedResult, round_number)
