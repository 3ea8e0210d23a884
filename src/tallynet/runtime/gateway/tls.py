"""A gateway's TLS settings."""

import ssl
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME, TLS_KEY_NAME


def load_tls_context(peer_directory: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    # No tickets: visits are hours apart, and begin at a random server. With TLS 1.2, the key of
    # the tickets, which OpenSSL never rotates, would also decrypt every recorded vote.
    context.options |= ssl.OP_NO_RENEGOTIATION | ssl.OP_NO_TICKET
    context.num_tickets = 0  # for TLS 1.3
    paths = peer_directory / TLS_CERTIFICATE_NAME, peer_directory / TLS_KEY_NAME
    try:
        context.load_cert_chain(*paths, password="")
    except OSError as error:
        raise OperatorError(
            f"cannot use {paths[0]} and {paths[1]}: {error}; expected a certificate and its "
            "unencrypted key in PEM. `tallynet gateway certify` issues a certificate"
        ) from error
    return context
