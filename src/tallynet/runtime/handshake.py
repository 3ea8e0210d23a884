"""Who may connect: the cleartext preamble, the Noise IK handshake and the check of membership."""

import heapq
import struct
import time
from collections.abc import Callable, Iterable, Mapping
from typing import Literal, Protocol, TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec import Struct

from tallynet.protocol.genesis import Genesis, Member, Removal
from tallynet.protocol.records.key_order import KeyOrders
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.versions import FIRST_CLUSTER_VERSION, NEWEST_VERSION, OLDEST_VERSION
from tallynet.runtime.noise_ik import HandshakeError, Initiator, Responder, TransportCiphers

SUPPORTED_VERSIONS = range(OLDEST_VERSION, NEWEST_VERSION + 1)
# Magic, number of older versions, newest version, prefix of the genesis digest, and its probe count
# and class count. This layout and the handshake are the same in every cluster version, so that any
# two releases can name their difference.
_PREAMBLE = struct.Struct(">4sBB8sII")
_NETWORK_OFFSET = 6
PREAMBLE_BYTES = _PREAMBLE.size
MISMATCH_LIFETIME_SECONDS = 90.0  # above the longest delay between two dials
MAX_CONTACT_COUNT = 8
_MAGIC = b"TALY"
_INVALID_MESSAGE = "the handshake message is invalid or is meant for another key"

Exclusion = Literal["removed", "duplicate_key", "duplicate_index", "void_certificate"]
# The last three are also the refusals on the wire. A removal needs the operator's signature.
EXCLUSION_REASONS: dict[Exclusion, str] = {
    "removed": "this peer was removed from the network",
    "duplicate_key": "another process runs with the same key",
    "duplicate_index": "this index was issued twice, and the network has registered the other key",
    "void_certificate": "the network has not registered this peer, or a recovery has reverted its "
    "join, and the key that signed its certificate is rotated or revoked",
}


KEY_RECEIVED_REFUSAL = "a phone has sent its signing key, and continues through the gateways"


class WireError(Exception):
    """The remote side is incompatible, is not authorized, or has sent invalid data."""


class ExcludedError(WireError):
    """The remote side has refused this process for a reason that applies to every connection."""

    def __init__(self, message: str, exclusion: Exclusion) -> None:
        super().__init__(message)
        self.exclusion: Exclusion = exclusion


class Membership(Protocol):
    @property
    def members(self) -> Mapping[int, Member]: ...

    @property
    def table(self) -> Mapping[int, Member]:
        """The members without the phones that are stored on the disk."""

    @property
    def servers(self) -> Iterable[int]: ...

    @property
    def removed(self) -> frozenset[int]: ...

    def find_member(self, index: int) -> Member | None: ...


class Request(Struct, array_like=True, omit_defaults=True):
    """The payload of the first handshake message, which can be replayed."""

    link_id: bytes
    identity: int | Member  # the index of a member of the genesis, otherwise a certificate
    key_orders: KeyOrders = ()  # the proof of the certificate; see `Keyring.find_proof`
    # Of a phone that lacks a server list or a registered signing key. It gets only a refusal.
    signing_key: bytes = b""
    cluster_version: int = FIRST_CLUSTER_VERSION  # according to the sender's chain

    @property
    def peer(self) -> int:
        return self.identity if isinstance(self.identity, int) else self.identity.index


class Response(Struct, array_like=True, omit_defaults=True):
    """The payload of the second handshake message."""

    link_id: bytes
    refusal: str | Removal = ""
    key_orders: KeyOrders = ()  # with a removal: the rotations, which its peer may have missed
    cluster_version: int = FIRST_CLUSTER_VERSION
    # For a phone: servers of the sender's registry, since a removed sender cannot submit its key.
    contacts: tuple[Member, ...] = ()


_Payload = TypeVar("_Payload", Request, Response)


class Authenticator:
    """This peer's credentials, and its rules for those of others."""

    def __init__(
        self,
        genesis: Genesis,
        member: Member,
        private_key: bytes,
        get_membership: Callable[[], Membership],
        read_removal: Callable[[int], Removal],
        get_keyring: Callable[[], Keyring],
        key_orders: KeyOrders = (),
        report_duplicate_index: Callable[[int], None] = lambda peer: None,
        submit_signing_key: Callable[[Member, bytes], None] = lambda member, key: None,
        report_too_old_peer: Callable[[int, int], None] = lambda peer, cluster_version: None,
        versions: range = SUPPORTED_VERSIONS,
    ) -> None:
        """`read_removal(peer)` is called only for a peer in `get_membership().removed`.

        `report_too_old_peer` gets a peer, which can be this one, and the version that it lacks.
        """
        self._report_too_old_peer = report_too_old_peer
        self._mismatch, self._mismatch_expiry = "", 0.0
        self._versions = versions
        self.member = member
        self.get_membership = get_membership
        self._read_removal = read_removal
        self._submit_signing_key = submit_signing_key
        self._report_duplicate_index = report_duplicate_index
        self._key = X25519PrivateKey.from_private_bytes(private_key)  # costs a multiplication
        self._get_keyring = get_keyring
        self._first_keyring = Keyring.from_genesis(genesis)
        self._key_orders = key_orders
        self._first_members = genesis.members
        self._genesis_digest = self._first_keyring.genesis_digest
        settings = genesis.settings
        network = (self._genesis_digest, settings.probe_count, settings.class_count)
        self.preamble = _PREAMBLE.pack(_MAGIC, len(versions) - 1, versions[-1], *network)
        self._prologue = self.preamble + self._genesis_digest

    @property
    def cluster_version(self) -> int:
        return self._get_keyring().settings.newest_settings.cluster_version

    def check_preamble(self, preamble: bytes) -> None:
        """The versions are judged after the handshake, which tells whose they are."""
        if not preamble.startswith(_MAGIC):
            raise WireError("the remote side is not a tallynet peer")
        is_same_network = preamble[_NETWORK_OFFSET:] == self.preamble[_NETWORK_OFFSET:]
        version = min(self._versions[-1], _decode_versions(preamble)[-1])
        if not is_same_network:
            raise WireError(self._describe_difference(preamble))
        if version < FIRST_CLUSTER_VERSION:
            raise self._record_mismatch(preamble)

    def find_version_refusal(self, peer: int, preamble: bytes, cluster_version: int) -> str:
        """Return "" to accept the authenticated `peer`, whose chain has `cluster_version`."""
        cluster_version, versions = (
            max(cluster_version, self.cluster_version),
            _decode_versions(preamble),
        )
        for index, newest in ((self.member.index, self._versions[-1]), (peer, versions[-1])):
            if newest < cluster_version:
                self._report_too_old_peer(index, cluster_version)
                return (
                    f"the network has cluster version {cluster_version}; the release of peer "
                    f"{index} supports up to version {newest}"
                )
        has_common_version = any(version in versions for version in self._versions)
        return "" if has_common_version else str(self._record_mismatch(preamble))

    def describe_mismatch(self) -> str:
        """Return how a peer with no common version differed, if one was refused recently."""
        return self._mismatch if time.monotonic() < self._mismatch_expiry else ""

    def _record_mismatch(self, preamble: bytes) -> WireError:
        self._mismatch = self._describe_difference(preamble)
        self._mismatch_expiry = time.monotonic() + MISMATCH_LIFETIME_SECONDS
        return WireError(self._mismatch)

    def _describe_difference(self, preamble: bytes) -> str:
        return (
            f"the remote peer has {_describe_preamble(preamble)}; "
            f"this peer has {_describe_preamble(self.preamble)}"
        )

    def start_handshake(
        self, remote: Member, link_id: bytes, signing_key: bytes = b""
    ) -> Initiator:
        identity = self.member if self.member.signature else self.member.index
        request = Request(link_id, identity, self._key_orders, signing_key, self.cluster_version)
        payload = msgspec.msgpack.encode(request)
        try:
            return Initiator(self._prologue, self._key, remote.public_key, payload)
        except HandshakeError as error:
            raise WireError(f"the public key of peer {remote.index} is invalid") from error

    def read_request(self, preamble: bytes, message: bytes) -> tuple[Responder, Request]:
        try:
            responder = Responder(preamble + self._genesis_digest, self._key, message)
        except HandshakeError as error:
            raise WireError(_INVALID_MESSAGE) from error
        return responder, _decode_payload(responder.payload, Request)

    def find_refusal(self, request: Request, public_key: bytes) -> str | Removal:
        """Return "" to accept. Only the holder of an enrolled key learns about the registry."""
        peer, membership = request.peer, self.get_membership()
        member = membership.find_member(peer)
        is_registered_key = member is not None and member.public_key == public_key
        # A removed peer learns of its removal even if the key that enrolled it has been revoked.
        keyring = self._first_keyring if peer in membership.removed else self._get_keyring()
        if not (is_registered_key or self._is_enrolled(request, public_key, keyring)):
            if self._is_enrolled(request, public_key, self._first_keyring):
                return EXCLUSION_REASONS["void_certificate"]
            return f"the key is not that of peer {peer}"
        if peer == self.member.index:
            return f"both sides are peer {peer}"
        if peer in membership.removed:
            return self._read_removal(peer)
        if self.check_revoked(peer, public_key):
            return EXCLUSION_REASONS["duplicate_index"]
        identity = request.identity
        if isinstance(identity, int):
            identity = member or self._first_members[identity]
        if (member or identity).is_intermittent:
            if not request.signing_key:
                return f"peer {peer} is a phone, and must use the gateways"
            self._submit_signing_key(member or identity, request.signing_key)
            return KEY_RECEIVED_REFUSAL
        return ""

    def build_refusal(self, refusal: str | Removal) -> Response:
        """A phone also gets the first and the newest server list, and the newest servers."""
        is_phone = refusal == KEY_RECEIVED_REFUSAL
        orders = self._get_keyring().orders if is_phone or isinstance(refusal, Removal) else ()
        lists = [order for order in orders if order.action == "publish" and is_phone]
        ends = (*lists[:1], *lists[-1:])
        proof = tuple(o for o in orders if o.action == "rotate" or o in ends)
        membership = self.get_membership()
        servers = heapq.nlargest(MAX_CONTACT_COUNT, membership.servers) if is_phone else []
        contacts = tuple(membership.table[index] for index in servers)
        return Response(b"", refusal, proof, self.cluster_version, contacts)

    def is_revoked(self, peer: int, public_key: bytes) -> bool:
        """Return whether the registry has changed so that it excludes a key that was accepted."""
        membership = self.get_membership()
        member = membership.find_member(peer)
        has_other_key = member is not None and member.public_key != public_key
        return has_other_key or peer in membership.removed

    def check_revoked(self, peer: int, public_key: bytes) -> bool:
        """Like `is_revoked`, for a remote key with a valid certificate. Report a duplicate."""
        is_revoked = self.is_revoked(peer, public_key)
        if is_revoked and peer in self.get_membership().members:
            self._report_duplicate_index(peer)
        return is_revoked

    def read_response(
        self, initiator: Initiator, peer: int, preamble: bytes, message: bytes
    ) -> tuple[Response, TransportCiphers]:
        """Raise `WireError` for a refusal. Without the operator's signature, it removes no peer."""
        try:
            payload, ciphers = initiator.read_response(message)
        except HandshakeError as error:
            raise WireError(_INVALID_MESSAGE) from error
        response = _decode_payload(payload, Response)
        refusal = response.refusal
        if refusal == KEY_RECEIVED_REFUSAL and self.member.is_intermittent:
            return response, ciphers  # the voter protocol does not depend on the cluster version
        version_refusal = self.find_version_refusal(peer, preamble, response.cluster_version)
        if not refusal and version_refusal:
            raise WireError(version_refusal)
        if not refusal:
            return response, ciphers
        message_text = f"refused by the remote peer: {describe_refusal(refusal)}"
        keyrings = self._get_keyring().iterate_successors(response.key_orders)
        if (
            isinstance(refusal, Removal)
            and refusal.index == self.member.index
            and any(keyring.is_authorized(refusal) for keyring in keyrings)
        ):
            raise ExcludedError(message_text, "removed")
        for exclusion in ("duplicate_key", "duplicate_index", "void_certificate"):
            if refusal == EXCLUSION_REASONS[exclusion]:
                raise ExcludedError(message_text, exclusion)
        raise WireError(message_text)

    def _is_enrolled(self, request: Request, public_key: bytes, keyring: Keyring) -> bool:
        if isinstance(identity := request.identity, int):
            members = self._first_members
            return 0 <= identity < len(members) and members[identity].public_key == public_key
        return (
            identity.public_key == public_key
            and keyring.find_proof(identity, request.key_orders) is not None
        )


def write_response(responder: Responder, response: Response) -> tuple[bytes, TransportCiphers]:
    return responder.write_response(msgspec.msgpack.encode(response))


def describe_refusal(refusal: str | Removal) -> str:
    if isinstance(refusal, Removal):
        return f"peer {refusal.index} was removed from the network"
    return refusal


def _decode_payload(payload: bytes, payload_type: type[_Payload]) -> _Payload:
    try:
        return msgspec.msgpack.decode(payload, type=payload_type)
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise WireError(_INVALID_MESSAGE) from error


def _decode_versions(preamble: bytes) -> range:
    _, older_count, newest, *_ = _PREAMBLE.unpack(preamble)
    return range(newest - older_count, newest + 1)


def _describe_preamble(preamble: bytes) -> str:
    *_, network, probe_count, class_count = _PREAMBLE.unpack(preamble)
    versions = " or ".join(map(str, _decode_versions(preamble)))
    return (
        f"wire version {versions} and network {network.hex()} "
        f"({probe_count} probes, {class_count} classes)"
    )
