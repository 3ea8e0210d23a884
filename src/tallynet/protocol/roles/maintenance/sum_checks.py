"""Keeps a restored server from erasing votes whose recorded sum the disks no longer have.

The keepers had fsynced the sum when it was recorded, but backups of different ages need not have
it. Such a server therefore first collects the others' inventories of that round. If they cannot
rebuild the sum, it has the proposer void it, and the votes are folded again. So does a server
that was absent, if the others were too few for the tolerated loss.
See journal/decisions/sums-after-restores.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import chain

from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.fetch import Fetch
from tallynet.protocol.environment.request import Outcome
from tallynet.protocol.messages.blobs import (
    HASH_PREFIX_BYTES,
    BlobInventoryReply,
    BlobInventoryRequest,
)
from tallynet.protocol.placement.keepers import MAX_SMALL_GROUP_SIZE
from tallynet.protocol.placement.tolerated_loss import count_lost_servers
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import DATA_FRAGMENT_COUNT, WHOLE_INDEX
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.serialization import decode_value
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.maintenance.sum_reporter import SumReporter
from tallynet.protocol.services.blobs.service import BlobService
from tallynet.protocol.versions import VERSION_8


@dataclass
class _Check:
    fetch: Fetch
    missing_hashes: list[bytes]  # at first only that of the manifest
    has_manifest: bool = False
    # By the prefix of a blob's hash: the fragments that some server has.
    indices: defaultdict[bytes, set[int]] = field(default_factory=lambda: defaultdict(set))

    def add_inventory(self, inventory: dict[bytes, bytes]) -> None:
        for prefix, indices in inventory.items():
            self.indices[prefix].update(indices)
        self.missing_hashes = [item for item in self.missing_hashes if not self._has_blob(item)]

    def _has_blob(self, blob_hash: bytes) -> bool:
        indices = self.indices[blob_hash[:HASH_PREFIX_BYTES]]
        return WHOLE_INDEX in indices or len(indices) >= DATA_FRAGMENT_COUNT


class SumChecks:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        freshness: Freshness,
        blobs: BlobService,
        reporter: SumReporter,
        has_share: Callable[[int], bool],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._freshness = freshness
        self._blobs = blobs
        self._reporter = reporter
        self._has_share = has_share
        self._checks: dict[int, tuple[Sum, _Check]] = {}  # by round
        self._request_times: dict[int, float] = {}  # by round of which some server keeps votes
        self._restorable_sums: dict[int, Sum | None] = {}  # by lost round, at this height

    def may_erase_inputs(self, round_number: int) -> bool:
        """Return whether the round's recorded sum may replace its votes and its earlier sums.

        It is a poll, which the caller repeats in its checks until it succeeds.
        """
        history, stored = self._history, self._history.recorded_sums.get(round_number)
        if stored is None or not history.epoch.is_server(self._index):
            return True
        if not self._freshness.has_newest_decision:  # a recovery may follow
            return False
        height = history.get_sum_height(round_number)
        is_restored = self._freshness.get_acceptor_status(height) is AcceptorStatus.WIPED
        is_recovered = height < history.recovery_height
        if not (is_restored or is_recovered or self._has_missed_weak_sum(stored, height)):
            return True
        if history.epoch.settings.cluster_version >= VERSION_8:
            return self._check_sum(stored)
        # Version 7 has no inventories, and most servers of a large fleet never get a share.
        is_large = len(history.epoch.registry.servers) > MAX_SMALL_GROUP_SIZE
        if is_large and self._index not in get_current_keepers(history).shares:
            return not is_recovered
        return self._has_share(round_number)

    def check_lost_sums(self, round_numbers: list[int]) -> None:
        """Have those sums voided that this server has missed, and that voters can still restore."""
        for number in round_numbers:
            if number not in self._restorable_sums:
                self._restorable_sums[number] = self._find_restorable_sum(number)
            if (stored := self._restorable_sums[number]) is not None:
                self._check_sum(stored)

    def find_refoldable_rounds(self) -> set[int]:
        """Return the rounds whose sum some server will have voided if it is lost."""
        start_time = self._clock.now - self._timing.job_timeout_seconds
        times = self._request_times.items()
        return {n for n, time in times if time > start_time and self._history.can_void_sum(n)}

    def handle_decisions(self) -> None:
        sums, self._restorable_sums = self._history.recorded_sums, {}
        self._checks = {n: item for n, item in self._checks.items() if item[0] == sums.get(n)}
        self._request_times = {n: time for n, time in self._request_times.items() if n in sums}

    def handle_request(self, sender: int, request: BlobInventoryRequest) -> None:
        number = request.round_number
        if self._history.first_retained_round <= number <= self._history.epoch.round_number:
            self._request_times[number] = self._clock.now
        reply = BlobInventoryReply(self._history.height, number, self._build_inventory(number))
        self._outbox.send_message(sender, reply)

    def handle_reply(self, sender: int, reply: BlobInventoryReply) -> None:
        if reply.round_number in self._checks:
            _, check = self._checks[reply.round_number]
            check.add_inventory(reply.indices)
            check.fetch.handle_denial(sender)
            self._clock.schedule_check(self._clock.now)

    def _find_restorable_sum(self, round_number: int) -> Sum | None:
        """A keeper that has voted has lost the last copy of its own vote with its share."""
        history, stored = self._history, self._history.find_final_sum(round_number)
        if stored is None or history.epoch.settings.cluster_version < VERSION_8:
            return None
        height = history.get_sum_height(round_number)
        keepers = history.epoch.registry.servers & history.get_decision(height).reachable
        is_restorable = (
            self._index not in keepers
            and history.can_void_sum(round_number)
            and not keepers & history.get_final(round_number)[1].participants
            and self._has_missed_weak_sum(stored, height)
        )
        return stored if is_restorable else None

    def _has_missed_weak_sum(self, stored: Sum, height: int) -> bool:
        """Return whether a tolerated loss since `height` can have taken a sum that it lacks."""
        registry = self._history.epoch.registry
        if (count := len(registry.servers)) > MAX_SMALL_GROUP_SIZE:
            return False
        if self._has_share(stored.round_number):
            return False
        keepers = registry.servers & self._history.get_decision(height).reachable
        other_count = len(keepers) - (self._index in keepers)
        return 4 * (other_count - count_lost_servers(len(registry.acceptors), count)) < count

    def _check_sum(self, stored: Sum) -> bool:
        if (number := stored.round_number) not in self._checks:
            fetch = Fetch(
                self._detector,
                self._iterate_sources,
                lambda: BlobInventoryRequest(self._history.height, number),
            )
            self._checks[number] = (stored, check := _Check(fetch, [stored.manifest_hash]))
            check.add_inventory(self._build_inventory(number))
        _, check = self._checks[number]
        if not (check.missing_hashes or check.has_manifest):
            if (encoded := self._blobs.fetch_blob(number, stored.manifest_hash)) is None:
                self._clock.schedule_tick()
                return False
            check.missing_hashes = decode_value(encoded, Manifest).list_blob_hashes()
            check.has_manifest = True
            check.add_inventory({})
        if not check.missing_hashes:
            self._request_times.pop(number, None)
            return True
        self._clock.schedule_tick()
        self._request_times[number] = self._clock.now
        check.fetch.send_request()
        is_lost = check.fetch.get_outcome(self._history.epoch.registry.servers) is Outcome.ABSENT
        if is_lost and self._history.can_void_sum(number):
            self._reporter.send_report(stored, is_lost=True)
        return False

    def _build_inventory(self, round_number: int) -> dict[bytes, bytes]:
        blobs = self._blobs.store.list_indices(round_number).items()
        return {item[:HASH_PREFIX_BYTES]: bytes(sorted(indices)) for item, indices in sorted(blobs)}

    def _iterate_sources(self) -> Iterator[int]:
        keepers, servers = get_current_keepers(self._history), self._history.epoch.registry.servers
        return iter(dict.fromkeys(chain(keepers.shares, servers)))
