"""A gateway's TLS settings."""

import ssl
from pathlib import Path

from tallynet.errors import OperatorError
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME, TLS_KEY_NAME


def load_tls_context(peer_directory: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 0  # visits are hours apart, and begin at a random server
    paths = peer_directory / TLS_CERTIFICATE_NAME, peer_directory / TLS_KEY_NAME
    try:
        context.load_cert_chain(*paths, password="")
    except OSError as error:
        raise OperatorError(
            f"cannot use {paths[0]} and {paths[1]}: {error}; expected a certificate and its "
            "unencrypted key in PEM. `tallynet gateway certify` issues a certificate"
        ) from error
    return context
