"""Prepares two delegates for a vote that the round may wait for.

After the leader's notice, the voter connects to both and gives each its previous vote, unless they
have that. The vote itself is then a short revision. See journal/decisions/late-votes.md.
"""

from functools import cached_property

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.chain.saved_vote import read_saved_vote
from tallynet.protocol.chain.vote_slices import decode_vote
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.dispersal import LateVoteNotice, UploadBase
from tallynet.protocol.placement.delegation import is_replicated, list_late_delegates, uses_bases
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.placement import estimate_upload_seconds
from tallynet.protocol.records.cell_log import get_vote_id
from tallynet.protocol.services.dispersal.upload_bases import UploadBases
from tallynet.tally.codec import VectorCodec
from tallynet.tally.vector import Vector

MAX_PREPARATION_COUNT = 6  # at one height, however often connections fail


class LateDelegates:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        history: History,
        labels: LabelStore,
        cell: Cell,
        codec: VectorCodec,
        bases: UploadBases,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._history, self._epoch = history, history.epoch
        self._member = history.epoch.registry.members[self._index]
        self._labels = labels
        self._cell = cell
        self._codec = codec
        self._bases = bases
        self._absent: PeerSet | None = None  # None before the notice
        self._prepared: set[tuple[int, int]] = set()  # (delegate, session)

    def handle_notice(self, sender: int, notice: LateVoteNotice) -> None:
        self._absent = notice.absent
        self._clock.schedule_check(self._clock.now)

    def list_delegates(self) -> list[int]:
        """Return up to two, and none unless this peer's vote is late."""
        if self._absent is None:
            return []
        excluded = self._absent | self._detector.suspected
        return [peer for peer in self._candidates if peer not in excluded][:2]

    def prepare_delegates(self) -> None:
        """Call it on every check while this peer has no vote."""
        for delegate in self.list_delegates():
            session = self._detector.get_session(delegate)
            if delegate == self._index:
                continue
            if (delegate, session) in self._prepared or len(
                self._prepared
            ) >= MAX_PREPARATION_COUNT:
                continue
            self._prepared.add((delegate, session))
            self._outbox.open_connection(delegate)
            self._bases.check_session(route := (self._index, delegate), session)
            if not self._bases.has_base(route) and (previous := self._previous_vote) is not None:
                message, vector = previous
                self._outbox.count_mark(Mark.BASE_SENT_AHEAD)
                self._bases.add_previous_vote(route, message.vote_id, vector)
                self._outbox.send_message(delegate, message)

    @cached_property
    def _candidates(self) -> list[int]:
        return list_late_delegates(self._epoch.layout, self._cell, self._epoch.height, self._index)

    @cached_property
    def _previous_vote(self) -> tuple[UploadBase, Vector] | None:
        """It is None if sending it would gain nothing, or could delay the vote by seconds."""
        number = self._epoch.round_number - 1
        if not (self._bases.is_revision_useful and uses_bases(self._member, self._cell)):
            return None
        if self._history.get_settings(number).task != self._epoch.settings.task:
            return None
        if (saved := read_saved_vote(self._disk, number)) is None:
            return None
        is_small = is_replicated(max(map(len, saved.slices)), len(saved.slices))
        if not is_small or (number > 1 and self._labels.read_labels(number - 1) is None):
            return None
        vote_id = get_vote_id(saved.digest)
        if (vector := decode_vote(self._labels.get_codec(number), saved.slices, vote_id)) is None:
            return None
        (payload,) = self._codec.encode_slices(vector, 1)
        if (
            2 * estimate_upload_seconds(self._member, len(payload))
            > self._timing.ping_interval_seconds
        ):
            return None
        return UploadBase(self._epoch.height, vote_id, payload), vector
