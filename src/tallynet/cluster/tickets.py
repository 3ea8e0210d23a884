"""Enrolls phones: by tickets, or many at once. An application's backend calls it."""

import hashlib
import itertools
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from tallynet.client import Client
from tallynet.cluster.enrollment import encode_ticket
from tallynet.cluster.phone_ledger import PhoneRow
from tallynet.cluster.roster import ANY_HOST, RosterEntry
from tallynet.cluster.signer import Signer, open_signer
from tallynet.cluster.signing import check_cohort_spelling
from tallynet.errors import OperatorError
from tallynet.formatting import format_peers
from tallynet.protocol.records.phone_changes import (
    MAX_BATCH_PHONE_COUNT,
    PhoneBatch,
    build_phone_member,
)
from tallynet.voter_protocol.keys import load_public_key

DEFAULT_BATCH_TIMEOUT_SECONDS = 600.0


def issue_tickets(directory: Path, public_keys: Sequence[bytes], cohort: str = "") -> list[bytes]:
    """Return one for each P-256 key. A key that has a ticket gets the same one again.

    `directory` is the operator's, or an enrollment key's. No network connection is needed.
    """
    cohort = _validate_phones(public_keys, cohort)
    with open_signer(directory, needs_operator=False) as signer:
        indices = _assign_indices(signer, public_keys, cohort)
    members = map(build_phone_member, indices, public_keys, itertools.repeat(cohort))
    return [encode_ticket(signer.keyring.network_id, signer.sign_change(m)) for m in members]


def import_phones(
    directory: Path,
    client: Client,
    public_keys: Sequence[bytes],
    cohort: str = "",
    timeout: float = DEFAULT_BATCH_TIMEOUT_SECONDS,
) -> list[int]:
    """Register the phones through the peer of `client`, and return the index of each P-256 key.

    They need no ticket. `timeout` applies to each batch of 16,384. Repeating the call is safe.
    """
    cohort = _validate_phones(public_keys, cohort)
    with open_signer(directory, client, needs_operator=False) as signer:
        indices = _assign_indices(signer, public_keys, cohort)
    keys = dict(zip(indices, public_keys, strict=True))
    batches = [signer.sign_change(batch) for batch in _iterate_batches(keys, cohort)]
    refused_indices: list[int] = []
    for position, batch in enumerate(batches):
        for pending in batches[position : position + 2]:  # so the next one waits for no request
            client.submit_phones(pending, timeout=0)
        if (result := client.submit_phones(batch, timeout)) is None:
            raise OperatorError(
                f"no decision has registered batch {position + 1} of {len(batches)} within "
                f"{timeout:g} s; repeat the import once the network makes decisions"
            )
        refused_indices += result.refused_indices
    if refused_indices:
        raise OperatorError(
            f"{format_peers(refused_indices)} could not be registered, because an index of their "
            "batch was removed or issued twice. Repeat the import to see which"
        )
    return indices


def _validate_phones(public_keys: Sequence[bytes], cohort: str) -> str:
    """Return the normalized `cohort`."""
    entry = RosterEntry(ANY_HOST, 1, 1, cohort=cohort, outbound_only=True, intermittent=True)
    for position, public_key in enumerate(public_keys, 1):
        try:
            load_public_key(public_key)
        except ValueError as error:
            raise OperatorError(f"public key {position} is no point of P-256: {error}") from error
    return entry.cohort


def _assign_indices(signer: Signer, public_keys: Sequence[bytes], cohort: str) -> list[int]:
    """A key that the ledger has keeps its index."""
    ledger, digests = signer.ledger, [hashlib.sha256(key).digest() for key in public_keys]
    duplicates = {member.public_key: member.index for member in ledger.duplicates}
    check_cohort_spelling(signer, "public key 1", cohort)
    indices: dict[bytes, int] = {}
    for position, digest in enumerate(digests, 1):
        if digest in duplicates:
            raise OperatorError(
                f"public key {position} has a ticket for index {duplicates[digest]}, which was "
                "issued twice and belongs to another device; create a new key"
            )
        if (row := signer.phones.find_phone(digest)) is None:
            continue
        signer.check_not_revoked(row.voter, f"public key {position}", "create a new key")
        if row.cohort != cohort:
            raise OperatorError(
                f"public key {position} is that of peer {row.voter}, whose cohort is "
                f"{row.cohort!r}; expected {cohort!r}"
            )
        if row.voter not in signer.indices:
            raise OperatorError(
                f"public key {position} has index {row.voter} from another signing key; "
                "use that key's directory or the operator's"
            )
        indices[digest] = row.voter
    if new_digests := [digest for digest in dict.fromkeys(digests) if digest not in indices]:
        indices.update(zip(new_digests, signer.allocate_indices(len(new_digests)), strict=True))
        signer.phones.write_phones(PhoneRow(indices[item], item, cohort) for item in new_digests)
        ledger.phone_cohorts.add(cohort)
    return [indices[digest] for digest in digests]


def _iterate_batches(keys: Mapping[int, bytes], cohort: str) -> Iterator[PhoneBatch]:
    """`keys` are by index. Position minus index is constant within a run of indices."""
    for _, items in itertools.groupby(enumerate(sorted(keys)), lambda item: item[0] - item[1]):
        run = [index for _, index in items]
        for start in range(0, len(run), MAX_BATCH_PHONE_COUNT):
            indices = run[start : start + MAX_BATCH_PHONE_COUNT]
            yield PhoneBatch(indices[0], b"".join(map(keys.__getitem__, indices)), cohort)
