"""Finds out from the holders of the aborted attempts which vector of a voter to carry over.

A voter that has lost its disk can leave fragments of several vectors, so the logs decide. The
newest log of a quorum contains every acknowledged vote. Without a quorum, the search needs an
answer from every holder that is available, and then uses what is left. If no log admits a vector,
it takes the one that over a third of the holders store alone: a voter refuses a vector only when
fewer can do so; see `count_exclusive_holders`.
"""

import functools
import operator
from collections import Counter
from collections.abc import Mapping

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import Responders
from tallynet.protocol.environment.absence import is_source_silent
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.tunnels import Tunnels
from tallynet.protocol.messages.dispersal import EvidenceReply, EvidenceRequest, VoteEvidence
from tallynet.protocol.placement.aborted_layout import AbortedCell
from tallynet.protocol.records.cell_log import VoteId, count_exclusive_holders


class VoteSearch:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        tunnels: Tunnels,
        request: EvidenceRequest,
        cells: Mapping[int, AbortedCell],
        registered: PeerSet,
    ) -> None:
        """`cells` has the voter's cell by aborted height, newest first."""
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._tunnels = tunnels
        self._request = request
        self._cells = cells
        self._registered = registered
        self._retries = detector.create_retries()
        self._start_time = self._clock.now
        self._answers: dict[int, dict[int, VoteEvidence]] = {height: {} for height in cells}

    def handle_reply(self, sender: int, reply: EvidenceReply) -> None:
        for height, evidence in reply.evidence.items():
            if height in self._cells and sender in self._cells[height].rule.members:
                self._answers[height][sender] = evidence

    def request_evidence(self) -> bool:
        """Ask the holders that have not answered. Return whether an answer is still awaited."""
        has_fragments = any(e.stored_ids for a in self._answers.values() for e in a.values())
        if not self.find_silent_sources() and (self._find_admitted_id() or not has_fragments):
            return False
        deadline = self._start_time + self._timing.demand_lease_seconds
        if self._clock.now >= deadline + self._tunnels.find_max_delay(self.find_silent_sources()):
            return False  # some holder answers pings, but no request
        is_waiting = bool(self._tunnels.probe_servers(self.find_silent_sources()))
        detector, timeout = self._detector, self._detector.hedge_timeout_seconds
        for peer in self._find_unanswered_holders(list(self._cells)):
            has_tunnel = self._tunnels.watch_tunnel(peer)
            is_silent = is_source_silent(
                self._environment, detector, peer, self._start_time, timeout
            )
            if is_silent and not has_tunnel:
                continue
            is_waiting = True
            if (has_tunnel or peer not in detector.suspected) and self._retries.should_transmit(
                peer, peer, self._timing.transfer_timeout_seconds
            ):
                self._outbox.send_message(peer, self._request)
        return is_waiting

    def find_silent_sources(self) -> PeerSet:
        """Return the holders whose answers could show another vector to be the acknowledged one."""
        heights = []
        for height in self._cells:
            if not self._has_quorum(height):
                heights.append(height)
            elif self._read_admission(height) is not None:
                break  # it supersedes the earlier attempts
        return self._find_unanswered_holders(heights)

    def select_vector(self) -> VoteId | None:
        return self._find_admitted_id() or next(
            filter(None, map(self._find_unadmitted_id, self._cells)), None
        )

    def list_heights(self, vote_id: VoteId) -> list[int]:
        """Return the heights at which holders can have fragments of that vector, newest first."""
        return [
            height
            for height, answers in self._answers.items()
            if not self._has_quorum(height)
            or any(vote_id in (item.admitted_id, *item.stored_ids) for item in answers.values())
        ]

    def _find_unanswered_holders(self, heights: list[int]) -> PeerSet:
        holders = (
            self._cells[height].rule.members - PeerSet.from_indices(self._answers[height])
            for height in heights
        )
        return functools.reduce(operator.or_, holders, NO_PEERS) & self._registered

    def _has_quorum(self, height: int) -> bool:
        """A commit is on a majority, so half of the holders have it if none of them restarted."""
        rule, responders = self._cells[height].rule, Responders()
        if 2 * len(self._answers[height]) < len(rule.members):
            return False
        for peer, evidence in self._answers[height].items():
            responders |= Responders.from_member(peer, evidence.status)
        fresh_count = len(responders.members - responders.restarted - responders.wiped)
        return 2 * fresh_count >= len(rule.members) or rule.is_quorum(responders, rule.members)

    def _find_admitted_id(self) -> VoteId | None:
        return next(filter(None, map(self._read_admission, self._cells)), None)

    def _read_admission(self, height: int) -> VoteId | None:
        answers = list(self._answers[height].values())
        if not self._has_quorum(height):
            answers = [item for item in answers if item.admitted_id is not None]
        return max(answers, key=lambda item: item.log_version).admitted_id if answers else None

    def _find_unadmitted_id(self, height: int) -> VoteId | None:
        holders, answers = self._cells[height].rule.members, self._answers[height].values()
        counts = Counter(item.stored_ids[0] for item in answers if len(item.stored_ids) == 1)
        limit = len(holders) - count_exclusive_holders(len(holders))
        return next((vote_id for vote_id, count in counts.most_common(1) if count > limit), None)
