"""The keys and the server lists of a simulated network."""

from collections.abc import Iterable
from functools import lru_cache
from itertools import islice

from tallynet.consensus.quorum import count_decision_quorum
from tallynet.protocol.genesis import Settings
from tallynet.voter_protocol.certificates import OPERATOR_SIGNER, Signed
from tallynet.voter_protocol.keys import SigningKey, derive_signing_key
from tallynet.voter_protocol.statements import MAX_SERVER_COUNT, Server, ServerList

NETWORK_ID = bytes(32)
_LIST_KEY = derive_signing_key(b"server lists")
_URL_PREFIX = "https://server-"


@lru_cache(maxsize=4_096)
def derive_simulated_key(index: int) -> SigningKey:
    """Return the key with which a server or a phone signs in the voter protocol."""
    return derive_signing_key(index.to_bytes(4))


def parse_server_url(url: str) -> int:
    return int(url.removeprefix(_URL_PREFIX))


def sign_server_list(
    settings: Settings, servers: Iterable[int], sequence: int = 1, first_replaced_round: int = 0
) -> bytes:
    entries = tuple(
        Server(index, derive_simulated_key(index).public_key, f"{_URL_PREFIX}{index}")
        for index in islice(servers, MAX_SERVER_COUNT)
    )
    quorum = count_decision_quorum(len(entries), settings.quorum_percent)
    content = ServerList(
        NETWORK_ID, sequence, _LIST_KEY.public_key, first_replaced_round, quorum, entries, b""
    )
    return Signed.sign_statement(content, OPERATOR_SIGNER, _LIST_KEY).encode_record()
