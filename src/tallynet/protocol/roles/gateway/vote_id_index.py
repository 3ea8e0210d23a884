"""The ids of the votes that decisions list.

Finding one id takes a scan of the round's batches, and the closed set of an old height. Every
phone asks for its own, so all ids of that closed set are kept: 20 bytes for each index and round.
An event loads a bounded number of closed sets; the callers repeat their requests.
"""

import math
from collections import OrderedDict, defaultdict
from functools import partial

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.clock import Clock
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.protocol.roles.gateway.old_vote_ids import OldVoteIds
from tallynet.protocol.services.tallying.height_states import HeightStates
from tallynet.voter_protocol.statements import NO_VOTE_ID, VOTE_ID_BYTES, pad_vote_id

INDEXED_ROUND_COUNT = 3  # of decided rounds; the open one is indexed too
MAX_REPORTED_ID_COUNT = 4_096  # each is needed only until the request that has brought it is signed
MIN_PRELOADED_ID_COUNT = 100
# No further batch is loaded in an interval that has reached one of these.
LOAD_INTERVAL_SECONDS, MAX_LOADED_BATCH_COUNT, MAX_LOADED_ID_COUNT = 0.01, 8, 20_000
IDS_PER_BLOCK = 256  # unused indices cost no memory

_Blocks = defaultdict[int, bytearray]


class VoteIdIndex:
    def __init__(self, clock: Clock, history: History, states: HeightStates) -> None:
        self._clock = clock
        self._history = history
        self._states = states
        # By (round, attempt), since a ledger only grows within an attempt. Zeros are not loaded.
        self._ids: dict[tuple[int, int], _Blocks] = {}
        self._indexed_height = BOOTSTRAP_HEIGHT  # at which `index_next_batch` has finished
        self._progress = ((0, 0), 0)  # its last (round, attempt), and the batches that it has seen
        self._reported_ids: OrderedDict[tuple[int, int, int], bytes] = OrderedDict()
        self.old_ids = OldVoteIds()  # of the rounds before `first_round`
        self._interval_end_time = -math.inf
        self._loaded_counts: dict[int, int] = {}  # by height: the voters loaded in that interval
        self._deferred: dict[int, tuple[int, int]] = {}  # by height: a round and a voter
        self._replays: dict[int, int] = {}  # by old round whose ledger is awaited: a voter

    @property
    def first_round(self) -> int:
        history = self._history
        return max(history.first_retained_round, history.last_final_round - INDEXED_ROUND_COUNT + 1)

    def is_cold_read(self, round_number: int, voter: int) -> bool:
        """Return whether `fetch_vote_id` would read decisions and a closed set of an old round."""
        is_old = round_number < self.first_round
        return is_old and self.old_ids.find_vote_id(round_number, voter) is None

    def add_reported_id(self, round_number: int, attempt: int, voter: int, vote_id: bytes) -> None:
        """Rely on another server's word, since this one may reach no source of the closed set."""
        self._reported_ids[round_number, attempt, voter] = vote_id
        if len(self._reported_ids) > MAX_REPORTED_ID_COUNT:
            self._reported_ids.popitem(last=False)

    def index_next_batch(self) -> bool:
        """Load the ids of a large batch before its phones confirm. Return whether more may follow.

        Batches that a request has had to wait for go first.
        """
        if self._deferred:
            self.fetch_vote_id(*self._deferred.pop(next(iter(self._deferred))))
            return True
        history, (position, count) = self._history, self._progress
        if history.height == self._indexed_height:
            return self._replay_next_decisions()
        round_number = history.get_decision(history.height - 1).round_number
        ledger = history.get_ledger(round_number)
        batches = ledger.summed_batches + ledger.batches
        count = count if position == (round_number, ledger.attempt) else 0
        self._progress = ((round_number, ledger.attempt), min(count + 1, len(batches)))
        if count >= len(batches):
            self._indexed_height = history.height
        elif len(voters := batches[count].voters) >= MIN_PRELOADED_ID_COUNT:
            self.fetch_vote_id(round_number, voters.get_lowest())
        return count < len(batches) or bool(self._replays or self._deferred)

    def _replay_next_decisions(self) -> bool:
        """Return whether an old round's ledger was awaited."""
        if not self._replays:
            return False
        if self._history.needs_replay(number := next(iter(self._replays))):
            self._history.replay_step(number)
        else:
            self.fetch_vote_id(number, self._replays.pop(number))
        return True

    def prepare_ledger(self, round_number: int, voter: int) -> bool:
        """Return whether a lookup of `voter` reads few decisions. Otherwise later events do."""
        if not (
            self.is_cold_read(round_number, voter) and self._history.needs_replay(round_number)
        ):
            return True
        self._replays[round_number] = voter
        self._clock.schedule_check(self._clock.now)
        return False

    def fetch_vote_id(self, round_number: int, voter: int) -> bytes | None:
        """Return None while it is being fetched. The round is the open one, or decided.

        Return `NO_VOTE_ID` if the round does not list `voter`, or has lost its id.
        """
        if (cached_id := self.old_ids.find_vote_id(round_number, voter)) is not None:
            return cached_id
        if not self.prepare_ledger(round_number, voter):
            return None
        if voter not in (ledger := self._history.get_ledger(round_number)).voters:
            return NO_VOTE_ID
        if vote_id := self._reported_ids.get((round_number, ledger.attempt, voter)):
            return vote_id
        if round_number < self.first_round:
            if (admissions := self._fetch_admissions(round_number, voter)) is None:
                return None
            if voter in admissions:
                self.old_ids.add_ids(round_number, admissions)
            return pad_vote_id(admissions.get(voter, NO_VOTE_ID))
        blocks = self._get_blocks(round_number, ledger.attempt)
        ids, position = blocks[voter // IDS_PER_BLOCK], _locate_id(voter)
        if not any(ids[position]):
            if (admissions := self._fetch_admissions(round_number, voter)) is None:
                return None
            for index, vote_id in admissions.items():
                blocks[index // IDS_PER_BLOCK][_locate_id(index)] = pad_vote_id(vote_id)
        return bytes(ids[position])

    def _get_blocks(self, round_number: int, attempt: int) -> _Blocks:
        if (round_number, attempt) not in self._ids:
            self._ids = {
                key: ids
                for key, ids in self._ids.items()
                if self.first_round <= key[0] != round_number
            }
            create_block = partial(bytearray, IDS_PER_BLOCK * VOTE_ID_BYTES)
            self._ids[round_number, attempt] = defaultdict(create_block)
        return self._ids[round_number, attempt]

    def _fetch_admissions(self, round_number: int, voter: int) -> Admissions | None:
        """Return the votes that were listed with that of `voter`; none if they are lost."""
        batch = self._history.find_batch(round_number, voter)
        assert batch is not None
        if batch.is_recovered:
            return batch.vote_ids
        if not self._reserve_load(batch):
            self._deferred[batch.height] = (round_number, voter)
            self._clock.schedule_check(self._interval_end_time)
            return None
        store = self._states.get_store(batch.height)
        closed_set = store.fetch_closed_set(cell := store.get_voter_cell(voter))
        return {} if closed_set is None and store.has_search_ended(cell) else closed_set

    def _reserve_load(self, batch: Batch) -> bool:
        if self._clock.now >= self._interval_end_time:
            self._interval_end_time = self._clock.now + LOAD_INTERVAL_SECONDS
            self._loaded_counts = {}
        counts = self._loaded_counts
        if len(counts) < MAX_LOADED_BATCH_COUNT and sum(counts.values()) < MAX_LOADED_ID_COUNT:
            counts[batch.height] = len(batch.voters)
        return batch.height in counts


def _locate_id(voter: int) -> slice:
    start = voter % IDS_PER_BLOCK * VOTE_ID_BYTES
    return slice(start, start + VOTE_ID_BYTES)
