"""Lets a low-bandwidth voter upload only the difference from its previous vote.

Fragments must be decodable by any peer, so they are coded against the previous labels. The upload
goes to one delegate, so it can be coded against the previous vote that this delegate received,
which is less than half as large. A delegate that lacks that vote asks for the full upload.
"""

import math
from typing import NamedTuple

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.dispersal import Upload
from tallynet.protocol.records.cell_log import VoteId, get_vote_id
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import DecodeError, Vector, compute_vector_digest

# A base is another peer's raw vote, so it is erased this long after its round's decision.
RETENTION_SECONDS = 540.0


class _Base(NamedTuple):
    height: int
    vote_id: VoteId
    vector: Vector


class UploadBases:
    """The last vote that passed between each voter and delegate, of which this peer is one."""

    def __init__(self, environment: Environment, history: History) -> None:
        self._clock = environment.clock
        self._settings = environment.identity.settings
        self._history = history
        self._round_number = history.epoch.round_number
        self._expiry = math.inf  # of the bases of final rounds
        self._bases: dict[tuple[int, int], _Base] = {}  # by (voter, delegate)
        self._session: tuple[tuple[int, int], int] | None = None  # of the last own upload

    def add_base(
        self, route: tuple[int, int], height: int, vote_id: VoteId, vector: Vector
    ) -> None:
        self._bases[route] = _Base(height, vote_id, vector)

    def check_session(self, route: tuple[int, int], session: int) -> None:
        """Drop the base if the connection has failed since: the delegate may have restarted."""
        if self._session != (route, session):
            self._session = (route, session)
            self.remove_base(route)

    def remove_base(self, route: tuple[int, int]) -> None:
        self._bases.pop(route, None)

    def check_timeouts(self) -> None:
        """Keep the bases of the last final round for a while, and no older ones."""
        history, epoch = self._history, self._history.epoch
        if self._round_number != epoch.round_number:
            self._round_number = epoch.round_number
            self._expiry = self._clock.now + RETENTION_SECONDS
            self._remove_bases_below(history.list_heights(epoch.round_number - 1).start)
        if self._bases and self._expiry < math.inf and self._clock.check_deadline(self._expiry):
            self._expiry = math.inf
            self._remove_bases_below(epoch.round_height)

    def encode_upload(
        self, route: tuple[int, int], height: int, vote_id: VoteId, vector: Vector
    ) -> Upload | None:
        if (base := self._bases.get(route)) is None:
            return None
        payload = self._build_codec(base).encode_labels(vector)
        return Upload(height, vote_id, [payload], base.vote_id)

    def decode_upload(self, route: tuple[int, int], upload: Upload) -> Vector | None:
        """Return None unless the result has the digest that `upload` names."""
        base = self._bases.get(route)
        if base is None or base.vote_id != upload.base_id or len(upload.slices) != 1:
            return None
        try:
            vector = self._build_codec(base).decode_labels(upload.slices[0], 0, len(base.vector))
        except DecodeError:
            return None
        return vector if get_vote_id(compute_vector_digest(vector)) == upload.vote_id else None

    def _remove_bases_below(self, height: int) -> None:
        self._bases = {key: base for key, base in self._bases.items() if base.height >= height}

    def _build_codec(self, base: _Base) -> VectorCodec:
        return VectorCodec(self._settings.probe_count, self._settings.class_count, base.vector)
