"""The per-height state for tallying: always for the current height, on demand for older ones."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.tunnels import Tunnels
from tallynet.protocol.messages.base import TallyMessage
from tallynet.protocol.messages.tallying import (
    ClosedSetReply,
    ClosedSetRequest,
    ConnectionRequest,
    FragmentsReply,
    FragmentsRequest,
    RestoreRequest,
    TaskRefusal,
    TaskRequest,
    TaskResult,
)
from tallynet.protocol.records.cell_log import Admissions, VoteId
from tallynet.protocol.services.tallying.reconstruction import FragmentReconstruction
from tallynet.protocol.services.tallying.task_runner import TaskRunner
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.protocol.services.tallying.voter_connections import VoterConnections
from tallynet.tally.codec import VectorCodec

# Without a limit, reading or repairing many tallies keeps each in memory for its whole lease.
MAX_FINISHED_HEIGHT_COUNT = 3


@dataclass(frozen=True)
class HeightState:
    epoch: Epoch
    codec: VectorCodec
    reconstruction: FragmentReconstruction
    runner: TaskRunner

    @property
    def is_finished(self) -> bool:
        return self.runner.is_finished and self.reconstruction.is_finished


class HeightStates:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        tunnels: Tunnels,
        disk: Disk,
        random: Random,
        history: History,
        labels: LabelStore,
        is_tally_lost: Callable[[int], bool],
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._detector = detector
        self._tunnels = tunnels
        self._disk = disk
        self._random = random
        self._history = history
        self._labels = labels
        self._is_tally_lost = is_tally_lost
        self.connections = VoterConnections(environment, detector, history)
        self._stores: dict[int, VoteStore] = {}
        self._height_states: dict[int, HeightState] = {}
        self._expiries: dict[int, float] = {}
        # By (height, cell index): the ids of a lost closed set that its voters have sent so far.
        self._collected_ids: dict[tuple[int, int], Admissions] = {}
        # By aborted height of the open round. An entry outlives the store and its fragments.
        self._stored_ids: dict[int, dict[int, list[VoteId]]] = {}

    def get_store(self, height: int) -> VoteStore:
        history = self._history
        self._expiries[height] = self._clock.now + self._timing.demand_lease_seconds
        if height not in self._stores:
            self._unload_finished_heights()
            epoch = history.load_epoch(height)
            self._discard_expired_ids()
            self._stores[height] = VoteStore(
                self._environment,
                self._detector,
                self._disk,
                self._random,
                history,
                epoch,
                self._collected_ids,
                self.connections,
            )
        return self._stores[height]

    def get_state(self, height: int) -> HeightState | None:
        """Return None while the labels that the votes are coded against are being fetched."""
        store = self.get_store(height)
        if height not in self._height_states:
            if (codec := self._labels.fetch_codec(store.epoch.round_number)) is None:
                return None
            reconstruction = FragmentReconstruction(
                self._environment, self._detector, self._tunnels, self._disk, store, codec
            )
            runner = TaskRunner(
                self._environment,
                self._detector,
                self._random,
                store,
                reconstruction,
                codec,
                partial(self._is_tally_lost, height),
            )
            self._height_states[height] = HeightState(store.epoch, codec, reconstruction, runner)
        return self._height_states[height]

    def load_stored_ids(self, height: int) -> dict[int, list[VoteId]]:
        """Return the ids of the votes with a fragment at an aborted `height`, by voter.

        Only a loaded store changes them, so the fragments are read from the disk at most once.
        """
        if height not in self._stored_ids or height in self._stores:
            store = self._stores.get(height) or self.get_store(height)  # renews no lease
            self._stored_ids[height] = _index_vote_ids(store)
        return self._stored_ids[height]

    def list_reported_losses(self) -> list[int]:
        """Return the heights at which a read of this peer waits for an input that is lost."""
        return [h for h, state in self._height_states.items() if state.runner.has_lost_read]

    def unload_height(self, height: int) -> None:
        if (store := self._stores.pop(height, None)) is not None:
            if height in self._stored_ids:
                self._stored_ids[height] = _index_vote_ids(store)
            store.close()
            del self._expiries[height]
        self._height_states.pop(height, None)

    def handle_message(self, sender: int, message: TallyMessage) -> None:
        height = message.subject_height
        match message:
            case ClosedSetRequest(connection=ConnectionRequest()):
                self.connections.handle_request(sender, message)
            case ClosedSetRequest():
                self.get_store(height).handle_closed_set_request(sender, message)
            case ClosedSetReply():
                self.get_store(height).handle_closed_set_reply(sender, message)
            case FragmentsRequest():
                self.get_store(height).handle_fragments_request(sender, message)
            case _ if (height_state := self.get_state(height)) is not None:
                _dispatch_to_state(height_state, sender, message)

    def check_timeouts(self) -> None:
        for height, store in list(self._stores.items()):
            if height != self._history.height and self._clock.now > self._expiries[height]:
                self.unload_height(height)
                self._disk.request_sync()
                continue
            store.check_timeouts()
            if (height_state := self._height_states.get(height)) is not None:
                height_state.runner.check_timeouts()
                height_state.reconstruction.check_timeouts()

    def _discard_expired_ids(self) -> None:
        history = self._history
        for height in self._stored_ids.keys() - history.epoch.aborted_heights:
            del self._stored_ids[height]
        for height, cell_index in list(self._collected_ids):
            if height < history.get_last_height(history.first_retained_round):
                del self._collected_ids[height, cell_index]

    def _unload_finished_heights(self) -> None:
        """Keep those that were used last. A later request computes the others again."""
        heights = [
            height
            for height, store in self._stores.items()
            if height != self._history.height
            and not store.is_fetching
            and (height not in self._height_states or self._height_states[height].is_finished)
        ]
        heights.sort(key=self._expiries.__getitem__)
        for height in heights[:-MAX_FINISHED_HEIGHT_COUNT]:
            self.unload_height(height)


def _index_vote_ids(store: VoteStore) -> dict[int, list[VoteId]]:
    ids_by_voter: dict[int, list[VoteId]] = {}
    for voter, vote_id in store.fragments:
        ids_by_voter.setdefault(voter, []).append(vote_id)
    return ids_by_voter


def _dispatch_to_state(height_state: HeightState, sender: int, message: TallyMessage) -> None:
    match message:
        case TaskResult():
            height_state.runner.handle_result(sender, message)
        case TaskRefusal():
            height_state.runner.handle_refusal(sender, message)
        case TaskRequest():
            height_state.runner.handle_request(sender, message)
        case RestoreRequest():
            height_state.reconstruction.handle_restore_request(sender, message)
        case FragmentsReply(is_restored=True):
            height_state.reconstruction.handle_restore_reply(sender, message)
        case FragmentsReply():
            height_state.reconstruction.handle_fragments_reply(sender, message)
