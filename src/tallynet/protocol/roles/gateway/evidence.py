"""The result certificates with which phones have shown that another chain exists, or may."""

import contextlib
import math

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.gateway import ForwardedEvidence
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.versions import VERSION_8
from tallynet.voter_protocol.certificates import Signed, VerificationError, verify_certificate
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import DecidedResult, FinalResult, Result, decode_statement


class Evidence:
    """A certificate of a round that is undecided here counts once that round is decided.

    It counts only while one of its signers is registered: anybody can have the key of a removed
    server. One suffices, since a certificate has no surplus signature and no server lies.
    """

    def __init__(
        self, environment: Environment, disk: Disk, history: History, view: ChainView
    ) -> None:
        self._environment = environment
        self._forward_time = -math.inf
        self._disk = disk
        self._history = history
        self._view = view
        rows = disk.read_rows(Table.EVIDENCE, 0)
        self._certificates = {name: Signed.decode_record(row) for name, row in rows.items()}
        self._verdict: tuple[int, int | None] = (0, None)  # a height, and the round at that height

    def add_certificate(self, certificate: Signed, is_list_verified: bool) -> None:
        """Raise `VerificationError`, `FormatError` or `RefusalError` unless it is valid.

        `is_list_verified`: the phone has named the issue time of a list of this chain.
        """
        result, lists = _decode_result(certificate), self._history.keyring.server_lists
        if result.list_sequence > len(lists):
            raise RefusalError("unavailable", f"this server lacks list {result.list_sequence}")
        verify_certificate(certificate, lists[result.list_sequence - 1].content, type(result))
        if not is_list_verified and self._may_be_of_lost_list(result):
            return
        name = result.list_sequence.to_bytes(4) + result.decision_hash
        is_undecided = result.round_number > self._history.last_final_round
        is_stored = name in self._certificates and self._is_trusted(self._certificates[name])
        is_relevant = is_undecided or self._is_contradiction(result)
        if is_relevant and not is_stored and self._is_trusted(certificate):
            self._certificates[name], self._verdict = certificate, (0, None)
            self._disk.write_row(Key(Table.EVIDENCE, 0, name), certificate.encode_record())
            self._disk.request_sync()
            self._forward_time = -math.inf
            self.check_timeouts()

    def handle_message(self, _: int, message: ForwardedEvidence) -> None:
        """A sequence can name two lists. The sender repeats the message once it has this one."""
        lists, position = self._history.keyring.server_lists, message.list_sequence
        if lists and (len(lists), lists[-1].content.issue_time) == (position, message.issue_time):
            with contextlib.suppress(FormatError, VerificationError, RefusalError):
                self.add_certificate(Signed.decode_record(message.certificate), True)
                self._environment.outbox.notify_progress()  # the driver logs a contradiction

    def check_timeouts(self) -> None:
        """Repeat the earliest certificate that can count: a phone may reach only one server."""
        history, clock = self._history, self._environment.clock
        if not (self._certificates and clock.check_deadline(self._forward_time)):
            return
        self._forward_time = (
            clock.now + self._environment.identity.timing.heartbeat_interval_seconds
        )
        clock.schedule_check(self._forward_time)
        certificates = {
            result.round_number: item
            for item in self._certificates.values()
            if self._may_contradict(result := _decode_result(item)) and self._is_trusted(item)
        }
        if certificates and history.epoch.settings.cluster_version >= VERSION_8:
            newest = history.keyring.server_lists[-1].content
            encoded = certificates[min(certificates)].encode_record()
            message = ForwardedEvidence(history.height, encoded, newest.sequence, newest.issue_time)
            for server in history.keyring.listed_servers & history.epoch.registry.acceptors:
                self._environment.outbox.send_message(server, message)

    def find_contradicted_round(self) -> int | None:
        if self._verdict[0] != self._history.height:
            round_numbers = (
                result.round_number
                for item in self._certificates.values()
                if self._is_contradiction(result := _decode_result(item)) and self._is_trusted(item)
            )
            self._verdict = (self._history.height, min(round_numbers, default=None))
        return self._verdict[1]

    def _is_trusted(self, certificate: Signed) -> bool:
        sequence = _decode_result(certificate).list_sequence
        return any(
            server.index not in self._history.epoch.registry.removed
            and certificate.is_signed_by(server.index, server.public_key)
            for item in self._history.keyring.server_lists[sequence - 1 : sequence]
            for server in item.content.servers
        )

    def _may_be_of_lost_list(self, result: Result) -> bool:
        """A recovery can use a lost list's sequence again, which a phone of 0.3.0 does not notice.

        A result that extends a round which the recovery has decided again is of the new lists.
        """
        lists = self._history.keyring.server_lists[: result.list_sequence]
        rounds = (item.content.first_replaced_round for item in lists if item.content.lineage)
        first_round = max((number for number in rounds if number <= result.round_number), default=0)
        previous_round = result.round_number - 1
        return first_round > 0 and not (
            first_round <= previous_round <= self._history.last_final_round
            and result.previous_decision_hash == self._view.get_decision_hash(previous_round)
        )

    def _is_contradiction(self, result: Result) -> bool:
        is_decided = result.round_number <= self._history.last_final_round
        return is_decided and self._may_contradict(result)

    def _may_contradict(self, result: Result) -> bool:
        later_lists = self._history.keyring.server_lists[result.list_sequence :]
        if any(
            0 < item.content.first_replaced_round <= result.round_number for item in later_lists
        ):
            return False
        is_undecided = result.round_number > self._history.last_final_round
        return is_undecided or result.decision_hash != self._view.get_decision_hash(
            result.round_number
        )


def _decode_result(certificate: Signed) -> Result:
    return decode_statement(certificate.statement, DecidedResult, FinalResult)
