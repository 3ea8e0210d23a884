"""The rounds that have their margin only if an unreachable server still has its disk.

No peer can tell whether the disk of a stopped server has been replaced. A server notices those
whose connections fail, and the root of the heartbeats notices all. Only the status depends on this.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Mapping

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.current_keepers import get_current_keepers
from tallynet.protocol.chain.custody import get_repair_view
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.repairers import (
    MAX_SERVER_LOSS_PERCENT,
    SMALL_RING_SIZE,
    RepairView,
    count_surviving_fragments,
    has_enough_holders,
)


class _StoredCell:
    def __init__(self, cell: Cell, cell_count: int, peers: Collection[int]) -> None:
        """`peers` has the server of each fragment index of `cell`, one of `cell_count`."""
        self._cell = cell
        self._cell_count = cell_count
        self._peers = tuple(peers)
        self._members = PeerSet.from_indices(peers)

    def find_essential_peers(self, silent: PeerSet, view: RepairView) -> PeerSet:
        """Return its peers among `silent`, unless the others alone have the margin."""
        if not (peers := silent & self._members):
            return NO_PEERS
        cell, loads = self._cell, Counter(self._peers)
        for peer in peers:
            del loads[peer]
        # A decision that omits the silent servers sets the same limit.
        max_loss_count = max(1, len(view.ring - silent) * MAX_SERVER_LOSS_PERCENT // 100)
        loss_count = min(view.compute_loss_count(self._cell_count), max_loss_count)
        # A vote can be admitted without that many fragments of the reachable holders.
        loss_count += len(cell.holders) - cell.required_fragment_count
        if has_enough_holders(cell, len(loads), loss_count):
            return NO_PEERS
        random_loss_count = min(view.compute_random_loss_count(len(loads)), max_loss_count)
        fragment_count = count_surviving_fragments(loads, max(loss_count, random_loss_count))
        return peers if fragment_count < cell.slice_count else NO_PEERS


class SilentServers:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        history: History,
        find_unreachable_peers: Callable[[], PeerSet],
    ) -> None:
        """`find_unreachable_peers` returns those that no heartbeat lists."""
        self._index = environment.identity.index
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._detector = detector
        self._history = history
        self._find_unreachable_peers = find_unreachable_peers
        self._retries = detector.create_retries()
        self._cells: dict[tuple[int, int], list[_StoredCell]] = {}  # by round and listed height
        self._check_time = -math.inf
        self._demand_time = -math.inf  # of the last status request, or change of the silent servers
        self._unlisted = NO_PEERS  # by the heartbeats, as of the last check
        self._pinged = NO_PEERS  # the suspected servers whose answers the last check awaited
        # The silent servers, and the result of `_find_dependent_round` for them.
        self._cache: tuple[PeerSet, tuple[int | None, PeerSet]] | None = None

    def find_missing_round(self) -> int | None:
        """Only a server reports one: no other peer pings the servers that it suspects."""
        self._demand_time = self._clock.now
        is_server = self._history.epoch.is_server(self._index)
        return self._get_dependent_round()[0] if is_server else None

    def set_fragment_peers(self, epoch: Epoch, stored: Mapping[Cell, Mapping[int, int]]) -> None:
        """`stored` has the server of each fragment index, for cells of the listed `epoch`."""
        cell_count = len(epoch.layout.cells)
        self._cells[epoch.round_number, epoch.height] = [
            _StoredCell(cell, cell_count, peers.values()) for cell, peers in stored.items()
        ]
        self._cache = None

    def handle_decisions(self) -> None:
        first_round, epoch = self._history.first_retained_round, self._history.epoch
        open_heights = self._history.list_batch_heights(epoch.round_number)
        self._cells = {
            (number, height): cells
            for (number, height), cells in self._cells.items()
            if number >= first_round
            and (number < epoch.round_number or height in open_heights)
            and not self._history.is_summed(number, height)
        }
        self._cache = None

    def check_timeouts(self) -> None:
        """Ping the servers on which a round depends: in an idle network, no other message ends a
        suspicion, and a server may send its heartbeats to another root. The pings pause while
        nothing changes and no client reads the status.
        """
        now, timing = self._clock.now, self._timing
        have_answered = self._pinged and not self._pinged & self._detector.suspected
        if now < self._check_time and not have_answered:  # otherwise the next cell follows at once
            return
        self._check_time, self._pinged = now + timing.retry_delay_seconds, NO_PEERS
        servers = self._find_unreachable_peers() & self._history.epoch.layout.placement.servers
        start_time = now - timing.failover_timeout_seconds
        self._unlisted = PeerSet.from_indices(
            peer
            for peer in servers
            if peer != self._index and not self._detector.was_heard_since(peer, start_time)
        )
        _, peers = self._get_dependent_round()
        if self._demand_time < start_time:
            return
        self._pinged = peers & self._detector.suspected
        for peer in peers:
            self._clock.schedule_check(self._check_time)
            if self._retries.should_transmit(peer, peer):
                self._detector.send_ping(peer)

    def _get_dependent_round(self) -> tuple[int | None, PeerSet]:
        servers = self._history.epoch.layout.placement.servers
        silent = (self._detector.suspected | self._unlisted) & servers
        if self._cache is None or self._cache[0] != silent:
            self._cache = (silent, self._find_dependent_round(silent))
            self._demand_time = self._clock.now
        return self._cache[1]

    def _find_dependent_round(self, silent: PeerSet) -> tuple[int | None, PeerSet]:
        """Return the first such round, and the servers of `silent` on which it depends."""
        if silent:
            view = get_repair_view(self._history)
            epoch = self._history.epoch
            cells = self._cells | {(epoch.round_number, epoch.height): self._list_open_cells()}
            summed_round = min(self._history.recorded_sums, default=None)
            keepers = NO_PEERS
            if summed_round is not None:
                keepers = get_current_keepers(self._history).find_essential_keepers(silent)
            for number, height in sorted(cells):
                if keepers and summed_round is not None and summed_round <= number:
                    return summed_round, keepers
                for cell in cells[number, height]:
                    if peers := cell.find_essential_peers(silent, view):
                        return number, peers
        return None, NO_PEERS

    def _list_open_cells(self) -> list[_StoredCell]:
        """Any of them may have votes. As for a final round, a large ring limits the cells."""
        layout = self._history.epoch.layout
        is_small = len(layout.repairers) <= SMALL_RING_SIZE
        cells = layout.cells if is_small else filter(None, [layout.get_cell(self._index)])
        return [_StoredCell(cell, len(layout.cells), cell.holders) for cell in cells]
