"""The entries of a cell's log, and the state that a sequence of them produces."""

import hashlib
from collections.abc import Iterable, Sequence
from operator import itemgetter
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from tallynet.consensus.peer_set import NO_PEERS, PeerIndex, PeerSet
from tallynet.protocol.records.serialization import RemoteProtocolError, decode_value, encode_value

# A vote id is a prefix of the vote's digest, and tells apart two vectors of one voter. That voter
# chooses both, so a collision must cost 2**80 hashes. See journal/bugs/trust-2-short-vote-ids.md.
VOTE_ID_BYTES = 20
FORMAT_6_VOTE_ID_BYTES = 8  # of the votes that formats 1 to 6 have stored; checksums cover them
VoteId = Annotated[bytes, Meta(min_length=FORMAT_6_VOTE_ID_BYTES, max_length=VOTE_ID_BYTES)]
NewVoteId = Annotated[bytes, Meta(min_length=VOTE_ID_BYTES, max_length=VOTE_ID_BYTES)]
Admissions = dict[PeerIndex, VoteId]  # by voter

_CHECKSUM_MODULUS = 2**62


class CellEntry(Struct, frozen=True, array_like=True):
    """Admit the votes of `admissions`; then, if `is_close`, close the cell."""

    admissions: Admissions
    is_close: bool = False
    # Those without a receipt for a vote that has too few for full redundancy. Most are only late.
    lacking_holders: PeerSet = NO_PEERS
    is_partial: bool = False  # the redundancy needs some of them that the leader does not reach


class CellState:
    def __init__(self, entries: Iterable[bytes] = ()) -> None:
        self.admissions: Admissions = {}
        self.voters = NO_PEERS  # the keys of `admissions`
        self.is_closed = False
        self.lacking_holders = NO_PEERS
        self.has_partial_entry = False
        for entry in entries:
            self.apply_entry(entry)

    def apply_entry(self, encoded_entry: bytes) -> Admissions:
        """Return the new admissions. The first one for a voter wins; none counts after Close."""
        if self.is_closed:
            return {}
        entry = decode_value(encoded_entry, CellEntry)
        added = {
            voter: vote_id
            for voter, vote_id in entry.admissions.items()
            if voter not in self.admissions
        }
        self.admissions.update(added)
        self.voters |= PeerSet.from_indices(added)
        self.is_closed = entry.is_close
        self.lacking_holders |= entry.lacking_holders
        self.has_partial_entry |= entry.is_partial
        return added


class CellStateCache:
    """The state of a log that mostly grows, so that each entry is decoded once."""

    def __init__(self) -> None:
        self._entries: tuple[bytes, ...] = ()
        self._state = CellState()

    def compute_state(self, entries: tuple[bytes, ...]) -> CellState:
        """A later call with further entries updates the result in place."""
        if entries is self._entries:
            return self._state
        if entries[: len(self._entries)] != self._entries:
            self._entries, self._state = (), CellState()
        for entry in entries[len(self._entries) :]:
            self._state.apply_entry(entry)
        self._entries = entries
        return self._state


def check_entries(entries: Iterable[bytes], voters: PeerSet) -> None:
    """Raise `RemoteProtocolError` unless `entries`, from another peer, admit only `voters`."""
    for encoded_entry in entries:
        try:
            entry = decode_value(encoded_entry, CellEntry)
        except msgspec.DecodeError as error:
            raise RemoteProtocolError(f"invalid cell log entry: {error}") from error
        if not PeerSet.from_indices(entry.admissions) <= voters:
            raise RemoteProtocolError(
                "a cell log entry admits a voter of another cell, or a listed one"
            )


def compute_entry_hash(encoded_entry: bytes) -> bytes:
    return hashlib.sha256(encoded_entry).digest()[:16]


def get_vote_id(vote_digest: bytes) -> NewVoteId:
    """Return the id of a new vote. Compare a stored id with `is_id_of_vote`."""
    return vote_digest[:VOTE_ID_BYTES]


def is_id_of_vote(vote_id: VoteId | None, vote_digest: bytes) -> bool:
    """Return whether `vote_id`, of any format, names the vector that has `vote_digest`."""
    return vote_id in (vote_digest[:VOTE_ID_BYTES], vote_digest[:FORMAT_6_VOTE_ID_BYTES])


def combine_vote_ids(vote_ids: Sequence[VoteId]) -> VoteId:
    """Return a checksum of `vote_ids`. That of a single id is the id."""
    if len(vote_ids) == 1:
        return vote_ids[0]
    return hashlib.sha256(b"".join(vote_ids)).digest()[:VOTE_ID_BYTES]


def compute_closed_set_checksum(closed_set: Admissions) -> int:
    """Return a checksum that names `closed_set` in every partial tally that includes it."""
    items = sorted(closed_set.items(), key=itemgetter(0))  # tuples compare twice as slowly
    digest = hashlib.sha256(encode_value(items)).digest()
    return int.from_bytes(digest) % _CHECKSUM_MODULUS


def combine_checksums(closed_set_checksums: Iterable[int]) -> int:
    """Return the sum, which changes if a closed set is missing, repeated or different."""
    return sum(closed_set_checksums) % _CHECKSUM_MODULUS
