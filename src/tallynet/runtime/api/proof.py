"""A peer's proof to a client that it has the API token, before the client sends that token.

While a peer is stopped, any local process can listen on its port. Such a process could also accept
a connection, release the port, and forward the challenge once the peer has started. So the proof
states for how long the peer has listened, which must exceed the age of the client's connection.

A process on another port could forward the challenge at any time. So the challenge names the port
of 127.0.0.1 to which the client has connected, and a peer answers only for its own.
"""

import hmac
import secrets
from collections.abc import Iterable

API_HOST = "127.0.0.1"
CHALLENGE_HEADER = "Tallynet-Challenge"
PROOF_HEADER = "Tallynet-Proof"


def generate_challenge(api_port: int) -> str:
    return f"port={api_port};{secrets.token_hex(16)}"


def is_relayed(challenge: bytes, api_port: int) -> bool:
    return challenge.startswith(b"port=") and not challenge.startswith(b"port=%d;" % api_port)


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
