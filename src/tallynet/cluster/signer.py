"""A directory that can sign: the operator's, or that of an enrollment key."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tallynet.client import Client
from tallynet.cluster.decisions import iterate_decisions
from tallynet.cluster.ledger import Ledger, read_ledger, write_ledger
from tallynet.cluster.manifest import OPERATOR_KEY_NAME, PEERS_NAME
from tallynet.cluster.phone_ledger import PhoneLedger, open_phone_ledger
from tallynet.consensus.peer_set import MAX_PEER_INDEX
from tallynet.errors import OperatorError
from tallynet.protocol.environment.change_verifier import list_claims
from tallynet.protocol.genesis import Genesis
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.signatures import SignedChange, sign_change
from tallynet.runtime.api.diagnosis import HEALTHY_CAUSES, explain_status
from tallynet.runtime.database import DATABASE_NAME
from tallynet.runtime.directory import STATE_NAME, read_genesis
from tallynet.runtime.documents import parse_file
from tallynet.runtime.files import is_existing_path, lock_directory, replace_file, sync_directory
from tallynet.runtime.keys import KeyPair

ENROLLMENT_KEY_NAME = "enrollment.key"
NEXT_OPERATOR_KEY_NAME = "operator.key.next"  # until the ledger has the order that names it
_RESPONSE_TIMEOUT_SECONDS = 5.0


@dataclass(frozen=True)
class Signer:
    genesis: Genesis
    ledger: Ledger
    phones: PhoneLedger  # only within the block of `open_signer`
    keyring: Keyring  # after all orders of the ledger, also those that are not submitted yet
    private_key: bytes
    indices: range  # those that it may sign
    is_current: bool  # whether the ledger has just merged the chain of a running peer

    def sign_change(self, change: SignedChange) -> SignedChange:
        return sign_change(change, self.private_key, self.keyring.genesis_digest)

    def check_not_revoked(self, index: int, source: str, remedy: str) -> None:
        """The network may have refused a signed removal, and only its chain shows that."""
        if index in self.ledger.decided_removal_indices:
            raise OperatorError(f"{source} has the revoked key of peer {index}; {remedy}")
        if index in self.ledger.removed_indices and not self.is_current:
            raise OperatorError(
                f"{source} has the revoked key of peer {index}, unless the network has not "
                f"accepted that removal; {remedy}, or repeat this with a running peer"
            )

    def allocate_indices(self, count: int) -> range:
        allocated = range(self.ledger.next_index, self.ledger.next_index + count)
        if allocated.stop > self.indices.stop:
            raise OperatorError(
                f"this key has {self.indices.stop - allocated.start:,} unused indices; expected "
                f"{count:,}. `tallynet keys add` creates an enrollment key with new ones"
            )
        self.ledger.next_index = allocated.stop
        return allocated


@contextlib.contextmanager
def open_signer(
    directory: Path, client: Client | None = None, *, needs_operator: bool = True
) -> Iterator[Signer]:
    """Yield the signer of `directory` under a lock, then save its ledger.

    Publish a signature only after the block, so that a crash cannot leave an index unrecorded.
    The ledger first learns the decisions of `client`, or else of a running peer of `directory`.
    """
    is_operator = needs_operator or not is_existing_path(directory / ENROLLMENT_KEY_NAME)
    if is_operator:
        _require_operator_key(directory)
    with lock_directory(directory), open_phone_ledger(directory) as phones:
        genesis = read_genesis(directory)
        ledger, first_keyring = read_ledger(directory), Keyring.from_genesis(genesis)
        is_current = _merge_decisions(directory, ledger, phones, first_keyring, client)
        keyring = ledger.build_keyring(first_keyring)
        if is_operator:
            private_key = _read_operator_key(directory, keyring)
            indices = range(len(genesis.members), MAX_PEER_INDEX + 1)
            reserved_stops = (order.stop_index for order in keyring.orders)
            ledger.next_index = max([ledger.next_index, *reserved_stops])
        else:
            private_key, indices = _read_enrollment_key(directory, keyring)
        ledger.next_index = ledger.find_next_index(indices, phones)
        yield Signer(genesis, ledger, phones, keyring, private_key, indices, is_current)
        phones.commit_changes()  # the ledger's `merged_height` must not be ahead of them
        write_ledger(directory, ledger)
        if is_operator:
            _read_operator_key(directory, ledger.build_keyring(first_keyring))


def sign_as_operator(directory: Path, change: SignedChange) -> SignedChange:
    """Sign something that the ledger does not record. `directory` may be read-only."""
    _require_operator_key(directory)
    first_keyring = Keyring.from_genesis(read_genesis(directory))
    private_key = _read_operator_key(directory, read_ledger(directory).build_keyring(first_keyring))
    return sign_change(change, private_key, first_keyring.genesis_digest)


def locate_next_operator_key(directory: Path) -> Path:
    """A new key waits beside the file that it replaces, also if `directory` only links to that."""
    path = (directory / OPERATOR_KEY_NAME).resolve()
    return path.with_name(f"{path.name}.next")


def _require_operator_key(directory: Path) -> None:
    if not (directory / OPERATOR_KEY_NAME).is_file():
        raise OperatorError(
            f"{directory} has no {OPERATOR_KEY_NAME}; this command needs the directory that "
            "`tallynet cluster init` created"
        )


def _read_key(path: Path) -> KeyPair:
    key = parse_file(path, Ed25519PrivateKey.from_private_bytes)
    return KeyPair(key.private_bytes_raw(), key.public_key().public_bytes_raw())


def _read_operator_key(directory: Path, keyring: Keyring) -> bytes:
    """Complete a rotation that the ledger has, even if its command was interrupted."""
    path = directory / OPERATOR_KEY_NAME
    # Release 0.2.0 left the new key in `directory`.
    for next_path in (locate_next_operator_key(directory), directory / NEXT_OPERATOR_KEY_NAME):
        if is_existing_path(next_path) and (key := _read_key(next_path)).public_key == (
            keyring.operator_public_key
        ):
            replace_file(path, key.private_key)
            next_path.unlink()
            sync_directory(next_path.parent)
    if (key := _read_key(path)).public_key != keyring.operator_public_key:
        raise OperatorError(
            f"{path} is the key of another network, or is not of the same rotation as the ledger"
        )
    return key.private_key


def _read_enrollment_key(directory: Path, keyring: Keyring) -> tuple[bytes, range]:
    key = _read_key(path := directory / ENROLLMENT_KEY_NAME)
    for order in keyring.enrollment_orders:
        if order.public_key == key.public_key:
            return key.private_key, range(order.first_index, order.stop_index)
    raise OperatorError(f"{path} is revoked, or is the key of another network")


def _merge_decisions(
    directory: Path,
    ledger: Ledger,
    phones: PhoneLedger,
    first_keyring: Keyring,
    client: Client | None,
) -> bool:
    """Return whether a running peer has supplied them."""
    if client is not None:
        if (status := client.get_status()).genesis_digest != first_keyring.genesis_digest.hex():
            raise OperatorError(f"the peer at {client.api_url} belongs to another network")
        if status.state != "ready" or status.cause not in HEALTHY_CAUSES:
            raise OperatorError(
                f"peer {status.peer} may lack the newest decisions, so nothing was signed: "
                f"{explain_status(status)}"
            )
    if (client := client or _find_running_peer(directory)) is not None:
        if ledger.merged_height:  # a recovery can have abandoned the chain that the ledger has
            last_merged = next(iterate_decisions(client, ledger.merged_height - 1), None)
            is_abandoned = last_merged is None or last_merged.compute_hash() != ledger.merged_hash
            lacks_verdicts = ledger.verdict_height != ledger.merged_height
            if is_abandoned or lacks_verdicts or _may_lack_phones(ledger, phones):
                ledger.reset_chain(first_keyring)
        for decision in iterate_decisions(client, ledger.merged_height):
            claims = list_claims(ledger.build_applied_keyring(first_keyring), [decision])
            if not all(keyring.is_authorized(change) for keyring, change in claims):
                raise OperatorError(f"decision {decision.height} has an invalid signature")
            ledger.merge_decision(decision, phones)
        if ledger.phone_cohorts and phones.read_merged_hash() != ledger.merged_hash:
            phones.write_merged_hash(ledger.merged_hash)
    return client is not None


def _may_lack_phones(ledger: Ledger, phones: PhoneLedger) -> bool:
    """The two files can be copied or restored separately."""
    return bool(ledger.phone_cohorts) and phones.read_merged_hash() != ledger.merged_hash


def _find_running_peer(directory: Path) -> Client | None:
    """Only a database that is open, or was left open, has a WAL."""
    for path in directory.glob(f"{PEERS_NAME}/*/{STATE_NAME}/{DATABASE_NAME}-wal"):
        with contextlib.suppress(OperatorError):
            client = Client.from_peer_directory(path.parents[1], _RESPONSE_TIMEOUT_SECONDS)
            if client.get_status().state == "ready":
                return client
    return None
