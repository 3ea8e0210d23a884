"""Notices that other peers have decided more than this one, and fetches their decisions."""

import math
from collections.abc import Callable
from random import Random

from tallynet.protocol.chain.fetched_decisions import FetchedDecisions
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import MAX_PAGE_BYTES, LabelStore
from tallynet.protocol.environment.change_verifier import Claim, list_claims
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.history import (
    DECISIONS_PER_PAGE,
    Decided,
    EncodedLabels,
    HistoryPage,
    HistoryRequest,
)
from tallynet.protocol.placement.placement import estimate_upload_seconds
from tallynet.protocol.records.decision import Decision, Final

CHANGES_PER_PAGE = 1_000  # joins and removals; a page ends with the decision that reaches it
SECONDS_PER_CHANGE = 0.001  # to send a certificate at 1 Mbit/s
# A heal makes many peers ask the first one that they hear, which is their cell's leader. With this
# many seconds of labels on its uplink, a source defers a request, and the requester pings others.
MAX_QUEUED_LABEL_SECONDS = 0.5
ALTERNATIVE_SOURCE_COUNT = 2
# Among many servers, a fast one also defers once it has sent the labels this often for each
# acceptor that falls to it, within `Timing.max_retry_delay_seconds`.
EXPORT_QUOTA = 3
MIN_QUOTA_SERVER_COUNT = 64


class CatchUp:
    """Pages are stored aside until the last one brings the last labels, if its sender has them.

    Votes are coded against those. Older labels are not needed.
    The last page ends with its sender's last decision, whose hash covers all earlier pages.
    """

    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        random: Random,
        history: History,
        labels: LabelStore,
        apply_decisions: Callable[[list[Decision]], None],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._random = random
        self._history = history
        self._labels = labels
        self._apply_decisions = apply_decisions
        self._gossip_time = math.inf  # finite while this peer is waiting
        self._source: int | None = None
        self._source_height = 0
        self._requested_sources: set[int] = set()  # only their pages are taken
        self._busy_source: int | None = None  # it has deferred the last request
        self._idle_time = -math.inf  # when this peer's uplink has sent the labels of its pages
        self._export_times: list[float] = []  # of the recent pages with labels
        self._request_time = math.inf
        self._fetched = FetchedDecisions(disk, history)
        self._pending_request = PendingRequest(detector)
        # Until when a page may be in transit, by (requester, both sessions, start height). The
        # transport drops only equal copies, and a page changes with each decision of its sender.
        self._page_times: dict[tuple[int, int, int, int], float] = {}

    @property
    def source(self) -> int | None:
        """The peer from which later decisions are being fetched."""
        return self._source

    def reset_progress(self) -> None:
        """Forget what referred to the height that the peer has just left."""
        self._fetched.handle_new_height()
        self._pending_request = PendingRequest(self._detector)
        self._busy_source = None
        if self._source_height <= self._history.height:
            self._source, self._request_time = None, math.inf
            self._requested_sources.clear()

    def handle_higher_height(self, sender: int, height: int, delay: float) -> None:
        """Fetch after `delay` seconds, unless the relay tree delivers the decision first."""
        if self._source in (None, self._busy_source) or self._source in self._detector.suspected:
            self._source, self._source_height = sender, height
        self._request_time = min(self._request_time, self._clock.now + delay)
        self._clock.schedule_check(self._request_time)

    def handle_request(self, sender: int, request: HistoryRequest) -> None:
        history = self._history
        if request.proposal_hash == history.epoch.previous_hash:
            self._outbox.send_message(sender, Decided(history.height, request.proposal_hash))
            return
        self._page_times = {key: t for key, t in self._page_times.items() if self._clock.now < t}
        key = (sender, self._detector.get_session(sender), request.session, request.start_height)
        if key in self._page_times:
            return
        # The requester may have fetched as much from another source, or in an earlier process.
        start = max(1, min(request.start_height, max(request.height, history.height - 1)))
        decisions, change_count = self._read_page(start)
        labels, is_last = None, start + len(decisions) == history.height
        if is_last and request.last_final_round < history.last_final_round:
            if self._is_busy():
                decisions = []
            else:
                labels = self._export_labels(request.last_final_round)
        if decisions:
            delay = self._timing.max_retry_delay_seconds + change_count * SECONDS_PER_CHANGE
            self._page_times[key] = self._clock.now + delay
        self._outbox.send_message(sender, HistoryPage(self._history.height, decisions, labels))

    def list_claims(self, page: HistoryPage) -> list[Claim]:
        """Return the changes of the decisions that `handle_page` would buffer."""
        fetched, decisions = self._fetched, list[Decision]()
        if any(map(fetched.conflicts_with, received := page.decode_decisions())):
            return []
        for decision in received:
            if decision.height == fetched.next_height + len(decisions):
                decisions.append(decision)
        return list_claims(fetched.keyring, decisions)

    def handle_page(self, sender: int, page: HistoryPage) -> None:
        if sender not in self._requested_sources:
            return
        fetched, received, height = self._fetched, page.decode_decisions(), self._history.height
        self._clock.schedule_check(self._clock.now)
        if not received and sender == self._source and page.height > height:
            self._search_other_source()
        elif not received and sender == self._source:  # it has lost its disk since
            self._source, self._request_time = None, math.inf
        if any(map(fetched.conflicts_with, received)):
            if sender == self._source:  # the earlier source had another chain
                fetched.discard_decisions()
            return
        for decision in received:
            if decision.height == fetched.next_height:
                fetched.append_decision(decision)
        is_last = bool(received) and received[-1].height == page.height - 1
        if is_last and height < page.height <= fetched.next_height:
            decisions = fetched.decisions[: page.height - height]
            self._store_last_labels(decisions, page)
            self._outbox.count_mark(Mark.HISTORY_FETCHED)
            self._apply_decisions(decisions)
        fetched.save_decisions()

    def postpone_request(self, time: float) -> None:
        self._request_time = max(self._request_time, time)

    def handle_chunk(self) -> None:
        self.postpone_request(self._clock.now + self._detector.delays.proposal_delay_seconds)

    def handle_activity(self, peer: int) -> None:
        """A long frame from `peer` is arriving, which is the page or delays it."""
        if peer == self._source:
            self._pending_request.postpone_send(self._fetched.next_height)

    def check_timeouts(self, is_waiting: bool, get_proposal_hash: Callable[[], bytes]) -> None:
        """`is_waiting`: this peer is not ready, its vote is not admitted, or its tree is broken."""
        next_time = self._clock.now + self._timing.heartbeat_interval_seconds
        self._gossip_time = min(self._gossip_time, next_time) if is_waiting else math.inf
        if self._clock.check_deadline(self._gossip_time):
            self._gossip_time = next_time
            self._clock.schedule_check(next_time)
            self._send_gossip()
        source = self._source
        if source is None or not self._clock.check_deadline(self._request_time):
            return
        if not self._detector.watch_peer(source):
            self._source, self._request_time = None, math.inf
        elif self._pending_request.is_due(source, next_height := self._fetched.next_height):
            last_final_round = self._history.last_final_round
            request = HistoryRequest(
                self._history.height,
                next_height,
                last_final_round,
                get_proposal_hash(),
                self._detector.get_session(source),
            )
            self._requested_sources.add(source)
            self._outbox.send_message(source, request)

    def _read_page(self, start_height: int) -> tuple[list[bytes], int]:
        """Return the encoded decisions, and the number of their joins and removals."""
        decisions, change_count = list[bytes](), 0
        for height in range(start_height, self._history.height)[:DECISIONS_PER_PAGE]:
            decision = self._history.get_decision(height)
            decisions.append(decision.encoded)
            change_count += len((*decision.joins, *decision.removals, *decision.accepted_removals))
            if change_count >= CHANGES_PER_PAGE or sum(map(len, decisions)) >= MAX_PAGE_BYTES:
                break
        return decisions, change_count

    def _is_busy(self) -> bool:
        now, registry = self._clock.now, self._history.epoch.registry
        start_time = now - self._timing.max_retry_delay_seconds
        self._export_times = [time for time in self._export_times if time > start_time]
        quota = EXPORT_QUOTA * len(registry.acceptors) / max(1, len(registry.servers))
        has_alternatives = len(registry.servers) >= MIN_QUOTA_SERVER_COUNT
        return self._idle_time > now + MAX_QUEUED_LABEL_SECONDS or (
            has_alternatives and len(self._export_times) >= quota
        )

    def _export_labels(self, known_round: int) -> EncodedLabels | None:
        last_round = self._history.last_final_round
        labels = self._labels.export_labels(last_round, known_round == last_round - 1)
        member = self._history.epoch.registry.members.get(self._index)
        if labels is not None and member is not None:
            seconds = estimate_upload_seconds(member, len(labels.payload))
            self._idle_time = max(self._idle_time, self._clock.now) + seconds
            self._export_times.append(self._clock.now)
        return labels

    def _search_other_source(self) -> None:
        """The busy source is asked again later, unless another peer shows a higher height."""
        self._busy_source, layout = self._source, self._history.epoch.layout
        self._send_gossip()
        for _ in range(ALTERNATIVE_SOURCE_COUNT):
            worker = next(layout.iterate_workers(self._random.getrandbits(32)))
            if worker != self._index:
                self._detector.send_ping(worker)

    def _store_last_labels(self, decisions: list[Decision], page: HistoryPage) -> None:
        """If this peer has yet to apply the settings of their round, they are searched later."""
        finals = [(item, item.outcome) for item in decisions if isinstance(item.outcome, Final)]
        has_recovery = any(decision.is_recovery for decision in decisions)
        if finals and not (has_recovery or any(item.order_verdicts for item, _ in finals[:-1])):
            decision, final = finals[-1]
            self._store_labels(decision.round_number, final, page.labels)

    def _store_labels(self, round_number: int, final: Final, encoded: EncodedLabels | None) -> None:
        """If the sender lacks them, or answers an earlier process, they are searched later."""
        if encoded is not None and not self._labels.lacks_base(round_number, encoded):
            labels = self._labels.verify_labels(round_number, encoded, final)
            self._labels.store_labels(round_number, encoded, labels)

    def _send_gossip(self) -> None:
        """Ping any peer that can be dialled: the parent may be removed, and so never catch up.

        The ping and its answer carry heights, so whichever side is behind finds out.
        """
        members = self._history.epoch.layout.placement.members
        peers = members.peers[members.dialable_mask]
        if (peer := peers.item(self._random.randrange(len(peers)))) != self._index:
            self._detector.send_ping(peer)
