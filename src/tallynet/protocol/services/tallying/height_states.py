"""The per-height state for tallying: always for the current height, on demand for older ones."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.chain.tally_plan import TallyPlan, find_tally_plan
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.base import TallyMessage
from tallynet.protocol.messages.tallying import (
    ClosedSetReply,
    ClosedSetRequest,
    ConnectionRequest,
    CountIncrement,
    FragmentBatchReply,
    FragmentBatchRequest,
    FragmentsReply,
    FragmentsRequest,
    IncrementRequest,
    RestoreRequest,
    TaskRefusal,
    TaskRequest,
    TaskResult,
    VoteIdsReply,
    VoteIdsRequest,
)
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.decision import Abort, Decision, Final
from tallynet.protocol.records.ledger import count_batches
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.services.tallying import stored_sums
from tallynet.protocol.services.tallying.batch_rebuilder import BatchRebuilder
from tallynet.protocol.services.tallying.fragment_store import FragmentStore, VoteKey
from tallynet.protocol.services.tallying.height_counts import HeightCounts
from tallynet.protocol.services.tallying.ledger_sums import LedgerSums
from tallynet.protocol.services.tallying.progress_reporter import ProgressReporter
from tallynet.protocol.services.tallying.reconstruction import FragmentReconstruction
from tallynet.protocol.services.tallying.stored_sums import BlobStore, PendingTally, StoredSums
from tallynet.protocol.services.tallying.sum_standby import SumStandby
from tallynet.protocol.services.tallying.task_output import compute_root_digest
from tallynet.protocol.services.tallying.task_runner import TaskRunner
from tallynet.protocol.services.tallying.vote_denials import VoteDenials
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.protocol.services.tallying.voter_connections import VoterConnections
from tallynet.protocol.services.tallying.work_queue import WorkGroup, WorkQueue
from tallynet.tally.codec import VectorCodec
from tallynet.tally.paged_tally import PagedTally

# Without a limit, reading or folding many tallies keeps each in memory for its whole lease.
MAX_FINISHED_HEIGHT_COUNT = 3
# Running sums demand one batch at a time. While they are behind, this many later ones keep their
# counts: a slow holder that had to count each batch twice would never catch up.
MAX_AWAITED_HEIGHT_COUNT = 8


@dataclass(frozen=True)
class HeightState:
    epoch: Epoch
    codec: VectorCodec
    reconstruction: FragmentReconstruction
    batch_rebuilder: BatchRebuilder
    counts: HeightCounts
    runners: dict[int | None, TaskRunner] = field(default_factory=dict)  # by batch checksum

    @property
    def runner(self) -> TaskRunner:
        """That of the `Final`. Only the current height and a final one have it."""
        return self.runners[None]

    @property
    def is_finished(self) -> bool:
        are_tasks_finished = all(runner.is_finished for runner in self.runners.values())
        return are_tasks_finished and self.reconstruction.is_finished

    def handle_closed_set(self) -> None:
        for runner in list(self.runners.values()):
            runner.handle_closed_set()


class HeightStates:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        random: Random,
        history: History,
        fetch_codec: Callable[[Epoch], VectorCodec | None],
        blobs: BlobStore,
        tunnel: HolderTunnel,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._random = random
        self._history = history
        self._fetch_codec = fetch_codec
        self._blobs = blobs
        self._tunnel = tunnel
        self.connections = VoterConnections(environment, detector, history)
        self.denials = VoteDenials(disk, history)
        self._work = WorkQueue(
            environment.clock,
            environment.outbox.submit_job,
            lambda: bool(history.epoch.registry.phones),
            ProgressReporter(environment, history, self._is_own_cell_closed).record_progress,
        )
        self.stored_sums = StoredSums(environment, history, blobs, self._create_work_group)
        self._ledger_sums = LedgerSums(
            environment, history, self._create_work_group, self._demand_batch_rows, self.stored_sums
        )
        self._sum_standby = SumStandby(environment, self._ledger_sums)
        self._stores: dict[int, VoteStore] = {}
        self._counts: dict[int, HeightCounts] = {}
        self._height_states: dict[int, HeightState] = {}
        self._expiries: dict[int, float] = {}
        self._vote_keys: dict[int, set[VoteKey]] = {}  # by height without a store; see `has_vote`
        # By (height, cell index): the ids of a lost closed set that its voters have sent so far.
        self._collected_ids: dict[tuple[int, int], Admissions] = {}

    def create_empty_states(self) -> "HeightStates":
        """Return states without any stored vote, which therefore need no labels."""
        return HeightStates(
            self._environment,
            self._detector,
            Disk(EmptyStorage()),
            self._random,
            self._history,
            lambda epoch: VectorCodec(epoch.settings.probe_count, epoch.settings.class_count, None),
            self._blobs,
            self._tunnel,
        )

    def is_loaded(self, height: int) -> bool:
        """Otherwise `get_store` builds an epoch, and reads the height's index of fragments."""
        return height in self._stores

    def find_loaded_fragments(self, height: int) -> FragmentStore | None:
        return self._stores[height].fragment_store if height in self._stores else None

    def get_store(self, height: int) -> VoteStore:
        history, expiry = self._history, self._clock.now + self._timing.demand_lease_seconds
        self._expiries[height] = max(expiry, self._expiries.get(height, expiry))
        if height not in self._stores:
            self._unload_finished_heights()
            epoch = history.load_epoch(height)
            self._discard_expired_ids()
            self._add_store(epoch, FragmentStore(self._disk, self._random, height))
        return self._stores[height]

    def get_state(self, height: int) -> HeightState | None:
        """Return None while the labels that the votes are coded against are being fetched."""
        store = self.get_store(height)
        if height not in self._height_states:
            if (codec := self._fetch_codec(store.epoch)) is None:
                return None
            reconstruction = FragmentReconstruction(
                self._environment, self._detector, self._disk, store, codec, self._tunnel
            )
            if height not in self._counts:
                self._counts[height] = HeightCounts(
                    self._environment.outbox,
                    partial(self._create_work_group, store.epoch.round_number, height),
                    store.fragment_store,
                    codec,
                    is_current=height == self._history.height,
                )
            rebuilder = BatchRebuilder(
                self._environment, self._detector, self._disk, store, codec, self._blobs
            )
            state = HeightState(store.epoch, codec, reconstruction, rebuilder, self._counts[height])
            self._height_states[height] = state
            store.set_listener(state.handle_closed_set)
            if height == self._history.get_last_height(store.epoch.round_number):
                self._add_runner(state, None)
        return self._height_states[height]

    def has_vote(self, height: int, vote: VoteKey) -> bool:
        """Return whether `height`, which is of the open round, has a fragment of `vote` here.

        It loads no store, which would build an epoch, and could displace the counts of another.
        """
        if (store := self._stores.get(height)) is not None:
            return vote in store.fragment_store.locations
        if height not in self._vote_keys:
            self._vote_keys[height] = set(FragmentStore(self._disk, self._random, height).locations)
        return vote in self._vote_keys[height]

    def demand_fold(self, height: int, is_substitute_allowed: bool = True) -> Manifest | None:
        """Have the tally of the ledger that follows the decided `height` stored as blobs.

        Repeat the call in each check until it returns their manifest. An abort or a `Final` voids
        the fold of an open round, as does a recorded sum that covers it: it then returns None.
        """
        if (plan := self._find_fold_plan(height)) is None or plan.ledger is None:
            return None
        runner = self._get_runner(height, None)
        if runner is None or (output := runner.demand_fold(is_substitute_allowed)) is None:
            return None
        ledger, radix = plan.ledger, plan.epoch.settings.gather_radix
        digest = expected_digest = compute_root_digest(output, radix)
        if isinstance(outcome := self._history.get_decision(height).outcome, Final):
            ledger = self._history.get_ledger(ledger.round_number)
            expected_digest = outcome.tally_digest
        if (output.voter_count, digest) != (len(ledger.voters), expected_digest):
            self._environment.outbox.count_mark(Mark.TALLY_DIGEST_MISMATCH)
            self._environment.outbox.report_violation(
                f"the fold of round {ledger.round_number} has {output.voter_count} votes and the "
                f"digest {digest.hex()}; expected {len(ledger.voters)} and {expected_digest.hex()}"
            )
            return None
        identity = (ledger.round_number, ledger.attempt, count_batches(ledger))
        return Manifest(*identity, output.voter_count, ledger.checksum, output.parts)

    def needs_fold(self, height: int) -> bool:
        return self._find_fold_plan(height) is not None

    def read_rows(
        self,
        round_number: int,
        start: int,
        stop: int,
        permission: TallyPermission | None,
        is_partial: bool = False,
    ) -> PagedTally | None:
        """Return rows of a final round's tally, or demand them and return None.

        Without a recorded sum, the votes are counted again. With `is_partial`, the result omits
        the last rows if it could otherwise exceed `MAX_PARTIAL_ENTRY_COUNT`.
        """
        decision, final = self._history.get_final(round_number)
        row_entry_count = min(
            len(final.participants), self._history.get_settings(round_number).class_count
        )
        limit = start + max(1, stored_sums.MAX_PARTIAL_ENTRY_COUNT // max(1, row_entry_count))
        is_partial &= limit < stop
        if (stored := self._history.find_final_sum(round_number)) is not None:
            sums = self.stored_sums
            demand_rows = sums.demand_first_rows if is_partial else sums.demand_rows
            tally = demand_rows(stored, start, stop, permission)
            return tally if isinstance(tally, PagedTally) else None
        if (runner := self._get_runner(decision.height, None)) is None:
            return None
        if is_partial:  # reads within one part share its transfer
            starts = self.get_store(decision.height).epoch.graph.tally_part_starts
            stop = max((row for row in starts if start < row <= limit), default=limit)
        return runner.read_rows(start, stop, final.tally_digest, permission)

    def unload_height(self, height: int) -> None:
        if (store := self._stores.pop(height, None)) is not None:
            store.close()
            del self._expiries[height]
        if (counts := self._counts.pop(height, None)) is not None:
            counts.close()
        if (state := self._height_states.pop(height, None)) is not None:
            state.batch_rebuilder.close()
            for runner in state.runners.values():
                runner.close()

    def end_height(self, decision: Decision) -> None:
        """Keep what this peer has counted, which a sum or a fold needs next, and nothing else."""
        for height in self._vote_keys.keys() - self._history.epoch.ledger.needed_heights:
            del self._vote_keys[height]
        for height, expired in list(self._stores.items()):  # their folds may never finish
            if expired.epoch.round_number < self._history.first_retained_round:
                self.unload_height(height)
        height, outcome = decision.height, decision.outcome
        for release in outcome.released if isinstance(outcome, Abort) else ():
            self._close_batch_runners(release.height)
        for state in self._height_states.values():
            for runner in state.runners.values():
                runner.handle_new_height()
        store, counts = self._stores.get(height), self._counts.get(height)
        is_released = isinstance(outcome, Abort) and outcome.batch is None
        if store is None or counts is None or counts.is_empty or is_released:
            self.unload_height(height)
            return
        del self._counts[height]
        self.unload_height(height)
        checksums = outcome.closed_set_checksums if isinstance(outcome, Final) else None
        counts.end_height(store.epoch.graph, checksums)
        self._counts[height] = counts
        self._add_store(store.epoch, store.fragment_store)
        if isinstance(outcome, Final):  # reads need it until a decision records the stored sum
            self._expiries[height] += self._timing.job_timeout_seconds

    def handle_message(self, sender: int, message: TallyMessage) -> None:
        height = message.subject_height
        match message:
            case ClosedSetRequest(connection=ConnectionRequest()):
                self.connections.handle_request(sender, message)
            case ClosedSetRequest():
                self.get_store(height).handle_closed_set_request(sender, message)
            case ClosedSetReply():
                self.get_store(height).handle_closed_set_reply(sender, message)
            case VoteIdsRequest():
                vote_ids = list(self.get_store(height).fragment_store.list_vote_ids(sender))
                reply = VoteIdsReply(self._history.height, height, vote_ids)
                self._environment.outbox.send_message(sender, reply)
            case FragmentsRequest():
                self.get_store(height).handle_fragments_request(sender, message)
            case FragmentBatchRequest():
                self.get_store(height).handle_batch_request(sender, message)
            case FragmentBatchReply():
                if (state := self._height_states.get(height)) is not None:
                    state.batch_rebuilder.handle_reply(sender, message)
            case TaskRequest() | TaskResult() | TaskRefusal():
                if (runner := self._get_runner(height, message.batch_checksum)) is not None:
                    _dispatch_to_runner(runner, sender, message)
            case CountIncrement() | IncrementRequest():
                if (runner := self._get_runner(height, None)) is not None:
                    _dispatch_to_runner(runner, sender, message)
            case _ if (height_state := self.get_state(height)) is not None:
                _dispatch_to_reconstruction(height_state.reconstruction, sender, message)

    def check_timeouts(self) -> None:
        self._work.check_timeouts()
        self.stored_sums.check_timeouts()
        self._ledger_sums.check_timeouts()
        state = self._height_states.get(self._history.height)
        if state is not None and state.epoch.layout.has_standby_sums and self._is_own_cell_closed():
            self._sum_standby.check_timeouts(state.epoch, state.runner)
        for height in self._list_awaited_heights():
            self.get_store(height)  # it renews the lease
        for height, store in list(self._stores.items()):
            if height not in self._stores:  # the demand for another height has displaced it
                continue
            if height != self._history.height and self._clock.now > self._expiries[height]:
                self.unload_height(height)
                self._disk.request_sync()
                continue
            store.check_timeouts()
            if (height_state := self._height_states.get(height)) is not None:
                for runner in list(height_state.runners.values()):
                    runner.check_timeouts()
                height_state.reconstruction.check_timeouts()
                height_state.batch_rebuilder.check_timeouts()

    def _find_fold_plan(self, height: int) -> TallyPlan | None:
        plan = find_tally_plan(self._history, self.get_store(height).epoch, None)
        return plan if plan is not None and plan.needs_fold else None

    def _add_store(self, epoch: Epoch, fragments: FragmentStore) -> None:
        self._vote_keys.pop(epoch.height, None)
        self._expiries[epoch.height] = self._clock.now + self._timing.demand_lease_seconds
        self._stores[epoch.height] = VoteStore(
            self._environment,
            self._detector,
            self._disk,
            self._history,
            epoch,
            self._collected_ids,
            self.connections,
            fragments,
        )

    def _get_runner(self, height: int, batch_checksum: int | None) -> TaskRunner | None:
        if (state := self.get_state(height)) is None:
            return None
        if batch_checksum not in state.runners:
            self._add_runner(state, batch_checksum)
        return state.runners.get(batch_checksum)

    def _close_batch_runners(self, height: int) -> None:
        """A recovered batch can have the checksum of a released one, but needs no closed set."""
        runners = self._height_states[height].runners if height in self._height_states else {}
        for checksum in runners.keys() - {None}:
            runners.pop(checksum).close()

    def _add_runner(self, state: HeightState, batch_checksum: int | None) -> None:
        """Do nothing if the chain has no such tasks."""
        if (plan := find_tally_plan(self._history, state.epoch, batch_checksum)) is not None:
            height = state.epoch.height
            state.runners[batch_checksum] = TaskRunner(
                self._environment,
                self._detector,
                self._random,
                plan,
                self._stores[height],
                state.counts,
                state.reconstruction,
                state.batch_rebuilder,
                state.codec,
                self._ledger_sums,
                self._blobs,
            )

    def _demand_batch_rows(
        self, batch: Batch, start: int, stop: int, unreachable: PeerSet
    ) -> PagedTally | PendingTally:
        runner = self._get_runner(batch.height, batch.checksum)
        if runner is None:
            return PendingTally()
        return runner.demand_batch_rows(start, stop, unreachable)

    def _create_work_group(self, round_number: int, height: int | None = None) -> WorkGroup:
        """The round waits for its current height and, once that is closing, for earlier ones."""

        def is_urgent() -> bool:
            current = self._history.epoch
            if height == current.height or round_number != current.round_number:
                return height == current.height
            return self._is_own_cell_closed()

        return WorkGroup(self._work, is_urgent)

    def _is_own_cell_closed(self) -> bool:
        current = self._history.epoch
        cell = current.layout.get_cell(self._environment.identity.index)
        store = self._stores.get(current.height)
        return bool(cell and store and store.get_closed_set(cell.index) is not None)

    def _discard_expired_ids(self) -> None:
        history = self._history
        for height, cell_index in list(self._collected_ids):
            if height < history.get_last_height(history.first_retained_round):
                del self._collected_ids[height, cell_index]

    def _list_awaited_heights(self) -> list[int]:
        """The other executors of running sums are probably as far behind as this peer."""
        heights = self._ledger_sums.list_awaited_heights()[:MAX_AWAITED_HEIGHT_COUNT]
        return [height for height in heights if height in self._counts]

    def _unload_finished_heights(self) -> None:
        """Keep those that were used last. A later request computes the others again."""
        kept_heights = {self._history.height, *self._list_awaited_heights()}
        heights = [
            height
            for height, store in self._stores.items()
            if height not in kept_heights
            and not store.is_fetching
            and (height not in self._height_states or self._height_states[height].is_finished)
        ]
        heights.sort(key=self._expiries.__getitem__)
        for height in heights[:-MAX_FINISHED_HEIGHT_COUNT]:
            self.unload_height(height)


def _dispatch_to_runner(runner: TaskRunner, sender: int, message: TallyMessage) -> None:
    match message:
        case TaskResult():
            runner.handle_result(sender, message)
        case TaskRefusal():
            runner.handle_refusal(sender, message)
        case TaskRequest():
            runner.handle_request(sender, message)
        case CountIncrement():
            runner.streams.handle_increment(sender, message)
        case IncrementRequest():
            runner.streams.handle_request(sender, message)


def _dispatch_to_reconstruction(
    reconstruction: FragmentReconstruction, sender: int, message: TallyMessage
) -> None:
    match message:
        case RestoreRequest():
            reconstruction.handle_restore_request(sender, message)
        case FragmentsReply(is_restored=True):
            reconstruction.handle_restore_reply(sender, message)
        case FragmentsReply():
            reconstruction.handle_fragments_reply(sender, message)
