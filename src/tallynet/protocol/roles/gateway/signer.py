"""A listed server signs, for any gateway, the statements that its own fsynced state implies."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import AcceptorStatus
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Job
from tallynet.protocol.messages.gateway import PhoneAdmissions, SignatureReply, SignatureRequest
from tallynet.protocol.records.confirmations import ConfirmationState
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.replication.finality import Finality
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.gateway.activity import PhoneActivity
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.gateway.evidence import Evidence
from tallynet.protocol.roles.gateway.tunnel import Tunnel
from tallynet.voter_protocol.keys import SigningKey
from tallynet.voter_protocol.statements import NO_VOTE_ID, ServerStatement

# A merge of confirmations costs a commit, a check of the peer and a reply to each gateway. At this
# interval, a confirmation is still faster than a vote, and is answered before it is repeated.
MERGE_INTERVAL_SECONDS = 1 / 3
MIN_JOB_STATEMENT_COUNT = 16  # fewer take less time here than a job's round trip

_Signatures = list[tuple[bytes, bytes]]  # each statement, with its signature


def sign_statements(key: SigningKey, statements: list[bytes]) -> _Signatures:
    return [(item, key.create_signature(item)) for item in statements]


class Signer:
    def __init__(
        self,
        environment: Environment,
        disk: Disk,
        history: History,
        freshness: Freshness,
        finality: Finality,
        view: ChainView,
        evidence: Evidence,
        activity: PhoneActivity,
        tunnel: Tunnel,
        key: SigningKey,
        is_ready: Callable[[], bool],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._disk = disk
        self._history = history
        self._freshness = freshness
        self._finality = finality
        self._view = view
        self._evidence = evidence
        self._activity = activity
        self._tunnel = tunnel
        self._key = key
        self._is_ready = is_ready
        self._confirmations: list[tuple[int, int, int]] = []  # unmerged: gateway, round, voter
        self._merge_time = -math.inf  # the earliest for the next merge

    def explain_refusal(self) -> str:
        """Return why this server signs nothing, or "" if it signs."""
        keyring = self._history.keyring
        if not self._is_ready():
            return "this server is catching up"
        if self._freshness.get_acceptor_status(self._history.height) is AcceptorStatus.WIPED:
            return "this server has lost its disk, and no decision has renewed it yet"
        server = self._view.server_list.find_server(self._index) if keyring.server_lists else None
        if server is None or server.public_key != self._key.public_key:
            return "the newest server list does not have this server's key"
        if keyring.first_replaced_round:
            return "the network was recovered, and needs `tallynet gateway publish`"
        if (round_number := self._evidence.find_contradicted_round()) is not None:
            return f"a phone has shown a certificate of another result of round {round_number}"
        return ""

    def handle_admissions(self, sender: int, message: PhoneAdmissions) -> None:
        history, height = self._history, message.height
        if self.explain_refusal() or not BOOTSTRAP_HEIGHT < height <= history.height:
            return
        position = history.epoch if height == history.height else history.get_decision(height)
        if height == history.height:
            self._view.admitted_phones.store_voters(message.admissions)
        if message.gateway == self._index:  # the leader may lack the same links
            for signer in self._tunnel.find_destinations():
                self._tunnel.send_message(signer, message)
        receipts = (
            self._view.build_receipt(position.round_number, position.attempt, voter, vote_id)
            for voter, vote_id in message.admissions.items()
            if len(vote_id) <= len(NO_VOTE_ID)
        )
        self._sign_after_sync(message.gateway, receipts)

    def handle_request(self, sender: int, request: SignatureRequest) -> None:
        if self.explain_refusal():
            return
        view = self._view
        for item in request.vote_ids:
            view.vote_ids.add_reported_id(*item)
        statements: list[ServerStatement | None] = [view.find_result(*r) for r in request.results]
        statements += (view.fetch_receipt(*item) for item in request.receipts)
        statements += (view.find_freshness(*item) for item in request.freshness)
        self._sign_after_sync(sender, statements, [voter for _, voter, _ in request.freshness])
        if request.late_voters:
            self._activity.record_phones(self._history.last_final_round, request.late_voters)
        for confirmation in request.confirmations:
            self._add_confirmation(sender, *confirmation)
        self.check_timeouts()

    def check_timeouts(self) -> None:
        if self._confirmations and self._clock.check_deadline(self._merge_time):
            self._merge_time = self._clock.now + MERGE_INTERVAL_SECONDS
            self._merge_confirmations()

    def _add_confirmation(
        self, gateway: int, round_number: int, voter: int, decision_hash: bytes
    ) -> None:
        """Any server can report confirmations without their signatures, so none is verified."""
        registry = self._history.epoch.registry
        if (
            round_number <= self._history.last_final_round
            and decision_hash == self._view.get_decision_hash(round_number)
            and voter not in registry.acceptors
            and voter not in registry.removed
        ):
            self._confirmations.append((gateway, round_number, voter))

    def _merge_confirmations(self) -> None:
        batch, self._confirmations = self._confirmations, []
        last_final_round = self._finality.last_final_round
        if voters := [voter for _, number, voter in batch if number > last_final_round]:
            self._finality.merge_state(ConfirmationState(PeerSet.from_indices(voters)))
        self._activity.record_phones(last_final_round + 1, voters)
        late_voters = [voter for _, number, voter in batch if number <= last_final_round]
        self._activity.record_phones(last_final_round, late_voters)
        answers: defaultdict[int, list[ServerStatement | None]] = defaultdict(list)  # by gateway
        for gateway, number, voter in batch:
            answers[gateway].append(self._view.fetch_participation(number, voter))
        for gateway, statements in answers.items():
            self._sign_after_sync(gateway, statements)

    def _sign_after_sync(
        self, gateway: int, statements: Iterable[ServerStatement | None], phones: Sequence[int] = ()
    ) -> None:
        """The reply also tells which of `phones` have a vote in the open attempt."""
        if encoded := [item.encode_record() for item in statements if item is not None]:
            self._disk.call_after_sync(partial(self._start_signing, gateway, encoded, phones))

    def _start_signing(self, gateway: int, statements: list[bytes], phones: Sequence[int]) -> None:
        def send_signatures(signatures: _Signatures | None) -> None:
            self._send_signatures(
                gateway, signatures or sign_statements(self._key, statements), phones
            )

        if len(statements) < MIN_JOB_STATEMENT_COUNT:
            send_signatures(None)
        else:
            self._outbox.submit_job(
                Job(sign_statements, (self._key,), (statements,)), send_signatures
            )

    def _send_signatures(
        self, gateway: int, signatures: _Signatures, phones: Sequence[int]
    ) -> None:
        if not self.explain_refusal():
            admissions = tuple(
                (admission.round_number, admission.attempt, voter)
                for voter in phones
                if (admission := self._view.admitted_phones.find_admission(voter))
            )
            reply = SignatureReply(self._history.height, signatures, admissions)
            self._tunnel.send_reply(gateway, reply)
