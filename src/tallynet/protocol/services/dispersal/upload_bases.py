"""Lets a voter upload only the difference from its previous vote.

Fragments must be decodable by any peer, so they are coded against the previous labels. The upload
goes to one delegate, so it can be coded against the previous vote that this delegate received,
which is a tenth as large. A delegate that lacks that vote asks for the full upload.
"""

import math
from typing import NamedTuple

from msgspec.structs import replace

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.dispersal import Upload
from tallynet.protocol.records.cell_log import VoteId, get_vote_id
from tallynet.tally.codec import VectorCodec
from tallynet.tally.revision import decode_revision, encode_revision, is_closer_than_labels
from tallynet.tally.vector import DecodeError, Vector, compute_vector_digest


class _Base(NamedTuple):
    height: int
    vote_id: VoteId
    vector: Vector


class UploadBases:
    """The last vote that passed between each voter and delegate, of which this peer is one."""

    def __init__(self, environment: Environment, history: History) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._history = history
        self._round_number = history.epoch.round_number
        self._task = history.epoch.settings.task  # of `_bases`
        self._expiry = math.inf  # of the bases of final rounds
        self._bases: dict[tuple[int, int], _Base] = {}  # by (voter, delegate)
        self.is_revision_useful = True  # for this peer's last vote that had a base
        self._sessions: dict[tuple[int, int], int] = {}  # by route of this peer's own votes

    def add_base(
        self, route: tuple[int, int], height: int, vote_id: VoteId, vector: Vector
    ) -> None:
        self._bases[route] = _Base(height, vote_id, vector)

    def add_previous_vote(self, route: tuple[int, int], vote_id: VoteId, vector: Vector) -> None:
        """Add a base that was sent ahead. It expires like an upload of the last final round."""
        if (
            base := self._bases.get(route)
        ) is None or base.height < self._history.epoch.round_height:
            self.add_base(route, self._history.epoch.round_height - 1, vote_id, vector)
            if not self._clock.now < self._expiry < math.inf:
                self._expiry = self._clock.now + self._timing.submission_lifetime_seconds
            self._clock.schedule_check(self._expiry)

    def has_base(self, route: tuple[int, int]) -> bool:
        return route in self._bases

    def check_session(self, route: tuple[int, int], session: int) -> None:
        """Drop the base if the connection has failed since: the delegate may have restarted."""
        if self._sessions.get(route) != session:
            self._sessions[route] = session
            self.remove_base(route)

    def remove_base(self, route: tuple[int, int]) -> None:
        self._bases.pop(route, None)

    def handle_new_height(self) -> None:
        """A vote for another task is no base, and may have another length."""
        if self._task != (task := self._history.epoch.settings.task):
            self._task, self._bases, self._sessions = task, {}, {}

    def check_timeouts(self) -> None:
        """Keep the bases of the last final round for a while, and no older ones."""
        history, epoch = self._history, self._history.epoch
        if self._round_number != epoch.round_number:
            self._round_number = epoch.round_number
            self._expiry = self._clock.now + self._timing.submission_lifetime_seconds
            self._remove_bases_below(history.list_heights(epoch.round_number - 1).start)
        if self._bases and self._expiry < math.inf and self._clock.check_deadline(self._expiry):
            self._expiry = math.inf
            self._remove_bases_below(epoch.round_height)

    def encode_upload(
        self, route: tuple[int, int], codec: VectorCodec, upload: Upload, vector: Vector
    ) -> Upload:
        """Return the shortest form of `upload`, which has the slices of `vector`."""
        base, byte_count = self._bases.get(route), upload.byte_count
        if base is not None:
            self.is_revision_useful = is_closer_than_labels(codec, vector, base.vector)
        if base is not None and self.is_revision_useful:
            payload = encode_revision(codec, vector, base.vector)
            other = replace(upload, slices=[payload], base_id=base.vote_id)
        elif codec.reference is not None and 2 * byte_count < codec.packed_size:
            # Probes of one context are spread over all slices, so one part is much shorter.
            other = replace(upload, slices=codec.encode_slices(vector, 1))
        else:
            return upload
        return other if other.byte_count < byte_count else upload

    def decode_upload(
        self, route: tuple[int, int], codec: VectorCodec, upload: Upload
    ) -> Vector | None:
        """Return None unless the result has the digest that `upload` names."""
        base = self._bases.get(route)
        if base is None or base.vote_id != upload.base_id or len(upload.slices) != 1:
            return None
        try:
            vector = decode_revision(codec, upload.slices[0], base.vector)
        except DecodeError:
            return None
        return vector if get_vote_id(compute_vector_digest(vector)) == upload.vote_id else None

    def _remove_bases_below(self, height: int) -> None:
        self._bases = {key: base for key, base in self._bases.items() if base.height >= height}
        self._sessions = {key: item for key, item in self._sessions.items() if key in self._bases}
