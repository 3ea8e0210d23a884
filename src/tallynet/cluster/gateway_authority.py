"""The operator's secret for phones. It signs server lists and the gateways' TLS certificates."""

import datetime
import secrets
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tallynet.runtime.documents import parse_file
from tallynet.runtime.files import PUBLIC_FILE_MODE, is_existing_path, replace_file
from tallynet.runtime.hosts import parse_address
from tallynet.voter_protocol.keys import derive_signing_key

AUTHORITY_KEY_NAME = "gateway-authority.key"
AUTHORITY_CERTIFICATE_NAME = "gateway-authority.crt"
SECRET_BYTES = 32
# TLS only keeps votes private here, and a phone's clock can have any value. These are the first
# and the last time of RFC 5280.
_NOT_BEFORE = datetime.datetime(1950, 1, 1, tzinfo=datetime.UTC)
_NOT_AFTER = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)


class GatewayAuthority:
    def __init__(self, directory: Path) -> None:
        """Create its files in `directory` if they are absent."""
        key_path, root_path = directory / AUTHORITY_KEY_NAME, directory / AUTHORITY_CERTIFICATE_NAME
        if not (is_existing_path(key_path) or is_existing_path(root_path)):
            replace_file(key_path, secrets.token_bytes(SECRET_BYTES))
        secret = parse_file(key_path, _check_secret)
        self.list_key = derive_signing_key(secret, "server lists")
        self._tls_key = derive_signing_key(secret, "TLS authority").private_key
        self._name = _build_name(f"tallynet {self.list_key.public_key[1:9].hex()}")
        if not is_existing_path(root_path):
            replace_file(root_path, self._create_root(), PUBLIC_FILE_MODE)
        self.tls_root = read_tls_root(root_path)

    def issue_certificate(self, host: str, public_key: ec.EllipticCurvePublicKey) -> bytes:
        """Return it in PEM."""
        address = parse_address(host)
        name = x509.DNSName(host) if address is None else x509.IPAddress(address)
        issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._tls_key.public_key())
        return self._sign_certificate(
            self._start_certificate(_build_name("tallynet gateway"), public_key, is_authority=False)
            .add_extension(x509.SubjectAlternativeName([name]), critical=False)
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
            .add_extension(issuer_id, critical=False)
        )

    def _create_root(self) -> bytes:
        builder = self._start_certificate(self._name, self._tls_key.public_key(), is_authority=True)
        return self._sign_certificate(builder)

    def _start_certificate(
        self, subject: x509.Name, public_key: ec.EllipticCurvePublicKey, is_authority: bool
    ) -> x509.CertificateBuilder:
        usage = x509.KeyUsage(
            digital_signature=not is_authority,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            key_cert_sign=is_authority,
            crl_sign=False,
            encipher_only=False,
            decipher_only=False,
        )
        return (
            x509.CertificateBuilder(self._name, subject, public_key, x509.random_serial_number())
            .not_valid_before(_NOT_BEFORE)
            .not_valid_after(_NOT_AFTER)
            .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
            .add_extension(usage, critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
        )

    def _sign_certificate(self, builder: x509.CertificateBuilder) -> bytes:
        return builder.sign(self._tls_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def allows_signatures(certificate: bytes) -> bool:
    """Java refuses a server whose certificate has a `keyUsage` without `digitalSignature`."""
    values = (item.value for item in x509.load_der_x509_certificate(certificate).extensions)
    return all(value.digital_signature for value in values if isinstance(value, x509.KeyUsage))


def read_tls_root(path: Path) -> bytes:
    """Return the PEM certificate of `path` in DER."""
    return parse_file(path, _parse_root).public_bytes(serialization.Encoding.DER)


def _parse_root(content: bytes) -> x509.Certificate:
    """Python phones of release 0.3.0 trust no intermediate authority."""
    root, *others = x509.load_pem_x509_certificates(content)
    if others:
        raise ValueError(f"it has {len(others) + 1} certificates; expected only the root")
    if root.issuer != root.subject:
        raise ValueError(f"its issuer is {root.issuer.rfc4514_string()}; expected that root")
    if root.not_valid_after_utc < datetime.datetime.now(datetime.UTC):
        raise ValueError(f"it has expired on {root.not_valid_after_utc:%Y-%m-%d}")
    return root


def _check_secret(secret: bytes) -> bytes:
    if len(secret) != SECRET_BYTES:
        raise ValueError(f"it has {len(secret)} bytes; expected {SECRET_BYTES}")
    return secret


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
