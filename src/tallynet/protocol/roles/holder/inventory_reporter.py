"""Lists what this server's disk has of the open round's released heights."""

from random import Random

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.records.cell_log import CellState
from tallynet.protocol.records.inventory import Inventory, StoredVote
from tallynet.protocol.replication.acceptors import CELL_LOG, read_acceptor_state
from tallynet.protocol.services.tallying.fragment_store import FragmentStore


class InventoryReporter:
    """It outlives a height, so that the fragments of a released one are read at most once."""

    def __init__(self, disk: Disk, random: Random, history: History) -> None:
        self._disk = disk
        self._random = random
        self._history = history
        self._stored: dict[int, list[StoredVote]] = {}  # by height; listed voters included
        self._inventory: tuple[int, Inventory] = (0, ())  # with the height at which it is valid

    def handle_ended_height(self, height: int, fragments: FragmentStore) -> None:
        """Call it after the decisions, while the index of `fragments` is in memory."""
        released = self._history.epoch.ledger.released
        self._stored = {item: votes for item, votes in self._stored.items() if item in released}
        if height in released:
            self._stored[height] = self._list_votes(height, fragments)

    def get_inventory(self) -> Inventory:
        epoch = self._history.epoch
        if self._inventory[0] != epoch.height:
            for height in epoch.ledger.released.keys() - self._stored.keys():
                fragments = FragmentStore(self._disk, self._random, height)
                self._stored[height] = self._list_votes(height, fragments)
            votes = [vote for height in epoch.ledger.released for vote in self._stored[height]]
            voters = PeerSet.from_indices(vote.voter for vote in votes)
            unlisted = set((voters & epoch.registry.indices) - epoch.ledger.voters)
            self._inventory = (epoch.height, tuple(v for v in votes if v.voter in unlisted))
        return self._inventory[1]

    def _list_votes(self, height: int, fragments: FragmentStore) -> list[StoredVote]:
        log = read_acceptor_state(self._disk, height, CELL_LOG).log
        ballot = (log.ballot.counter, log.ballot.peer)
        ballots = dict.fromkeys(CellState(log.entries).admissions.items(), ballot)
        indices = {vote: PeerSet.from_indices(items) for vote, items in fragments.locations.items()}
        return [
            StoredVote(height, *vote, indices.get(vote, NO_PEERS), ballots.get(vote))
            for vote in ballots | indices
        ]
