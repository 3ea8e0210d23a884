"""A peer's proof to a client that it has the API token, before the client sends that token.

While a peer is stopped, any local process can listen on its port. Such a process could also accept
a connection, release the port, and forward the challenge once the peer has started. So the proof
states for how long the peer has listened, which must exceed the age of the client's connection.
"""

import hmac
from collections.abc import Iterable

CHALLENGE_HEADER = "Tallynet-Challenge"
PROOF_HEADER = "Tallynet-Proof"


def build_proof(tokens: Iterable[bytes], challenge: bytes, listening_seconds: float) -> str:
    """Each token has its own code, so that the read-only one cannot answer for `api_token`."""
    age = str(int(listening_seconds * 1_000))
    return " ".join([age, *(_compute_code(token, challenge, age) for token in tokens)])


def verify_proof(proof: str, token: bytes, challenge: bytes) -> float | None:
    """Return for how many seconds the peer has listened, or None if `proof` is invalid."""
    age, *codes = proof.split(" ")
    expected_code = _compute_code(token, challenge, age).encode()
    if any(hmac.compare_digest(code.encode(), expected_code) for code in codes):
        return int(age) / 1_000
    return None


def _compute_code(token: bytes, challenge: bytes, age: str) -> str:
    return hmac.digest(token, b"tallynet proof %b %b" % (age.encode(), challenge), "sha256").hex()
