"""Issues the tickets with which phones enroll. An application's backend calls it."""

import hashlib
from collections.abc import Sequence
from pathlib import Path

from tallynet.cluster.enrollment import JoinRequest, encode_ticket
from tallynet.cluster.roster import ANY_HOST, RosterEntry
from tallynet.cluster.signer import open_signer
from tallynet.cluster.signing import certify_requests
from tallynet.errors import OperatorError
from tallynet.voter_protocol.keys import load_public_key


def issue_tickets(directory: Path, public_keys: Sequence[bytes], cohort: str = "") -> list[bytes]:
    """Return one for each P-256 key. A key that has a ticket gets the same one again.

    `directory` is the operator's, or an enrollment key's. No network connection is needed.
    """
    entry = RosterEntry(ANY_HOST, 1, 1, cohort=cohort, outbound_only=True, intermittent=True)
    requests = []
    for position, public_key in enumerate(public_keys, 1):
        try:
            load_public_key(public_key)
        except ValueError as error:
            raise OperatorError(f"public key {position} is no point of P-256: {error}") from error
        # Nobody has the Noise key of a hash, so the phone cannot connect as a peer.
        request = JoinRequest(hashlib.sha256(public_key).digest(), entry, public_key)
        requests.append((f"public key {position}", request))
    with open_signer(directory, needs_operator=False) as signer:
        members = certify_requests(signer, requests)
    return [encode_ticket(signer.keyring.network_id, member) for member in members]
