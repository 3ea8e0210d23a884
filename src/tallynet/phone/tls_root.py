"""Makes OpenSSL treat a server list's TLS root as RFC 5280 and Java do: as a name and a key."""

import contextlib
import datetime
import ssl
import time


def extend_root_validity(tls_root: bytes) -> bytes:
    """Return `tls_root` in DER, or a copy that is valid now if it is an authority that is not.

    A phone gets a renewed root only over TLS. OpenSSL does not verify a trust anchor's signature.
    """
    if not tls_root:
        return tls_root
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)).load_verify_locations(cadata=tls_root)
    for fields in context.get_ca_certs():
        start, end = (ssl.cert_time_to_seconds(str(fields[n])) for n in ("notBefore", "notAfter"))
        if not start <= time.time() < end:
            with contextlib.suppress(Exception):  # that parser refuses more than OpenSSL does
                return _copy_certificate(tls_root)
    return tls_root


def _copy_certificate(encoded: bytes) -> bytes:
    from cryptography import x509  # an ordinary visit does not pay for these imports
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    root = x509.load_der_x509_certificate(encoded)
    validity = datetime.datetime(1950, 1, 1), datetime.datetime(9999, 12, 31)
    builder = x509.CertificateBuilder(
        root.issuer,
        root.subject,
        root.public_key(),
        root.serial_number,
        *validity,
        list(root.extensions),
    )
    copy = builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
    return copy.public_bytes(serialization.Encoding.DER)
