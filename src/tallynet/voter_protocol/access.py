"""The `Authorization` header, with which a phone signs its GET requests."""

import base64

from tallynet.voter_protocol.certificates import Signed
from tallynet.voter_protocol.fields import BLOB, DIGEST, INDEX, POSITIVE, FormatError
from tallynet.voter_protocol.statements import Statement

SCHEME = "Tallynet"


class Access(Statement, frozen=True):
    """It is void under a later server list, so a retired gateway cannot use those it has seen."""

    CONTEXT = b"TLY1ACCS"
    FIELDS = (DIGEST, POSITIVE, INDEX, BLOB)

    list_sequence: int
    voter: int
    ticket: bytes  # for a gateway that has not registered the phone; it may be empty


def encode_authorization(signed: Signed) -> str:
    return f"{SCHEME} {base64.b64encode(signed.encode_record()).decode()}"


def decode_authorization(header: str) -> Signed:
    scheme, _, credentials = header.strip().partition(" ")
    if scheme.lower() != SCHEME.lower():
        raise FormatError(f"the scheme of Authorization is {scheme[:20]!r}; expected {SCHEME}")
    try:
        data = base64.b64decode(credentials.strip(), validate=True)
    except ValueError as error:
        raise FormatError(f"Authorization is not base64: {error}") from error
    return Signed.decode_record(data)
