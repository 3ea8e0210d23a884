"""Reports when the certificates expire that phones check at this gateway."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from pathlib import Path

from tallynet.protocol.records.keyring import Keyring
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME
from tallynet.runtime.logs import log_warning

WARNING_SECONDS = 14 * 86_400  # before the expiry
WARNING_INTERVAL_SECONDS = 3_600


class TlsExpiry:
    """It reads the gateway's chain once, as a worker does. Create it in the peer's event loop."""

    def __init__(self, peer_directory: Path, get_keyring: Callable[[], Keyring]) -> None:
        self._chain = (peer_directory / TLS_CERTIFICATE_NAME).read_bytes()
        self._get_keyring = get_keyring
        self._timer = asyncio.get_running_loop().call_later(0, self._warn_of_expiry)

    def close(self) -> None:
        self._timer.cancel()

    def compute_expiry_time(self) -> float:
        """Return the first Unix time at which the chain or the newest list's root expires."""
        from cryptography import x509  # other peers do not need it

        certificates, lists = [], self._get_keyring().server_lists
        # OpenSSL accepts some encodings that this parser refuses.
        with contextlib.suppress(ValueError, x509.InvalidVersion):
            certificates += x509.load_pem_x509_certificates(self._chain)
            if lists and lists[-1].content.tls_root:
                certificates.append(x509.load_der_x509_certificate(lists[-1].content.tls_root))
        return min((c.not_valid_after_utc.timestamp() for c in certificates), default=math.nan)

    def _warn_of_expiry(self) -> None:
        if (remaining_seconds := self.compute_expiry_time() - time.time()) < WARNING_SECONDS:
            log_warning(
                "gateway_certificate_expiring",
                remaining_seconds=round(remaining_seconds),
                reason=f"phones cannot connect once {TLS_CERTIFICATE_NAME} has expired: replace "
                "it, and restart the peer. If the server list's TLS root expires, which stops "
                "Python phones of 0.3.0, run `tallynet gateway publish --tls-root`",
            )
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(WARNING_INTERVAL_SECONDS, self._warn_of_expiry)
