"""The result certificates with which phones have shown that another chain exists, or may."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.voter_protocol.certificates import Signed, verify_certificate
from tallynet.voter_protocol.statements import DecidedResult, FinalResult, Result, decode_statement


class Evidence:
    """A certificate of a round that is undecided here counts once that round is decided."""

    def __init__(self, disk: Disk, history: History, view: ChainView) -> None:
        self._disk = disk
        self._history = history
        self._view = view
        rows = disk.read_rows(Table.EVIDENCE, 0)
        self._results = {
            name: _decode_result(Signed.decode_record(row)) for name, row in rows.items()
        }
        self._verdict: tuple[int, int | None] = (0, None)  # a height, and the round at that height

    def add_certificate(self, certificate: Signed) -> None:
        """Raise `VerificationError`, `FormatError` or `RefusalError` unless it is valid."""
        result, lists = _decode_result(certificate), self._history.keyring.server_lists
        if result.list_sequence > len(lists):
            raise RefusalError("unavailable", f"this server lacks list {result.list_sequence}")
        verify_certificate(certificate, lists[result.list_sequence - 1].content, type(result))
        name = result.list_sequence.to_bytes(4) + result.decision_hash
        is_undecided = result.round_number > self._history.last_final_round
        if name not in self._results and (is_undecided or self._is_contradiction(result)):
            self._results[name], self._verdict = result, (0, None)
            self._disk.write_row(Key(Table.EVIDENCE, 0, name), certificate.encode_record())
            self._disk.request_sync()

    def find_contradicted_round(self) -> int | None:
        if self._verdict[0] != self._history.height:
            results = filter(self._is_contradiction, self._results.values())
            first_round = min((result.round_number for result in results), default=None)
            self._verdict = (self._history.height, first_round)
        return self._verdict[1]

    def _is_contradiction(self, result: Result) -> bool:
        later_lists = self._history.keyring.server_lists[result.list_sequence :]
        if any(
            0 < item.content.first_replaced_round <= result.round_number for item in later_lists
        ):
            return False
        is_decided = result.round_number <= self._history.last_final_round
        return is_decided and result.decision_hash != self._view.get_decision_hash(
            result.round_number
        )


def _decode_result(certificate: Signed) -> Result:
    return decode_statement(certificate.statement, DecidedResult, FinalResult)
