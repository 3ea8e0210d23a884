"""When the batches of the open round are added to its stored sum."""

from functools import cached_property

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.current_keepers import has_server_majority
from tallynet.protocol.chain.history import History

MAX_BATCH_COUNT = 32


class FoldPolicy:
    """It is valid for the height at which it is created."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._epoch = history.epoch

    def is_fold_due(self, unreachable: PeerSet) -> bool:
        """A fold rewrites the whole sum, so it waits until the batches have as many votes."""
        return bool(self._epoch.ledger.batches) and (self._is_large or self.is_urgent(unreachable))

    def is_urgent(self, unreachable: PeerSet) -> bool:
        """Whether a batch may lack full redundancy, or a leaving server waits for the sum."""
        epoch = self._epoch
        if epoch.ledger.has_recovered_batch or epoch.layout.leaving:
            return True
        holders, has_renewal = self._servers_of_batches
        return has_renewal or bool(holders - (epoch.layout.reachable - unreachable))

    def can_store_sum(self, reachable: PeerSet) -> bool:
        """Whether the layout has enough servers among `reachable` for a sum of recovered votes."""
        return has_server_majority(self._history, reachable & self._epoch.layout.reachable)

    @cached_property
    def are_final_sums_awaited(self) -> bool:
        """Whether a removal, or the status of a renewed server, waits for them to be recorded."""
        heights = range(self._epoch.round_height, self._epoch.height)[-MAX_BATCH_COUNT:]
        return bool(self._epoch.layout.leaving) or any(map(self._history.is_renewal, heights))

    @cached_property
    def _is_large(self) -> bool:
        ledger = self._epoch.ledger
        has_most_votes = 2 * len(ledger.summed_voters) <= len(ledger.voters)
        return has_most_votes or len(ledger.batches) >= MAX_BATCH_COUNT

    @cached_property
    def _servers_of_batches(self) -> tuple[PeerSet, bool]:
        """Return those that may hold one, and whether a server has since returned or been wiped."""
        epoch, history, servers, has_renewal = self._epoch, self._history, NO_PEERS, False
        heights = {batch.height for batch in epoch.ledger.batches}
        for height in range(min(heights, default=epoch.height), epoch.height):
            if height in heights:
                servers |= history.get_decision(height - 1).reachable & epoch.registry.servers
            has_renewal |= history.is_renewal(height)
        return servers, has_renewal
