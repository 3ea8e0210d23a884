"""Lists what this server has of the open round's released heights."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import reduce
from itertools import islice
from random import Random
from typing import NamedTuple

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Table
from tallynet.protocol.records import inventory
from tallynet.protocol.records.cell_log import CellState
from tallynet.protocol.records.inventory import InventoryWindow, StoredVote
from tallynet.protocol.replication.acceptors import CELL_LOG, read_acceptor_state
from tallynet.protocol.services.tallying.fragment_store import FragmentStore

MAX_LOADED_WINDOW_COUNT = 2  # one call reads no further height after so many windows of voters


class _StoredHeight(NamedTuple):
    """Listed voters are included."""

    votes: dict[int, list[StoredVote]]  # by voter
    voters: PeerSet
    logged_voters: PeerSet
    version: tuple[int, int]  # see `_get_version`


class InventoryReporter:
    """It outlives a height, so that the fragments of a released one are read at most once.

    They are listed again only if a count has fetched further ones.
    """

    def __init__(
        self,
        disk: Disk,
        random: Random,
        history: History,
        find_loaded_fragments: Callable[[int], FragmentStore | None],
    ) -> None:
        self._find_loaded_fragments = find_loaded_fragments
        self._disk = disk
        self._random = random
        self._history = history
        self._stored: dict[int, _StoredHeight] = {}  # by height
        self._window = (0, 0, InventoryWindow())  # with its height and its start

    def handle_ended_height(self, height: int, fragments: FragmentStore) -> None:
        """Call it after the decisions, while the index of `fragments` is in memory."""
        released = self._history.epoch.ledger.released
        self._stored = {item: votes for item, votes in self._stored.items() if item in released}
        if height in released:
            self._stored[height] = self._list_votes(height, fragments)

    def may_have_logged_votes(self) -> bool:
        """Return whether this server's log of a released height may admit an unlisted voter."""
        return not self._load_heights() or bool(
            self._select_unlisted(stored.logged_voters for stored in self._iterate_heights())
        )

    def build_window(self, start_voter: int) -> InventoryWindow:
        """The window is empty until all released heights are read. Repeat the call until then."""
        epoch = self._history.epoch
        if not epoch.ledger.released:
            return InventoryWindow()
        for height in [h for h, s in self._stored.items() if s.version != self._get_version(h)]:
            del self._stored[height]
            self._window = (0, 0, InventoryWindow())
        if self._window[0] != epoch.height or self._window[1] != start_voter:
            if not self._load_heights():
                return InventoryWindow((), start_voter)
            heights, count = list(self._iterate_heights()), inventory.MAX_WINDOW_VOTER_COUNT
            unlisted = self._select_unlisted(stored.voters for stored in heights)
            voters = list(islice(unlisted - PeerSet.from_range(0, start_voter), count + 1))
            stop_voter = voters.pop() if len(voters) > count else None
            votes = (vote for item in heights for v in voters for vote in item.votes.get(v, ()))
            self._window = (epoch.height, start_voter, InventoryWindow(tuple(votes), stop_voter))
        return self._window[2]

    def _get_version(self, height: int) -> tuple[int, int]:
        """Return the number of its rows, and of the fragments that are only in memory."""
        fragments = self._find_loaded_fragments(height)
        row_count = len(self._disk.list_names(Table.FRAGMENT, height))
        return row_count, 0 if fragments is None else fragments.unsaved_count

    def _iterate_heights(self) -> Iterable[_StoredHeight]:
        return map(self._stored.__getitem__, self._history.epoch.ledger.released)

    def _select_unlisted(self, voter_sets: Iterable[PeerSet]) -> PeerSet:
        epoch, voters = self._history.epoch, reduce(PeerSet.__or__, voter_sets, NO_PEERS)
        return (voters & epoch.registry.indices) - epoch.ledger.voters

    def _load_heights(self) -> bool:
        """Read some released heights, and return whether all of them are read."""
        loaded_count = 0
        for height in sorted(self._history.epoch.ledger.released.keys() - self._stored.keys()):
            if loaded_count >= MAX_LOADED_WINDOW_COUNT * inventory.MAX_WINDOW_VOTER_COUNT:
                return False
            if (fragments := self._find_loaded_fragments(height)) is None:
                fragments = FragmentStore(self._disk, self._random, height)
            stored = self._stored[height] = self._list_votes(height, fragments)
            loaded_count += len(stored.votes)
        return True

    def _list_votes(self, height: int, fragments: FragmentStore) -> _StoredHeight:
        log = read_acceptor_state(self._disk, height, CELL_LOG).log
        state, ballot = CellState(log.entries), (log.ballot.counter, log.ballot.peer)
        ballots, locations = dict.fromkeys(state.admissions.items(), ballot), fragments.locations
        votes = defaultdict(list)
        for vote in ballots.keys() | locations.keys():
            indices = PeerSet(sum(1 << index for index in locations.get(vote, ())))
            votes[vote[0]].append(StoredVote(height, *vote, indices, ballots.get(vote)))
        for items in votes.values():
            items.sort(key=lambda item: item.vote_id)
        version = self._get_version(height)
        return _StoredHeight(dict(votes), PeerSet.from_indices(votes), state.voters, version)
