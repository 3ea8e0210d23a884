"""A gateway's TLS settings."""

import asyncio
import ssl
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME, TLS_KEY_NAME

SESSION_CACHE_SECONDS = 5.0


class TlsAcceptor:
    """Creates the server's side of connections, and keeps their secrets for seconds, not hours.

    OpenSSL caches the master secret of each TLS 1.2 session, which decrypts a recorded vote. Python
    cannot disable or flush that cache. But it belongs to the context that has created the
    connection, and is erased with it. So that context is replaced often, and a lasting one supplies
    only the certificate. Create this object in the event loop in which it runs.
    """

    def __init__(self, peer_directory: Path) -> None:
        self._certificate_context = load_tls_context(peer_directory)
        self._session_context: ssl.SSLContext | None = None

    def wrap_buffers(self, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO) -> ssl.SSLObject:
        if self._session_context is None:
            self._session_context = _create_context()
            asyncio.get_running_loop().call_later(SESSION_CACHE_SECONDS, self._discard_sessions)
        tls = self._session_context.wrap_bio(incoming, outgoing, server_side=True)
        tls.context = self._certificate_context
        return tls

    def _discard_sessions(self) -> None:
        """OpenSSL frees the context with its last connection."""
        self._session_context = None


def _create_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    # No tickets: visits are hours apart, and begin at a random server. With TLS 1.2, the key of
    # the tickets, which OpenSSL never rotates, would also decrypt every recorded vote.
    context.options |= ssl.OP_NO_RENEGOTIATION | ssl.OP_NO_TICKET
    context.num_tickets = 0  # for TLS 1.3
    return context


def load_tls_context(peer_directory: Path) -> ssl.SSLContext:
    context = _create_context()
    paths = peer_directory / TLS_CERTIFICATE_NAME, peer_directory / TLS_KEY_NAME
    try:
        context.load_cert_chain(*paths, password="")
    except OSError as error:
        raise OperatorError(
            f"cannot use {paths[0]} and {paths[1]}: {error}; expected a certificate and its "
            "unencrypted key in PEM. `tallynet gateway certify` issues a certificate"
        ) from error
    return context
