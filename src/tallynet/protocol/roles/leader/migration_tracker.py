"""Carries the votes of absent voters from an aborted attempt into the next one.

A running voter submits its vote again by itself. For each other voter, the cell leader asks a
holder to rebuild the vote from the fragments of the aborted attempts and to disperse it anew.

A search that fails names the old holders that were silent. While one of them is available, the
search is inconclusive: the cell stays open, and the next holder searches. It is repeated for as
long as any is silent, at once when one returns. A holder that makes no progress is replaced too.
No old holder counts as unreachable while it may answer through a tunnel.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Container
from dataclasses import dataclass

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.absence import is_absence_proven, is_source_silent
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.tunnels import Tunnels
from tallynet.protocol.messages.dispersal import CarryReply, CarryRequest
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.roles.leader.dispersal_tracker import DispersalTracker

# Failed searches are repeated whenever the number of reachable peers has grown by this share.
RETURNED_PERCENT = 2
# An old holder that has failed since the abort counts as unreachable once the leader and this many
# holders of the cell, or all that it reaches, have missed it.
WITNESS_COUNT = 3
# Each open request costs its holder work on every check, and one cell can have all voters.
MAX_REQUESTS_PER_HOLDER = 64
# Without any progress, this many holders in turn get a vote within the carry timeout.
CARRIERS_PER_TIMEOUT = 3


@dataclass
class _Failure:
    """The last failed search for one voter."""

    silent_sources: PeerSet = NO_PEERS
    excused: PeerSet = NO_PEERS  # the sources that its request called unreachable
    repeat_time: float = -math.inf
    delay: float = 0.0


class MigrationTracker:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        tunnels: Tunnels,
        epoch: Epoch,
        cell: Cell,
        tracker: DispersalTracker,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._tunnels = tunnels
        self._epoch = epoch
        self._cell = cell
        self._tracker = tracker
        self._retries = detector.create_retries()
        self._start_time = math.inf  # of the searches, or their last result
        self._resubmission_deadline = self._clock.now + self._timing.resubmission_timeout_seconds
        self._failures: dict[int, _Failure] = {}  # by voter
        self._requests: dict[int, PeerSet] = {}  # by voter: `unreachable` of the open request
        self._carriers: dict[int, int] = {}  # by voter: the holder that searches or disperses
        self._failed_carriers: defaultdict[int, set[int]] = defaultdict(set)  # by voter
        self._replacement_time = -math.inf  # when stalled carriers were last replaced
        self._repetition_time = -math.inf  # when failed searches were last voided
        self._extension_deadline = -math.inf  # until which that restarts the timeout
        self._admitted: set[int] = set()
        self._concluded: set[int] = set()  # the voters whose search has had a result
        self._unproven: set[int] = set()  # those whose last search had silent sources
        # By old holder: the searchers that have missed it, and when the first one did.
        self._witnesses: defaultdict[int, set[int]] = defaultdict(set)
        self._silence_times: dict[int, float] = {}
        self._unreachable = epoch.layout.absent  # among the old holders
        self._tunnel_delay = 0.0  # of the silent sources
        self._reachable_count = 0  # of the fleet: the lowest since the searches were last repeated

    def is_pending(self, admitted: Container[int]) -> bool:
        """Return whether closing the cell now could drop a vote of an earlier attempt."""
        return self._epoch.attempt > 1 and any(
            voter not in admitted and not self.is_slot_free(voter) for voter in self._cell.voters
        )

    def is_transferring(self, admitted: Admissions) -> bool:
        """Like `is_pending`, but without the running voters that have announced no vote yet."""
        voters = itertools.chain(self._carriers, self._tracker.uncommitted)
        return any(voter not in admitted and not self.is_slot_free(voter) for voter in voters)

    def list_unsettled_voters(self, admitted: Admissions) -> list[int]:
        """Return those whose vote only an earlier attempt may have. No timeout settles one."""
        return [
            voter
            for voter in (self._cell.voters if self._epoch.attempt > 1 else ())
            if voter not in admitted
            and (voter not in self._failures or self._failures[voter].silent_sources)
        ]

    def is_slot_free(self, voter: int) -> bool:
        """Return whether no vector of `voter` is expected from an earlier attempt.

        The timeout ends only failed searches, and the wait for a running voter whose vote neither
        it nor a holder can disperse. A queued vote is awaited however slow the links are.
        """
        if self._epoch.attempt == 1 or self._is_vote_absent(voter):
            return True
        has_upload_failed = self._is_uploading(voter) and voter in self._concluded
        return not self._is_in_progress and (voter in self._failures or has_upload_failed)

    def may_hide_vote(self, voter: int) -> bool:
        """Return whether a silent holder can have a vector of `voter` that no search has found."""
        return voter in self._unproven

    def repeat_old_searches(self) -> None:
        """Call this before the cell closes: holders may have returned since a search failed."""
        self._repeat_searches(self._epoch.registry.indices)
        self._tunnels.discard_failed_probes()
        self._start_time = math.inf

    def handle_reachable_count(self, count: int) -> None:
        """Search again once peers have returned: the round may need those votes for its quorum."""
        if self._failures and 100 * count > (100 + RETURNED_PERCENT) * self._reachable_count:
            self._repeat_searches(self._epoch.registry.indices)
            self._reachable_count = count
        self._reachable_count = min(self._reachable_count or count, count)

    def request_votes(self, admitted: Admissions, claimants: Container[int]) -> None:
        """`claimants` are running, but wait for the search before they submit a vector."""
        if self._epoch.attempt == 1:
            return
        detector, now = self._detector, self._clock.now
        self._start_time = max(min(self._start_time, now), self._tunnels.transfer_time)
        self._record_admissions(admitted)
        self._watch_silent_sources()
        self._replace_stalled_carriers()
        request_limit = MAX_REQUESTS_PER_HOLDER * len(self._cell.holders)
        is_stalled = now >= self._find_stall_time()
        has_waited = now >= self._resubmission_deadline
        reachable = self._epoch.layout.reachable
        for voter in self._cell.voters:
            failure = self._failures.get(voter)
            if voter in admitted or (failure is not None and now < failure.repeat_time):
                continue
            is_queued = len(self._carriers) >= request_limit and voter not in self._carriers
            if is_queued and voter not in claimants:
                continue
            if (announcement := self._tracker.announced.get(voter)) is not None:
                # A running voter can have lost its links to the holders.
                needs_search = self._is_uploading(voter) and (
                    voter in self._requests or (is_stalled and voter not in self._carriers)
                )
                if detector.watch_peer(announcement[1]) and not needs_search:
                    continue
            elif voter not in claimants and (
                detector.watch_peer(voter) and voter in reachable and not has_waited
            ):
                continue
            self._request_vote(voter, self._failed_carriers.get(voter, set()))

    def handle_reply(self, sender: int, reply: CarryReply) -> None:
        if self._epoch.attempt == 1 or (voter := reply.voter) not in self._cell.voters:
            return
        excused = self._requests.pop(voter, None)
        if reply.vote_id is not None:
            self._failures.pop(voter, None)
            self._unproven.discard(voter)
            self._record_result(voter)
            announcement = self._tracker.announced.get(voter)
            if announcement is None or announcement[1] in self._detector.suspected:
                self._tracker.add_announcement(voter, reply.vote_id, announcer=sender)
        elif excused is not None or not reply.silent_sources:
            silent_sources = reply.silent_sources & self._epoch.registry.indices
            self._record_failure(sender, voter, silent_sources, excused or NO_PEERS)

    @property
    def _is_in_progress(self) -> bool:
        deadline = self._start_time + self._compute_timeout()
        return self._epoch.attempt > 1 and self._clock.now < deadline

    def _compute_timeout(self) -> float:
        delay = self._detector.delays.find_max_delay(self._cell.holders)
        delay = max(delay, self._tunnel_delay)
        return self._timing.carry_timeout_seconds + CARRIERS_PER_TIMEOUT * delay

    def _is_uploading(self, voter: int) -> bool:
        announcement = self._tracker.announced.get(voter)
        return announcement is not None and announcement[1] == voter

    def _is_vote_absent(self, voter: int) -> bool:
        if (failure := self._failures.get(voter)) is None:
            return False
        available = failure.silent_sources - (failure.excused & self._unreachable)
        is_void = failure.repeat_time == -math.inf
        return not is_void and is_absence_proven(failure.silent_sources, available)

    def _request_vote(self, voter: int, searchers: set[int]) -> None:
        # A voter comes last: it answers requests for its own vote only from its disk.
        others = (peer for peer in self._cell.iterate_holders(voter) if peer != voter)
        itself = [voter] if voter in self._cell.rule.members else []
        holders = (peer for peer in itertools.chain(others, itself) if peer not in searchers)
        if (holder := self._detector.select_peer(holders)) is None:
            searchers.clear()
            return
        failure_time = self._failures[voter].repeat_time if voter in self._failures else None
        if self._retries.should_transmit((voter, failure_time), holder):
            unreachable, self._carriers[voter] = self._unreachable, holder
            self._requests[voter] = self._requests.get(voter, unreachable) & unreachable
            self._outbox.send_message(holder, CarryRequest(self._epoch.height, voter, unreachable))

    def _record_failure(
        self, searcher: int, voter: int, silent_sources: PeerSet, excused: PeerSet
    ) -> None:
        now, failure = self._clock.now, self._failures.setdefault(voter, _Failure())
        failure.silent_sources, failure.excused = silent_sources, excused
        self._carriers.pop(voter, None)
        self._unproven.discard(voter)
        if silent_sources:
            self._unproven.add(voter)
            self._failed_carriers[voter].add(searcher)
        for peer in silent_sources:
            self._witnesses[peer].add(searcher)
            if peer not in self._silence_times:  # it may have returned since the abort
                self._silence_times[peer] = now
                self._unreachable -= PeerSet.from_indices([peer])
        failure.delay = max(2 * failure.delay, self._timing.tick_interval_seconds)
        failure.repeat_time = now + failure.delay if silent_sources else math.inf
        if self._is_vote_absent(voter):
            self._record_result(voter)
        else:
            self._outbox.count_mark(Mark.SEARCH_INCONCLUSIVE)
            # The links of a source can heal without any change in this peer's suspicions.
            timing = self._timing
            limit = (
                timing.retry_delay_seconds if self._is_in_progress else timing.carry_timeout_seconds
            )
            failure.delay = min(failure.delay, limit)
            failure.repeat_time = now + failure.delay
        self._clock.schedule_check(now)

    def _record_admissions(self, admitted: Admissions) -> None:
        for voter in admitted.keys() - self._admitted:
            self._carriers.pop(voter, None)
            if voter not in self._failures:  # otherwise its vote is new in this attempt
                self._record_progress()
        self._admitted = set(admitted)
        self._failures = {v: item for v, item in self._failures.items() if v not in admitted}

    def _record_result(self, voter: int) -> None:
        if voter not in self._concluded:
            self._concluded.add(voter)
            self._record_progress()

    def _record_progress(self) -> None:
        """A carry-over that advances does not time out, however many votes it has."""
        self._start_time = max(self._start_time, self._clock.now)

    def _find_stall_time(self, start_time: float = -math.inf) -> float:
        """Receipts postpone it only up to a limit, because they may be those of new votes."""
        start_time, timeout = max(start_time, self._start_time), self._compute_timeout()
        receipt_time = max(start_time, self._tracker.progress_time)
        return min(start_time + timeout, receipt_time + timeout / CARRIERS_PER_TIMEOUT)

    def _replace_stalled_carriers(self) -> None:
        """A holder can answer pings, and yet be unable to fetch or to send fragments."""
        deadline = self._find_stall_time(self._replacement_time)
        if not self._carriers:
            self._replacement_time = self._clock.now
        elif self._clock.now >= deadline:
            self._replacement_time = self._clock.now
            for voter, holder in self._carriers.items():
                self._failed_carriers[voter].add(holder)
            for holder in set(self._carriers.values()):
                self._outbox.count_mark(Mark.SEARCH_INCONCLUSIVE)
                self._tracker.withdraw_announcements(holder, is_own=False)
            self._carriers = {}

    def _watch_silent_sources(self) -> None:
        """Update `_unreachable`, and repeat the searches that a change concerns."""
        sources, detector, previous = NO_PEERS, self._detector, self._unreachable
        for silent_sources in {failure.silent_sources for failure in self._failures.values()}:
            sources |= silent_sources
        holder_count = len(self._cell.rule.members - detector.suspected)
        timeout = self._timing.predecessor_timeout_seconds
        unreachable = PeerSet.from_indices(
            peer
            for peer in sources
            if is_source_silent(
                self._environment, detector, peer, self._silence_times[peer], timeout
            )
            and (
                peer in self._epoch.layout.absent
                or len(self._witnesses[peer]) >= min(WITNESS_COUNT, holder_count)
            )
        )
        unreachable -= self._tunnels.probe_servers(sources)
        self._tunnels.discover_routes(sources)
        self._tunnel_delay = self._tunnels.find_max_delay(sources)
        self._unreachable = (previous - sources) | unreachable
        returned = (previous & sources) - detector.suspected
        returned |= PeerSet.from_indices(filter(self._tunnels.watch_tunnel, previous & sources))
        for peer in returned:
            self._witnesses[peer].clear()
        if changed := returned | (unreachable - previous - self._epoch.layout.absent):
            self._repeat_searches(changed)

    def _repeat_searches(self, sources: PeerSet) -> None:
        """Void the failed searches for which one of `sources` was silent."""
        for failure in self._failures.values():
            if failure.silent_sources & sources:
                failure.repeat_time, failure.delay = -math.inf, 0.0
                self._record_repetition()
        self._retries = self._detector.create_retries()

    def _record_repetition(self) -> None:
        """Restart the timeout. A series of repetitions can at most double the wait.

        A peer with partial links can leave and return for ever, and must not keep the cell open.
        """
        now, timeout = self._clock.now, self._compute_timeout()
        if now >= self._repetition_time + timeout:
            wait_start = min(now, self._start_time) if self._is_in_progress else now
            self._extension_deadline = wait_start + timeout
        self._repetition_time = now
        if now < self._extension_deadline:
            self._record_progress()
