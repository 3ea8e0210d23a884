"""Reports the committed votes of phones to the listed servers, which sign their receipts."""

from collections import defaultdict

from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.gateway import PhoneAdmissions, PhoneUploadRequest
from tallynet.protocol.records.cell_log import Admissions, CellState
from tallynet.protocol.records.keyring import Keyring


class PhoneAdmissionReporter:
    def __init__(
        self, environment: Environment, detector: FailureDetector, height: int, keyring: Keyring
    ) -> None:
        self._outbox = environment.outbox
        self._detector = detector
        self._height = height
        self._signers = keyring.listed_servers
        self._gateways: dict[int, int] = {}  # by voter: the last one that has asked
        self.claims: dict[int, tuple[int, int]] = {}  # by voter: its gateway and its delegate

    @property
    def has_requests(self) -> bool:
        return bool(self._gateways)

    def add_request(self, voter: int, gateway: int) -> None:
        self._gateways[voter] = gateway

    def add_claim(self, voter: int, gateway: int, delegate: int) -> None:
        """No vector is uploaded until the leader has the log, which may admit another one."""
        self.claims[voter] = (gateway, delegate)

    def request_uploads(self, proposed: CellState) -> None:
        claims, self.claims = self.claims, {}
        for voter, (gateway, delegate) in claims.items():
            if not (voter in proposed.admissions or proposed.is_closed):
                request = PhoneUploadRequest(self._height, voter, delegate)
                self._outbox.send_message(gateway, request)

    def report_admissions(self, committed: Admissions) -> Admissions:
        """Return those of `committed` for which no gateway has asked."""
        groups: defaultdict[int | None, Admissions] = defaultdict(dict)
        for voter, vote_id in committed.items():
            groups[self._gateways.pop(voter, None)][voter] = vote_id
        for gateway, admissions in groups.items():
            if gateway is not None:
                message = PhoneAdmissions(self._height, gateway, admissions)
                for signer in filter(self._detector.watch_peer, self._signers):
                    self._outbox.send_message(signer, message)
        return groups[None]
