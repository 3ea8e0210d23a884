"""Who may read results, labels and task files. See journal/decisions/signed-reads.md.

While a network still serves unsigned reads, its gateways tell each other which phones sign theirs.
The order that ends unsigned reads is checked against that set.
"""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.gateway import SigningPhones
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.versions import VERSION_8
from tallynet.voter_protocol.access import Access, decode_authorization
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import Ticket

MAX_UNMERGED_COUNT = 4_096


class ReadAccess:
    def __init__(self, environment: Environment, history: History, view: ChainView) -> None:
        self._outbox = environment.outbox
        self._history = history
        self._view = view
        self._own_phones = self._reported_phones = NO_PEERS
        self._unmerged: set[int] = set()  # not in `_own_phones`, whose size grows with the fleet
        self._reported_round = 0

    @property
    def is_required(self) -> bool:
        """The round that applies the order is still confirmed by all phones."""
        current = self._history.get_settings(self._view.get_status().last_final_round + 1)
        newest = self._history.epoch.settings
        return bool(current.requires_signed_reads and newest.requires_signed_reads)

    def explain_order_refusal(self) -> str:
        """Return why an order must not require signed reads yet, or "".

        A phone that cannot read cannot vote, and only another `Final` could undo the order.
        """
        history = self._history
        if not history.last_final_round:
            return "no round is final, so it is unknown which phones sign their reads"
        decision, final = history.get_final(history.last_final_round)
        registry = history.build_registry(decision.height)
        signers = self._merge_phones() | self._reported_phones | registry.acceptors
        if shortfall := registry.find_shortfall(
            final.participants & signers, history.epoch.settings
        ):
            return (
                f"round {decision.round_number} would not be final without the phones that do not "
                f"sign their reads: {shortfall}. Submit the order through a listed gateway, once "
                "enough updated phones have voted in a round since its start"
            )
        return ""

    def identify_reader(self, authorization: str) -> int | None:
        """Return the phone that has signed. If the network needs none, any failure gives None."""
        try:
            voter = self._verify_authorization(authorization)
        except (RefusalError, FormatError):
            if self.is_required:
                raise
            return None
        if not self.is_required:
            self._unmerged.add(voter)
            if len(self._unmerged) > MAX_UNMERGED_COUNT:
                self._merge_phones()
        return voter

    def handle_report(self, _: int, report: SigningPhones) -> None:
        self._reported_phones |= report.phones

    def check_timeouts(self) -> None:
        """Each report has the whole set, so the next round makes up for a lost one."""
        history = self._history
        if self._reported_round == history.last_final_round:
            return
        self._reported_round = history.last_final_round
        is_needed = history.epoch.settings.cluster_version >= VERSION_8 and not self.is_required
        if is_needed and (phones := self._merge_phones()):
            for server in history.keyring.listed_servers & history.epoch.registry.acceptors:
                self._outbox.send_message(server, SigningPhones(history.height, phones))

    def _merge_phones(self) -> PeerSet:
        self._own_phones |= PeerSet.from_indices(self._unmerged)
        self._unmerged.clear()
        return self._own_phones

    def _verify_authorization(self, authorization: str) -> int:
        if not authorization:
            message = "this network needs an Authorization header, which phones of 0.3.0 lack"
            raise RefusalError("signature_required", message)
        signed, view = decode_authorization(authorization), self._view
        access = Access.decode_record(signed.statement)
        view.check_network(access)
        if access.list_sequence != (sequence := view.server_list.sequence):
            raise FormatError(f"list_sequence is {access.list_sequence}; expected {sequence}")
        view.check_not_revoked(voter := access.voter)
        member = self._history.epoch.registry.find_member(voter)
        signing_key = self._find_ticket_key(access) if member is None else member.signing_key
        if not signing_key:  # the phone then sends its enrollment
            message = f"voter {voter} is no registered phone, and has no valid ticket"
            raise RefusalError("not_registered", message)
        if signed.is_signed_by(voter, signing_key):
            return voter
        ticket_key = b"" if member is None else self._find_ticket_key(access)
        if ticket_key and signed.is_signed_by(voter, ticket_key):
            raise view.refuse_other_key(Ticket.decode_record(access.ticket))
        raise RefusalError("invalid_signature", f"the key of voter {voter} has not signed")

    def _find_ticket_key(self, access: Access) -> bytes:
        """Return b"" for an invalid ticket: a server that is behind may lack its enrollment key."""
        try:
            member = self._view.verify_ticket(Ticket.decode_record(access.ticket))
        except (RefusalError, FormatError):
            return b""
        return member.signing_key if member.index == access.voter else b""
