"""The per-height state for tallying: always for the current height, on demand for older ones."""

from dataclasses import dataclass

from tallynet.protocol.admission.vote_store import VoteStore
from tallynet.protocol.chain.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.context import Context
from tallynet.protocol.messages import (
    ClosedSetReply,
    ClosedSetRequest,
    FragmentsReply,
    FragmentsRequest,
    RestoreReply,
    RestoreRequest,
    TallyMessage,
    TaskRequest,
    TaskResult,
)
from tallynet.protocol.recovery.restorer import Restorer
from tallynet.protocol.tallying.task_runner import TaskRunner
from tallynet.tally.codec import VectorCodec

# Without a limit, reading many tallies keeps each in memory for its whole lease.
MAX_FINISHED_HEIGHT_COUNT = 3


@dataclass(frozen=True)
class Tallier:
    epoch: Epoch
    codec: VectorCodec
    restorer: Restorer
    runner: TaskRunner


class Talliers:
    def __init__(self, context: Context, history: History, labels: LabelStore) -> None:
        self._context = context
        self._history = history
        self._labels = labels
        self._stores: dict[int, VoteStore] = {}
        self._talliers: dict[int, Tallier] = {}
        self._expiries: dict[int, float] = {}

    def get_store(self, height: int) -> VoteStore:
        context, history = self._context, self._history
        self._expiries[height] = context.now + context.timing.demand_lease_seconds
        if height not in self._stores:
            self._unload_finished_heights()
            epoch = history.epoch if height == history.height else history.build_epoch(height)
            self._stores[height] = VoteStore(context, history, epoch)
        return self._stores[height]

    def get_tallier(self, height: int) -> Tallier | None:
        """Return None while the labels that the votes are coded against are being fetched."""
        store = self.get_store(height)
        if height not in self._talliers:
            if (codec := self._labels.fetch_codec(store.epoch.round_number)) is None:
                return None
            restorer = Restorer(self._context, store, codec)
            runner = TaskRunner(self._context, store, restorer, codec)
            self._talliers[height] = Tallier(store.epoch, codec, restorer, runner)
        return self._talliers[height]

    def unload_height(self, height: int) -> None:
        if (store := self._stores.pop(height, None)) is not None:
            store.save_fragments()
            store.on_change = lambda: None  # breaks a reference cycle, which frees memory at once
            del self._expiries[height]
        self._talliers.pop(height, None)

    def handle_message(self, sender: int, message: TallyMessage) -> None:
        height = message.subject_height
        if not BOOTSTRAP_HEIGHT < height <= self._history.height:
            return
        if message.height == height < self._history.height:
            return  # the sender does not know yet that the attempt has ended
        match message:
            case ClosedSetRequest():
                self.get_store(height).handle_closed_set_request(sender, message)
            case ClosedSetReply():
                self.get_store(height).handle_closed_set_reply(sender, message)
            case FragmentsRequest():
                self.get_store(height).handle_fragments_request(sender, message)
            case _ if (tallier := self.get_tallier(height)) is not None:
                _dispatch_to_tallier(tallier, sender, message)

    def check_timeouts(self) -> None:
        for height, store in list(self._stores.items()):
            if height != self._history.height and self._context.now > self._expiries[height]:
                self.unload_height(height)
                self._context.disk.request_sync()
                continue
            store.check_timeouts()
            if (tallier := self._talliers.get(height)) is not None:
                tallier.runner.check_timeouts()
                tallier.restorer.check_timeouts()

    def _unload_finished_heights(self) -> None:
        """Keep those that were used last. A later request computes the others again."""
        heights = [
            height
            for height, tallier in self._talliers.items()
            if height != self._history.height and tallier.runner.is_finished
        ]
        heights.sort(key=self._expiries.__getitem__)
        for height in heights[:-MAX_FINISHED_HEIGHT_COUNT]:
            self.unload_height(height)


def _dispatch_to_tallier(tallier: Tallier, sender: int, message: TallyMessage) -> None:
    match message:
        case TaskResult():
            tallier.runner.handle_result(sender, message)
        case TaskRequest():
            tallier.runner.handle_request(sender, message)
        case RestoreRequest():
            tallier.restorer.handle_restore_request(sender, message)
        case RestoreReply():
            tallier.restorer.handle_restore_reply(sender, message)
        case FragmentsReply():
            tallier.restorer.handle_fragments_reply(sender, message)
