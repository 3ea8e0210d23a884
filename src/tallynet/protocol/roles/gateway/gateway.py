"""Connects the parts of a gateway. It lives as long as the process, across heights."""

import itertools
from collections.abc import Callable, Mapping
from functools import partial
from random import Random
from typing import Any

from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.clock import PeerClock
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.gateway import (
    ForwardedEvidence,
    PhoneAdmissions,
    PhoneUploadRequest,
    PhoneVectorReply,
    PhoneVectorRequest,
    RunningPhonesRequest,
    SignatureReply,
    SignatureRequest,
    SigningPhones,
    TunneledMessage,
)
from tallynet.protocol.replication.finality import Finality
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.gateway.activity import PhoneActivity
from tallynet.protocol.roles.gateway.answers import Answer, RefusalError
from tallynet.protocol.roles.gateway.chain_poll import ChainPolls
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.gateway.collector import CertificateCollector
from tallynet.protocol.roles.gateway.evidence import Evidence
from tallynet.protocol.roles.gateway.phone_votes import PhoneVotes
from tallynet.protocol.roles.gateway.presence import UPLOAD_NOTICE_ROUTE, PhonePresence
from tallynet.protocol.roles.gateway.read_access import ReadAccess
from tallynet.protocol.roles.gateway.results import Results
from tallynet.protocol.roles.gateway.routes import Routes
from tallynet.protocol.roles.gateway.signer import Signer
from tallynet.protocol.roles.gateway.tunnel import Content, Tunnel, forward_message
from tallynet.protocol.roles.gateway.vector_search import VectorSearches, answer_vector_request
from tallynet.protocol.services.membership.agent import MembershipAgent
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.protocol.services.task_files.service import TaskFiles
from tallynet.voter_protocol.bodies import MAX_ENVELOPE_BYTES
from tallynet.voter_protocol.codec import compute_max_payload_size
from tallynet.voter_protocol.keys import SigningKey


def build_plain_handlers(
    environment: Environment, history: History, states: HeightStates
) -> dict[type, Callable[[int, Any], None]]:
    """Return those of a peer that is no gateway. A server list can name it all the same."""
    ignored_types = (
        PhoneUploadRequest,
        PhoneAdmissions,
        SignatureRequest,
        SignatureReply,
        PhoneVectorReply,
        SigningPhones,
        ForwardedEvidence,
        RunningPhonesRequest,
    )
    return {
        **dict.fromkeys(ignored_types, lambda *_: None),
        PhoneVectorRequest: partial(
            answer_vector_request, environment, history, states, lambda *_: False
        ),
        TunneledMessage: partial(forward_message, environment, history),
    }


INDEX_INTERVAL_SECONDS = 0.01  # between two batches whose vote ids are loaded
STALL_REASON = "this server cannot write to its disk"


class Gateway:
    def __init__(
        self,
        environment: Environment,
        clock: PeerClock,
        detector: FailureDetector,
        disk: Disk,
        random: Random,
        history: History,
        freshness: Freshness,
        finality: Finality,
        labels: LabelStore,
        height_states: HeightStates,
        membership: MembershipAgent,
        task_files: TaskFiles,
        key: SigningKey,
        is_ready: Callable[[], bool],
        lacks_quorum: Callable[[], bool],
        is_write_stalled: Callable[[], bool],
        list_lost_rounds: Callable[[], list[int]],
    ) -> None:
        def explain_outage() -> str:
            if is_write_stalled():
                return STALL_REASON
            if not is_ready():
                return "this server is catching up"
            return "this server reaches no quorum" if lacks_quorum() else ""

        view = ChainView(environment.clock, disk, history, finality, height_states)
        self._evidence = evidence = Evidence(environment, disk, history, view)
        tunnel = Tunnel(environment, detector, random, history, key)
        self._collector = collector = CertificateCollector(
            environment, detector, history, view, tunnel
        )
        results = Results(environment, disk, labels, view, collector, list_lost_rounds)
        votes = PhoneVotes(
            environment,
            detector,
            history,
            labels,
            view,
            collector,
            task_files.readiness,
            height_states.denials,
        )
        self._presence = presence = PhonePresence(environment, detector, history, view, is_ready)
        self._activity = activity = PhoneActivity(environment, detector, disk, history, finality)
        self.polls = ChainPolls(environment, detector, random, history, finality)
        self._searches = VectorSearches(environment, detector, history, self.polls, view.vote_ids)
        self.access = ReadAccess(environment, history, view)
        self._history = history
        self._votes = votes
        self._vote_ids = view.vote_ids
        self.signer = Signer(
            environment,
            disk,
            history,
            freshness,
            finality,
            view,
            evidence,
            activity,
            tunnel,
            key,
            is_ready,
        )
        self._clock = clock
        self._is_write_stalled = is_write_stalled
        self._request_ids = itertools.count()
        self._unanswered: dict[int, Callable[[Answer], None]] = {}  # by request id
        self.routes = Routes(
            environment,
            disk,
            history,
            membership,
            task_files,
            view,
            evidence,
            collector,
            results,
            votes,
            presence,
            self.polls,
            self._searches,
            self.access,
            explain_outage,
        )
        self.handlers: dict[type, Callable[[int, Any], None]] = {
            PhoneUploadRequest: votes.handle_upload_request,
            PhoneAdmissions: self.signer.handle_admissions,
            SignatureRequest: self.signer.handle_request,
            SignatureReply: collector.handle_reply,
            PhoneVectorRequest: partial(
                answer_vector_request, environment, history, height_states, votes.is_pending
            ),
            PhoneVectorReply: self._handle_vector_reply,
            RunningPhonesRequest: presence.handle_request,
            SigningPhones: self.access.handle_report,
            ForwardedEvidence: evidence.handle_message,
            TunneledMessage: partial(tunnel.handle_message, self._dispatch_content),
        }

    def handle_request(
        self,
        route: str,
        query: Mapping[str, str],
        body: bytes,
        send_answer: Callable[[Answer], None],
        now: float,
    ) -> None:
        """See `Routes.handle_request`. The driver then collects the effects, as after any event."""
        self._clock.advance_time(now)
        self._unanswered[request_id := next(self._request_ids)] = send_answer
        if self._is_write_stalled():
            self.refuse_requests()
        elif route == UPLOAD_NOTICE_ROUTE:
            self._presence.handle_upload_notice(body)
            self._send_answer(request_id, Answer(202, b""))
        else:
            self.routes.handle_request(route, query, body, partial(self._send_answer, request_id))

    def refuse_requests(self) -> None:
        """While a write is stalled, the peer learns of no decision and no timeout fires."""
        for request_id in list(self._unanswered):
            self._send_answer(request_id, RefusalError("unavailable", STALL_REASON).answer)

    def _send_answer(self, request_id: int, answer: Answer) -> None:
        if (send_answer := self._unanswered.pop(request_id, None)) is not None:
            send_answer(answer)

    def _handle_vector_reply(self, sender: int, reply: PhoneVectorReply) -> None:
        self._searches.handle_reply(sender, reply)
        self._votes.handle_vector_reply(sender, reply)

    def _dispatch_content(self, source: int, content: Content) -> None:
        self.handlers[type(content)](source, content)

    @property
    def is_overloaded(self) -> bool:
        """Whether it refuses votes."""
        try:
            self._votes.check_capacity()
            self._collector.check_capacity()
        except RefusalError:
            return True
        return False

    def compute_max_body_size(self) -> int:
        """A vote of any past or announced task gets the answer of its round, and not 413."""
        history = self._history
        files = history.keyring.settings.list_task_files(includes_past=True)
        tasks = (history.get_settings(1).task, *(file.task for file in files))
        return max(map(compute_max_payload_size, tasks)) + MAX_ENVELOPE_BYTES

    def check_timeouts(self) -> None:
        self.signer.check_timeouts()
        self._collector.check_timeouts()
        self._presence.check_timeouts()
        self._searches.check_timeouts()
        self.access.check_timeouts()
        self._evidence.check_timeouts()
        if self._history.keyring.has_phones and not self.signer.explain_refusal():
            self._activity.check_timeouts()
            if self._vote_ids.index_next_batch():
                self._clock.schedule_check(self._clock.now + INDEX_INTERVAL_SECONDS)
