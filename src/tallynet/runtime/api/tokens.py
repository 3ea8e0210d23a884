"""The read-only token of a peer. It follows from `api_token`, which it does not reveal."""

import hmac


def derive_read_token(api_token: str) -> str:
    return "read-" + hmac.digest(api_token.encode(), b"tallynet read-only token", "sha256").hex()
