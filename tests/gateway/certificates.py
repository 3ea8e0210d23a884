"""Certificates of an operator's own TLS authority. Each key is derived from its subject's name."""

import datetime
import ipaddress

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.x509.oid import NameOID

from tallynet.voter_protocol.keys import derive_signing_key


def create_certificate(subject, issuer, is_authority=True, remaining_days=90, key_usage=None):
    names = [x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, n)]) for n in (issuer, subject)]
    issuer_key, key = (derive_signing_key(n.encode()).private_key for n in (issuer, subject))
    now, address = datetime.datetime.now(datetime.UTC), ipaddress.ip_address("127.0.0.1")
    builder = (
        x509.CertificateBuilder(*names, key.public_key(), x509.random_serial_number())
        .not_valid_before(now - datetime.timedelta(days=100))
        .not_valid_after(now + datetime.timedelta(days=remaining_days))
        .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
        .add_extension(x509.SubjectAlternativeName([x509.IPAddress(address)]), critical=False)
    )
    if key_usage is not None:
        builder = builder.add_extension(key_usage, critical=True)
    return builder.sign(issuer_key, hashes.SHA256())


def encode_pem(*certificates):
    return b"".join(item.public_bytes(serialization.Encoding.PEM) for item in certificates)


def install_certificate(peer_directory, issuer, remaining_days=90, key_usage=None):
    certificate = create_certificate("gateway", issuer, False, remaining_days, key_usage)
    (peer_directory / "gateway.crt").write_bytes(encode_pem(certificate))
    formats = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    key = derive_signing_key(b"gateway").private_key
    (peer_directory / "gateway.key").write_bytes(
        key.private_bytes(*formats, serialization.NoEncryption())
    )
    return certificate
