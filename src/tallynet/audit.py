"""Verify a final round from outside, through the HTTP API of one or more peers."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from tallynet.client import (
    Acknowledgement,
    CatchingUpError,
    Client,
    ClientError,
    ExpiredError,
    InvalidResponseError,
    NotFinalError,
    PeerStatus,
    PeerUnreachableError,
    PermissionRequiredError,
    UnauthorizedError,
    UnavailableError,
    load_vote,
)
from tallynet.consensus.peer_set import PeerSet
from tallynet.errors import OperatorError
from tallynet.protocol.chain.registries import Registries
from tallynet.protocol.environment.change_verifier import describe_change, list_claims
from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.genesis import Genesis, Settings
from tallynet.protocol.interface import AbortedAttempt, RoundRecord
from tallynet.protocol.records.decision import (
    Abort,
    Checkpoint,
    Decision,
    Final,
    compute_tally_digest,
)
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.ledger import Ledger, apply_decision, list_batches
from tallynet.protocol.records.registry import Registry
from tallynet.tally.histogram import Tally, count_votes, merge_tallies
from tallynet.tally.labels import elect_labels
from tallynet.tally.vector import Vector, check_class_range, compute_vector_digest

QUERY_THREAD_COUNT = 16
TALLY_ATTEMPT_COUNT = 3  # each through another peer, and until the timeout
VOTES_PER_BATCH = 256  # bounds the memory for vote files


class MismatchError(OperatorError):
    """Two things that a promise makes equal differ."""

    def __init__(self, check: str, detail: str) -> None:
        super().__init__(f"mismatch in {check}: {detail}")


class _Answer(NamedTuple):
    client: Client
    record: RoundRecord
    labels_digest: str


class _Reader(NamedTuple):
    client: Client
    permission: str | None


def audit_round(
    clients: Sequence[Client],
    round_number: int,
    acknowledgements: Sequence[Acknowledgement] = (),
    vote_directory: Path | None = None,
    timeout: float = 10.0,
    report_result: Callable[[str], None] = lambda result: None,
    get_permission: Callable[[int], str | None] = lambda peer: None,
) -> None:
    """Report each check that passes. Raise `MismatchError` for the first one that fails.

    `vote_directory` holds `INDEX.npy` for each participant. A peer that does not serve the final
    round within `timeout` seconds is counted but not compared. If a label needs several votes,
    the tally is read through a peer for which `get_permission` has the operator's.
    """
    _check_chain_heads(clients)
    answers = _collect_answers(clients, round_number, timeout)
    client, record, _ = answers[0]
    _check_agreement(answers)
    report_result(
        f"agreement: {len(answers)} of {len(clients)} peers answered, with equal records and labels"
    )
    genesis = client.get_genesis()
    settings = _check_history(client, genesis, record, round_number)
    report_result(
        f"hash chain: {record.height} decisions lead from network {genesis.compute_digest().hex()} "
        f"to the record, with {len(record.participants)} of {record.registered_count} peers"
    )
    for acknowledgement in acknowledgements:
        result = _check_acknowledgement(acknowledgement, record, vote_directory, settings)
        report_result(f"acknowledgement: {result}")
    readers: Iterator[_Reader] = (_Reader(item.client, None) for item in answers)
    if settings.minimum_label_votes > 1:
        permits = (_Reader(item, get_permission(item.get_status().peer)) for item, _ in readers)
        readers = (reader for reader in permits if reader.permission)
    reader = next(readers, _Reader(client, None))
    try:
        tally = _read_tally(reader, readers, round_number, timeout)
    except (ExpiredError, PermissionRequiredError) as error:
        if vote_directory is not None or (
            reader.permission and not isinstance(error, ExpiredError)
        ):
            raise
        report_result(f"tally: not checked: {error}")
        return
    _check_tally(tally, record, settings)
    report_result("tally: it has the record's tally_digest")
    _check_labels(client.get_labels(round_number, timeout), record, tally, settings)
    report_result("labels: each is the one that its row of the tally gives")
    if vote_directory is not None:
        _check_votes(vote_directory, record, tally, settings)
        report_result(f"votes: the tally is the sum of {len(record.participants)} vote files")


def _read_tally(
    reader: _Reader, untried: Iterator[_Reader], round_number: int, timeout: float
) -> Tally:
    """A peer that is cut off has the round's record, but may reach too few of its holders."""
    attempt = 1
    while True:
        try:
            return reader.client.get_tally(
                round_number, timeout=timeout, permission=reader.permission
            )
        except (CatchingUpError, PeerUnreachableError, UnavailableError):
            successor = next((item for item in untried if _has_quorum(item.client)), None)
            if successor is None or attempt == TALLY_ATTEMPT_COUNT:
                raise
            reader, attempt = successor, attempt + 1


def _has_quorum(client: Client) -> bool:
    try:
        return client.get_status().cause not in ("isolated", "no_quorum", "version_mismatch")
    except PeerUnreachableError:
        return False


def _check_chain_heads(clients: Sequence[Client]) -> None:
    """A peer that is not ready serves no round, but may have another result for one.

    Each decision has the hash of its predecessor, so one comparison covers a peer's whole chain.
    """

    def read_head(client: Client) -> tuple[Client, PeerStatus, bytes] | None:
        try:
            status = client.get_status()
            decision = client.get_decision(status.height - 1) if status.height > 1 else b""
        except ClientError:
            return None
        return client, status, decision

    with ThreadPoolExecutor(QUERY_THREAD_COUNT) as executor:
        heads = list(filter(None, executor.map(read_head, clients)))
    heads.sort(key=lambda head: head[1].height, reverse=True)
    for _, status, decision in heads:
        longest_client, longest_status, _ = heads[0]
        if decision and decision != longest_client.get_decision(status.height - 1):
            raise MismatchError(
                "agreement",
                f"peers {status.peer} and {longest_status.peer} have diverged: they differ in "
                f"decision {status.height - 1}",
            )
        if status.conflicting_peers:
            raise MismatchError(
                "agreement",
                f"peer {status.peer} reports that peer {status.conflicting_peers[0]} has diverged "
                "from its chain of decisions",
            )


def _collect_answers(clients: Sequence[Client], round_number: int, timeout: float) -> list[_Answer]:
    def query_peer(client: Client) -> _Answer | OperatorError:
        try:
            digest = compute_vector_digest(client.get_labels(round_number, timeout))
            return _Answer(client, client.get_record(round_number), digest.hex())
        except (PeerUnreachableError, CatchingUpError, NotFinalError, UnavailableError) as error:
            return error
        except (UnauthorizedError, InvalidResponseError) as error:
            return error  # a peer of another host has this port, which another program uses here

    with ThreadPoolExecutor(QUERY_THREAD_COUNT) as executor:
        results = list(executor.map(query_peer, clients))
    if not (answers := [result for result in results if isinstance(result, _Answer)]):
        raise OperatorError(f"no peer serves round {round_number} as final: {results[0]}")
    return answers


def _check_agreement(answers: Sequence[_Answer]) -> None:
    reference = answers[0]
    for client, record, labels_digest in answers:
        for name in RoundRecord.__struct_fields__:
            if getattr(record, name) != getattr(reference.record, name):
                raise MismatchError(
                    "agreement",
                    f"{client.api_url} and {reference.client.api_url} differ in the field {name}",
                )
        if labels_digest != record.labels_digest:
            raise MismatchError(
                "agreement",
                f"the labels from {client.api_url} have digest {labels_digest}; "
                f"the record has {record.labels_digest}",
            )


def _check_history(
    client: Client, genesis: Genesis, record: RoundRecord, round_number: int
) -> Settings:
    """Compare `record` with the one that the chain implies, and return the round's settings."""
    aborted_attempts: list[AbortedAttempt] = []
    for decision, decision_hash, registry, keyring in _read_chain(
        client, genesis, record.height or 0
    ):
        outcome = decision.outcome
        if decision.round_number == round_number and isinstance(outcome, Abort):
            aborted_attempts.append(AbortedAttempt(decision.attempt, outcome.reason))
        if decision.round_number == round_number and isinstance(outcome, Final):
            expected_fields = {
                "round": round_number,
                "state": "final",
                "attempt": decision.attempt,
                "aborted_attempts": aborted_attempts,
                "registered_count": len(registry.members),
                "participants": list(outcome.participants),
                "labels_digest": outcome.labels_digest.hex(),
                "tally_digest": outcome.tally_digest.hex(),
                "count_exponents_digest": outcome.count_exponents_digest.hex() or None,
                "height": decision.height,
                "decision_hash": decision_hash.hex(),
            }
            for name, expected_value in expected_fields.items():
                if getattr(record, name) != expected_value:
                    raise MismatchError(
                        "record", f"its {name} differs from decision {decision.height}"
                    )
            return keyring.get_settings(round_number)
    raise MismatchError("record", f"no decision up to height {record.height} finalizes the round")


def _read_chain(
    client: Client, genesis: Genesis, last_height: int
) -> Iterator[tuple[Decision, bytes, Registry, Keyring]]:
    """Yield each valid decision, its hash, the registry before it and the keyring after it."""
    previous_hash, keyring = genesis.compute_digest(), Keyring.from_genesis(genesis)
    last_decision: dict[int, Decision] = {}  # by height; `Registries` reads no other
    registries = Registries(genesis, Disk(EmptyStorage()), last_decision.__getitem__)
    ledger = Ledger(round_number=0, attempt=0)
    for height in range(1, last_height + 1):
        content = client.get_decision(height)
        try:
            decision = Decision.decode_record(content)
        except (ValueError, msgspec.DecodeError) as error:
            raise MismatchError("hash chain", f"decision {height} is invalid: {error}") from error
        if (decision.height, decision.previous_hash) != (height, previous_hash):
            raise MismatchError("hash chain", f"decision {height} does not follow its predecessor")
        position = (decision.round_number, decision.attempt if decision.round_number else 0)
        if position != (expected_position := (ledger.round_number, ledger.attempt)):
            raise MismatchError(
                "round order",
                f"decision {height} is for (round, attempt) {position}; "
                f"expected {expected_position}",
            )
        registry = registries.build_registry(height)
        _check_voters(decision, registry, ledger.voters)
        _check_decision(decision, registry, keyring)
        keyring = keyring.apply_decision(decision)
        previous_hash = decision.compute_hash()
        yield decision, previous_hash, registry, keyring
        ledger = apply_decision(ledger, decision)
        if not isinstance(decision.outcome, Abort | Checkpoint):
            ledger = Ledger(decision.round_number + 1)
        last_decision.clear()
        last_decision[height] = decision
        registries.add_decision(decision, is_stored=True)


def _check_voters(decision: Decision, registry: Registry, listed: PeerSet) -> None:
    """A voter must be registered when it is listed. It stays listed if it is then removed."""
    name, outcome = f"decision {decision.height}", decision.outcome
    added = [batch.voters for batch in list_batches(outcome)]
    if isinstance(outcome, Final):
        if dropped := listed - outcome.participants:
            raise MismatchError("record", f"{name} omits listed peer {min(dropped)}")
        added.append(outcome.participants - listed)
    for voters in added:
        if unregistered := voters - registry.indices:
            raise MismatchError("quorum", f"{name} counts unregistered peer {min(unregistered)}")


def _check_decision(decision: Decision, registry: Registry, keyring: Keyring) -> None:
    name = f"decision {decision.height}"
    if isinstance(outcome := decision.outcome, Final) and (
        shortfall := registry.find_shortfall(
            outcome.participants, keyring.get_settings(decision.round_number)
        )
    ):
        raise MismatchError("quorum", f"in {name}, {shortfall}")
    for keys, change in list_claims(keyring, [decision]):
        if not keys.is_authorized(change):
            message = f"in {name}, {describe_change(change)} has no valid signature"
            raise MismatchError("membership", message)


def _check_acknowledgement(
    acknowledgement: Acknowledgement,
    record: RoundRecord,
    vote_directory: Path | None,
    settings: Settings,
) -> str:
    peer, attempt = acknowledgement.peer, acknowledgement.attempt
    if acknowledgement.round != record.round:
        raise OperatorError(
            f"the acknowledgement of peer {peer} is for round {acknowledgement.round}; "
            f"expected round {record.round}"
        )
    if any(aborted.attempt == attempt for aborted in record.aborted_attempts):
        return f"attempt {attempt} of peer {peer} is recorded as aborted"
    if attempt != record.attempt:
        raise MismatchError("acknowledgement", f"attempt {attempt} is neither final nor aborted")
    if peer not in record.participants:
        raise MismatchError("acknowledgement", f"peer {peer} is not a participant")
    if vote_directory is None:
        return f"peer {peer} is a participant"
    digest = compute_vector_digest(_load_participant_vote(vote_directory, peer, settings)).hex()
    if digest != acknowledgement.digest:
        raise MismatchError(
            "acknowledgement",
            f"the vote file of peer {peer} has digest {digest}; expected {acknowledgement.digest}",
        )
    return f"peer {peer} is a participant, and its vote file has the acknowledged digest"


def _check_tally(tally: Tally, record: RoundRecord, settings: Settings) -> None:
    if tally.stop != settings.probe_count:
        raise MismatchError("tally", f"it has {tally.stop} rows; expected {settings.probe_count}")
    boundaries, radix = [*record.tally_part_starts, tally.stop], record.tally_digest_radix or 0
    if boundaries[0] != 0 or boundaries != sorted(boundaries) or radix < 2:
        raise MismatchError("tally", "the record's parts do not describe a hash tree of all rows")
    part_digests = [tally.select_rows(*rows).compute_digest() for rows in pairwise(boundaries)]
    if (digest := compute_tally_digest(part_digests, radix).hex()) != record.tally_digest:
        raise MismatchError("tally", f"it has digest {digest}; expected {record.tally_digest}")
    row_sums = np.diff(
        np.concatenate([[0], tally.counts.cumsum(dtype=np.int64)])[tally.row_offsets]
    )
    if row_sums[probe := row_sums.argmax()] > len(record.participants):
        raise MismatchError(
            "tally",
            f"probe {probe} has {row_sums[probe]} votes of {len(record.participants)} participants",
        )


def _check_labels(labels: Vector, record: RoundRecord, tally: Tally, settings: Settings) -> None:
    expected = elect_labels(tally, settings.first_averaged_probe, settings.minimum_label_votes)
    expected_labels = expected.vector
    if len(labels) != len(expected_labels):
        raise MismatchError("labels", f"there are {len(labels)}; expected {len(expected_labels)}")
    if len(probes := np.flatnonzero(labels != expected_labels)):
        probe = probes[0]
        raise MismatchError(
            "labels",
            f"probe {probe} has label {labels[probe]}; the tally gives {expected_labels[probe]}",
        )
    if expected.compute_exponents_digest().hex() != (record.count_exponents_digest or ""):
        raise MismatchError("labels", "the tally gives other count exponents than the record names")


def _check_votes(
    vote_directory: Path, record: RoundRecord, tally: Tally, settings: Settings
) -> None:
    total = count_votes(np.empty((0, settings.probe_count), np.int32), 0)
    for start in range(0, len(record.participants), VOTES_PER_BATCH):
        peers = record.participants[start : start + VOTES_PER_BATCH]
        votes = np.stack([_load_participant_vote(vote_directory, peer, settings) for peer in peers])
        total = merge_tallies([total, count_votes(votes, 0)])
    if total.compute_digest() == tally.compute_digest():
        return
    for probe in range(settings.probe_count):
        actual_counts, expected_counts = _read_row(tally, probe), _read_row(total, probe)
        if differences := actual_counts.items() ^ expected_counts.items():
            class_index, _ = min(differences)
            raise MismatchError(
                "votes",
                f"count[{probe}, {class_index}] is {actual_counts.get(class_index, 0)}; "
                f"the vote files give {expected_counts.get(class_index, 0)}",
            )


def _read_row(tally: Tally, probe: int) -> dict[int, int]:
    row = tally.select_rows(probe, probe + 1)
    return dict(zip(row.classes.tolist(), row.counts.tolist(), strict=True))


def _load_participant_vote(vote_directory: Path, peer: int, settings: Settings) -> Vector:
    if not (path := vote_directory / f"{peer}.npy").is_file():
        raise OperatorError(f"{path} does not exist, and peer {peer} is a participant")
    if len(vote := load_vote(path)) != settings.probe_count:
        raise OperatorError(f"{path} has {len(vote)} values; expected {settings.probe_count}")
    try:
        check_class_range(vote, settings.class_count)
    except ValueError as error:
        raise OperatorError(f"{path}: {error}") from error
    return vote
