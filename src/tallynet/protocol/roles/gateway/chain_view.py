"""What this peer's chain implies for phones: its statements, and which requests are authentic."""

import contextlib
from functools import lru_cache
from typing import TypeVar

import msgspec

from tallynet.protocol.chain.duplicate_indices import record_duplicate_index
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.genesis import Member
from tallynet.protocol.replication.finality import Finality
from tallynet.protocol.roles.gateway.admitted_phones import AdmittedPhones
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.vote_id_index import VoteIdIndex
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.voter_protocol.bodies import Status
from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.statements import (
    NO_DIGEST,
    NO_VOTE_ID,
    Confirmation,
    DecidedResult,
    FinalResult,
    Freshness,
    Inquiry,
    Participation,
    Presence,
    Read,
    Receipt,
    Result,
    ServerList,
    Statement,
    Task,
    Ticket,
    Vote,
    pad_vote_id,
)

CACHED_ROUND_COUNT = 16
MAX_STATEMENT_BYTES = 4_096  # unknown fields included

_Request = TypeVar("_Request", Vote, Confirmation, Presence, Read, Inquiry)


class ChainView:
    """Its methods need a server list. A `round_number` must be decided, unless noted."""

    def __init__(
        self, clock: Clock, disk: Disk, history: History, finality: Finality, states: HeightStates
    ) -> None:
        self._disk = disk
        self._history = history
        self._finality = finality
        self.vote_ids = VoteIdIndex(clock, history, states)
        self.admitted_phones = AdmittedPhones(disk, history)
        # A decision grows with the fleet, so no request may decode or hash one.
        self._decision_hashes = {0: NO_DIGEST}  # by round
        self._get_result = lru_cache(CACHED_ROUND_COUNT)(self._build_result)

    @property
    def server_list(self) -> ServerList:
        return self._history.keyring.server_lists[-1].content

    def get_status(self) -> Status:
        history, decision = self._history, self._finality.unconfirmed_decision
        is_renewed = decision is not None and decision.height < history.renewal_height
        return Status(
            self._finality.last_final_round,
            history.last_final_round,
            history.epoch.attempt,
            history.epoch.settings.task,
            history.renewal_height if is_renewed else None,
        )

    def get_task(self, round_number: int) -> Task:
        """The round may be the open one."""
        return self._history.get_settings(round_number).task

    def check_network(self, statement: Statement) -> None:
        if statement.network_id != (expected := self.server_list.network_id):
            message = f"network_id is {statement.network_id.hex()}; expected {expected.hex()}"
            raise RefusalError("wrong_network", message)

    def check_not_revoked(self, voter: int) -> None:
        if voter in self._history.epoch.registry.removed:
            raise RefusalError("revoked", f"the operator has removed voter {voter}")

    def verify_request(self, signed: Signed, statement_type: type[_Request]) -> _Request:
        """Raise `RefusalError` or `FormatError` unless a phone, even an expired one, has signed."""
        if len(signed.statement) > MAX_STATEMENT_BYTES:
            raise RefusalError("too_large", f"the statement exceeds {MAX_STATEMENT_BYTES} bytes")
        statement = statement_type.decode_record(signed.statement)
        self.check_network(statement)
        self.check_not_revoked(voter := statement.voter)
        member = self._history.epoch.registry.find_member(voter)
        if member is None or not (member.signing_key and member.is_intermittent):
            raise RefusalError("not_registered", f"voter {voter} is no registered phone")
        if not signed.is_signed_by(voter, member.signing_key):
            raise RefusalError("invalid_signature", f"the key of voter {voter} has not signed")
        return statement

    def verify_ticket(self, ticket: Ticket) -> Member:
        self.check_network(ticket)
        try:
            member = msgspec.msgpack.decode(ticket.authorization, type=Member)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise RefusalError(
                "invalid_ticket", f"its authorization is invalid: {error}"
            ) from error
        actual = (member.index, member.signing_key or ticket.public_key, member.is_intermittent)
        if actual != (ticket.voter, ticket.public_key, True):
            raise RefusalError("invalid_ticket", "its authorization is for another phone")
        if not self._history.keyring.is_authorized(member):
            raise RefusalError("invalid_ticket", "no current enrollment key has signed it")
        return member

    def refuse_other_key(self, ticket: Ticket) -> RefusalError:
        """Return the refusal of a request that the key of `ticket` has signed for a taken index.

        A valid ticket makes the removal of that index need `--force`: it hits the other device.
        """
        with contextlib.suppress(RefusalError):
            member = self.verify_ticket(ticket)
            registered = self._history.epoch.registry.find_member(ticket.voter)
            if registered is not None and member.public_key != registered.public_key:
                record_duplicate_index(self._disk, ticket.voter)
        return RefusalError("other_key", f"voter {ticket.voter} has another key")

    def is_listed(self, round_number: int, voter: int) -> bool:
        """Return whether a decision lists a vote of `voter`. The round may be the open one."""
        is_cached = self.vote_ids.old_ids.find_vote_id(round_number, voter) is not None
        return is_cached or voter in self._history.get_ledger(round_number).voters

    def find_result(self, round_number: int, is_final: bool) -> Result | None:
        """Return None if the round, which may be any, is not decided or not final here."""
        source = self._finality if is_final else self._history
        if round_number > source.last_final_round:
            return None
        return self._get_result(round_number, is_final, self.server_list.sequence)

    def find_freshness(self, round_number: int, voter: int, nonce: bytes) -> Freshness | None:
        """Return None if the round, which may be any, can be final on some server."""
        if round_number <= self._history.last_final_round - (not self._finality.may_be_final):
            return None
        network_id, sequence = self.server_list.network_id, self.server_list.sequence
        is_decided = round_number <= self._history.last_final_round
        return Freshness(network_id, sequence, round_number, voter, nonce, is_decided)

    def build_receipt(self, round_number: int, attempt: int, voter: int, vote_id: bytes) -> Receipt:
        network_id, sequence = self.server_list.network_id, self.server_list.sequence
        return Receipt(network_id, sequence, round_number, attempt, voter, pad_vote_id(vote_id))

    def fetch_receipt(self, round_number: int, voter: int) -> Receipt | None:
        """Return that of a listed voter, once its vote id is here. The round may be any."""
        if round_number > self._history.epoch.round_number:
            return None
        if (vote_id := self.vote_ids.fetch_vote_id(round_number, voter)) in (None, NO_VOTE_ID):
            return None
        assert vote_id is not None
        attempt = self._history.get_attempt(round_number)
        return self.build_receipt(round_number, attempt, voter, vote_id)

    def fetch_participation(self, round_number: int, voter: int) -> Participation | None:
        """Return None while the vote id is being fetched."""
        if (vote_id := self.vote_ids.fetch_vote_id(round_number, voter)) is None:
            return None
        return Participation(
            self.server_list.network_id,
            self.server_list.sequence,
            round_number,
            voter,
            self.get_decision_hash(round_number),
            self.is_listed(round_number, voter),
            vote_id,
        )

    def is_hash_cached(self, round_number: int) -> bool:
        return round_number in self._decision_hashes

    def get_decision_hash(self, round_number: int) -> bytes:
        if round_number not in self._decision_hashes:
            decision, _ = self._history.get_final(round_number)
            self._decision_hashes[round_number] = decision.compute_hash()
        return self._decision_hashes[round_number]

    def _build_result(self, round_number: int, is_final: bool, list_sequence: int) -> Result:
        decision, final = self._history.get_final(round_number)
        return (FinalResult if is_final else DecidedResult)(
            self.server_list.network_id,
            list_sequence,
            round_number,
            decision.attempt,
            self.get_decision_hash(round_number),
            self.get_decision_hash(round_number - 1),
            final.labels_digest,
            final.count_exponents_digest or NO_DIGEST,
            len(final.participants),
            self._history.get_member_count(decision.height),
            self.get_task(round_number),
            *self._history.keyring.settings.find_task_files(round_number),
        )
