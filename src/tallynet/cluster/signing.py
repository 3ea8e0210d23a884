"""Signs joins, removals and permissions. It needs no network connection."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from msgspec.structs import replace

from tallynet.client import Client
from tallynet.cluster.enrollment import Certificates, JoinRequest
from tallynet.cluster.roster import fold_cohort
from tallynet.cluster.signer import Signer, open_signer, sign_as_operator
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.services.membership.removal_policy import describe_duplicate_index
from tallynet.runtime.documents import read_document


def sign_requests(
    directory: Path, request_paths: Iterable[Path], client: Client | None = None
) -> Certificates:
    """Give each request the next index. A repeated request gets its earlier certificate again.

    The certificates are in the order of `request_paths`. If any request is refused, none is signed.
    `directory` is the operator's or an enrollment key's; `open_signer` describes `client`.
    """
    with open_signer(directory, client, needs_operator=False) as signer:
        requests = ((str(path), read_document(path, JoinRequest)) for path in request_paths)
        members = certify_requests(signer, requests)
    return Certificates(
        signer.genesis.encoded, members, signer.ledger.list_contacts(), signer.keyring.orders
    )


def certify_requests(signer: Signer, requests: Iterable[tuple[str, JoinRequest]]) -> list[Member]:
    """Each request comes with the name of its source, for error messages."""
    genesis, ledger = signer.genesis, signer.ledger
    duplicates = {member.public_key: member.index for member in ledger.duplicates}
    members = {member.public_key: member for member in (*genesis.members, *ledger.joins)}
    listeners = {
        (member.host, member.port): member.index
        for member in members.values()
        if member.is_dialable and member.index not in ledger.removed_indices
    }
    cohorts = _list_cohorts(signer)
    spellings = {fold_cohort(cohort): cohort for cohort in cohorts}
    certificates: list[Member] = []
    for source, request in requests:
        if (index := duplicates.get(request.public_key)) is not None:
            raise OperatorError(
                f"{source} has a certificate for index {index}, which was issued twice and "
                "belongs to another device; make a new request"
            )
        if (member := members.get(request.public_key)) is not None:
            signer.check_not_revoked(member.index, source, "make a new request")
        if member is None:
            (index,) = signer.allocate_indices(1)
            member = request.build_member(index)
            _reserve_address(source, member, listeners)
            if member.cohort not in cohorts:
                _reserve_cohort_spelling(source, member.cohort, spellings)
            member = signer.sign_change(member)
            members[member.public_key] = member
            ledger.joins.append(member)
        elif replace(member, signature=b"") != request.build_member(member.index):
            raise OperatorError(
                f"{source} has the key of peer {member.index} but differs from its certificate"
            )
        elif member.index >= len(genesis.members) and not signer.keyring.is_authorized(member):
            if member.index not in signer.indices:
                raise OperatorError(
                    f"{source} has a certificate for index {member.index} from a key that is "
                    "revoked or rotated; sign it again with the operator's directory"
                )
            member = signer.sign_change(member)  # its key has been revoked or rotated since
        certificates.append(member)
    return certificates


def sign_removals(
    directory: Path,
    indices: Sequence[int],
    client: Client | None = None,
    *,
    force: bool = False,
    is_loss_confirmed: bool = False,
    allows_single_server: bool = False,
) -> list[Removal]:
    """Return the orders that remove the peers `indices` and revoke their keys.

    An index that the ledger or any peer knows to have been issued twice needs `force`.
    """
    with open_signer(directory, client) as signer:
        ledger = signer.ledger
        ambiguous_indices = set() if force else {member.index for member in ledger.duplicates}
        for index in indices:
            if not 0 <= index < ledger.next_index:
                raise OperatorError(f"peer index is {index}; expected 0 to {ledger.next_index - 1}")
            if index in ambiguous_indices:
                raise OperatorError(describe_duplicate_index(index))
        ledger.removed_indices.update(indices)
        phones = (row for index in indices for row in signer.phones.list_phones(index, index + 1))
        keys = {row.voter: row.public_key for row in phones}
    keys |= {member.index: member.public_key for member in ledger.joins}
    removals = (
        Removal(
            index,
            public_key=keys.get(index, b""),
            is_loss_confirmed=is_loss_confirmed,
            is_forced=force,
            allows_single_server=allows_single_server,
        )
        for index in sorted(set(indices))
    )
    return [signer.sign_change(removal) for removal in removals]


def sign_tally_permission(directory: Path, round_number: int, reader: int) -> str:
    """Return the `permission` with which the peer `reader` serves the tally of a round."""
    return sign_as_operator(directory, TallyPermission(round_number, reader)).format_text()


def check_cohort_spelling(signer: Signer, source: str, cohort: str) -> None:
    if cohort not in (cohorts := _list_cohorts(signer)):
        _reserve_cohort_spelling(source, cohort, {fold_cohort(name): name for name in cohorts})


def _list_cohorts(signer: Signer) -> list[str]:
    joined = (member.cohort for member in signer.ledger.joins)
    return sorted({*signer.genesis.packed_members.cohorts, *joined, *signer.ledger.phone_cohorts})


def _reserve_cohort_spelling(source: str, cohort: str, spellings: dict[str, str]) -> None:
    """A second spelling would be another cohort, which `cohort_minimum_percent` would wait for."""
    if (expected := spellings.setdefault(fold_cohort(cohort), cohort)) != cohort:
        raise OperatorError(
            f"{source}: cohort is {cohort!r}, and other peers have {expected!r}; expected one "
            "spelling, or distinct names"
        )


def _reserve_address(source: str, member: Member, listeners: dict[tuple[str, int], int]) -> None:
    if member.is_dialable:
        owner = listeners.setdefault((member.host, member.port), member.index)
        if owner != member.index:
            raise OperatorError(
                f"{source}: port {member.port} on host {member.host} belongs to peer {owner}"
            )
