"""The chain of decisions, and what it implies for each height."""

import bisect
from array import array
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cached_property, lru_cache, partial, reduce

from tallynet.consensus.messages import Incarnations
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.ledger_snapshots import LedgerSnapshots
from tallynet.protocol.chain.reachability import RecentReachability
from tallynet.protocol.chain.recent_changes import RecentChanges
from tallynet.protocol.chain.registries import Registries
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.disk_record import MAX_NAMED_ACCEPTOR_COUNT
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Genesis, Removal, Settings
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.placement.layout import Layout, build_layout, get_proposer_offset
from tallynet.protocol.placement.placement import MINIMUM_CELL_SIZE, build_placement
from tallynet.protocol.placement.released_layout import ReleasedLayout
from tallynet.protocol.placement.task_graph import TaskGraph, build_task_graph
from tallynet.protocol.records.batch import Batch, Sum
from tallynet.protocol.records.decision import (
    BOOTSTRAP_HEIGHT,
    Abort,
    Checkpoint,
    Decision,
    Final,
    Position,
)
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.ledger import Ledger, apply_decision, count_batches
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.versions import VERSION_8

CHAIN_TAG_BYTES = 4  # two chains have the same tag at one height in 4 billion
CACHED_TAG_COUNT = 8
CACHED_LEDGER_COUNT = 4  # of final rounds
CACHED_DECISION_COUNT = 4  # the last ones, and the one that started the placement


def compute_chain_tag(decision_hash: bytes) -> int:
    return int.from_bytes(decision_hash[:CHAIN_TAG_BYTES])


@dataclass(frozen=True)
class Epoch:
    """The fixed facts of one height. An attempt has one more height for each checkpoint."""

    height: int
    previous_hash: bytes
    round_number: int  # 0 at the bootstrap height
    attempt: int
    registry: Registry
    layout: Layout
    placement_height: int  # the first height with this layout's placement
    earlier_quorum_time: float | None  # the Unix time at which an earlier height had its quorum
    incarnations: Mapping[int, int]  # by acceptor: the one that the previous decision names
    earlier_straggler_seconds: float  # for how long earlier heights have awaited stragglers
    round_height: int  # the first height of the round
    attempt_height: int  # the first height of the attempt
    reset_height: int  # the one after the last decision that reset the round's codec, or 0
    _load_ledger: Callable[[], Ledger] = field(compare=False, repr=False)
    settings: Settings
    reference_round: int  # the round whose labels its votes and labels are coded against, or 0
    has_pending_upgrade: bool = field(compare=False)  # only ever set at the current height

    @cached_property
    def ledger(self) -> Ledger:
        """The round's ledger before this height's decision."""
        return self._load_ledger()

    @cached_property
    def graph(self) -> TaskGraph:
        """The tasks that compute this height's `Final`."""
        return build_task_graph(self.settings, self.layout, bool(self.ledger.voters))

    @property
    def named_acceptors(self) -> PeerSet:
        """Those whose incarnations this height's decision names, as far as it knows them."""
        registry = self.registry
        if len(registry.acceptors) <= MAX_NAMED_ACCEPTOR_COUNT:
            return registry.acceptors
        return registry.servers if self.names_servers else NO_PEERS

    @property
    def names_servers(self) -> bool:
        """Whether it does so for all servers, since the next layout may have a cell of three.

        That includes the `Final` that starts cluster version 8.
        """
        return (self.settings.cluster_version >= VERSION_8 or self.has_pending_upgrade) and (
            len(self.registry.servers) <= MAX_NAMED_ACCEPTOR_COUNT
            or self.settings.holders_per_cell <= MINIMUM_CELL_SIZE + 1
            or self.layout.placement.cell_holder_count <= MINIMUM_CELL_SIZE
        )

    def select_named(self, incarnations: Incarnations) -> Incarnations:
        named = self.named_acceptors
        return tuple(pair for pair in incarnations if pair[0] in named)

    def needs_incarnation(self, holder: int) -> bool:
        """Return whether two quorums of the cell of `holder` can share only that one."""
        cell = self.layout.get_cell(holder)
        is_small = cell is not None and len(cell.holders) == MINIMUM_CELL_SIZE
        return is_small and self.settings.cluster_version >= VERSION_8

    @property
    def aborted_heights(self) -> range:
        """The heights of the round's earlier attempts. The range starts at its first attempt."""
        return range(self.round_height, self.attempt_height)

    @property
    def position(self) -> Position:
        return Position(self.height, self.previous_hash, self.round_number, self.attempt)

    def is_server(self, peer: int) -> bool:
        """Return whether `peer` can be chosen to relay, forward, merge, propose or repair."""
        members = self.layout.placement.members
        return (ordinal := members.find_ordinal(peer)) is not None and bool(
            members.dialable_mask[ordinal] or self.layout.placement.preferred_holder_mask[ordinal]
        )


class History:
    """Reads old decisions from the disk. A `Final` adds to the memory only if it rebalances."""

    def __init__(
        self, genesis: Genesis, disk: Disk, absence_seconds: float = Timing.repair_delay_seconds
    ) -> None:
        """`absence_seconds` is the window of `recently_reachable`."""
        self.height = BOOTSTRAP_HEIGHT
        self.last_final_round = 0  # by the decisions; clients get `Finality.last_final_round`
        self.needs_confirmations = False  # according to the decision of that round
        self.keyring = Keyring.from_genesis(genesis)  # of the current height
        # The servers whose removal a decision of format 2 or 3 has begun, without its signature.
        self.unsigned_leaving_peers = NO_PEERS
        self.recorded_sums: dict[int, Sum] = {}  # by retained or open round: its `Ledger.sum`
        self.lost_rounds: set[int] = set()  # retained ones; see `Decision.lost_rounds`
        self.recovery_height = 0  # of the last recovery
        self.renewal_height = 0  # of the last decision before which a server may have lost its disk
        self.recent_changes = RecentChanges()
        self._genesis = genesis
        self._disk = disk
        self._ledger = Ledger(0)  # of the open round
        self._continued_rounds = array("q")  # the round of each abort and checkpoint
        self._attempt_heights = array("q", [BOOTSTRAP_HEIGHT])  # and each height after an abort
        # By final round, from 1: its batches, and whether a checkpoint or an abort has listed any.
        self._batch_counts, self._has_listed_batches = array("I"), bytearray()
        self._sum_heights: dict[int, int] = {}  # by retained round: of its last recorded sum
        # By retained round: the heights after its `Final` that have recorded or voided a sum.
        self._later_heights: dict[int, tuple[int, ...]] = {}
        self._get_final_ledger = lru_cache(maxsize=CACHED_LEDGER_COUNT)(self._compute_final_ledger)
        self._placement_heights = array("q", [BOOTSTRAP_HEIGHT])  # the first of each placement
        self._reset_heights: dict[int, list[int]] = {}  # the values of `reset_height`, by round
        self._renewal_heights: set[int] = set()
        self._removal_heights: dict[int, int] = {}  # by removed peer
        self._released_layouts: dict[int, ReleasedLayout] = {}  # by height, in the open round
        self._reachability = RecentReachability(absence_seconds)
        self.get_decision = lru_cache(maxsize=CACHED_DECISION_COUNT)(self._load_decision)
        self._last_hash = genesis.compute_digest()
        self._snapshots = LedgerSnapshots(self.get_decision)
        self._registries = Registries(genesis, disk, self.get_decision)
        self._index_stored_decisions(is_start=True)
        self._registries.restore_rows()
        self.epoch = self.build_epoch(self.height)
        self.get_chain_tag = lru_cache(maxsize=CACHED_TAG_COUNT)(self._compute_chain_tag)

    @property
    def first_retained_round(self) -> int:
        """A round that may be unconfirmed displaces no tally."""
        last_round = self.last_final_round - self.needs_confirmations
        return self.keyring.settings.compute_first_retained_round(last_round)

    @property
    def abort_count(self) -> int:
        return len(self._attempt_heights) - 1

    @property
    def recently_reachable(self) -> PeerSet:
        return self._reachability.peers

    def get_settings(self, round_number: int) -> Settings:
        return self.keyring.get_settings(round_number)

    def get_reference_round(self, round_number: int) -> int:
        """Return the previous round, or 0 for the first round of a task."""
        previous = max(0, round_number - 1)
        is_same_task = self.get_settings(previous).task == self.get_settings(round_number).task
        return previous if is_same_task else 0

    def get_last_height(self, round_number: int) -> int:
        """Return the round's last height so far. The bootstrap is round 0."""
        return BOOTSTRAP_HEIGHT + round_number + bisect.bisect(self._continued_rounds, round_number)

    def list_heights(self, round_number: int) -> range:
        """Return the heights of a round that is final or current."""
        last_height = self.get_last_height(round_number)
        return range(self.get_last_height(round_number - 1) + 1, last_height + 1)

    def list_aborted_heights(self, round_number: int, height: int) -> range:
        """Return the heights of the round's attempts before that of `height`."""
        first_height = self.list_heights(round_number).start
        attempt_height = self._attempt_heights[bisect.bisect(self._attempt_heights, height) - 1]
        return range(first_height, max(first_height, attempt_height))

    def list_abort_heights(self, round_number: int) -> list[int]:
        """Return the heights of the round's `Abort` decisions."""
        heights, starts = self.list_heights(round_number), self._attempt_heights
        first, stop = bisect.bisect(starts, heights.start), bisect.bisect(starts, heights.stop)
        return [start - 1 for start in starts[first:stop]]

    def get_attempt(self, round_number: int) -> int:
        """Return `Ledger.attempt` of a final or open round, without reading a decision."""
        return 1 + len(self.list_abort_heights(round_number))

    def list_batch_heights(self, round_number: int) -> list[int]:
        """Return the heights whose closed sets the round's ledger has outside its sum."""
        batches = self.get_ledger(round_number).batches
        return [batch.height for batch in batches if not batch.is_recovered]

    def list_summed_heights(self, round_number: int) -> list[int]:
        """Return the heights whose closed sets are in the round's sum."""
        batches = self.get_ledger(round_number).summed_batches
        return [batch.height for batch in batches if not batch.is_recovered]

    def is_summed(self, round_number: int, height: int) -> bool:
        """Return whether a sum has replaced the closed sets of `height`, which is of that round."""
        return round_number in self.recorded_sums and height in self.list_summed_heights(
            round_number
        )

    def needs_votes(self, round_number: int, height: int) -> bool:
        """Return whether the votes of `height`, which is of that round, may yet be counted."""
        if round_number < self.first_retained_round:
            return False
        return height == self.height or height in self.get_ledger(round_number).needed_heights

    def is_renewal(self, height: int) -> bool:
        """Return whether the decided `height` has ended with a checkpoint for returned servers."""
        return height in self._renewal_heights

    def read_decision(self, height: int) -> Decision | None:
        row = self._disk.read_row(Key(Table.DECISION, height))
        return None if row is None else Decision.decode_record(row)

    def get_final(self, round_number: int) -> tuple[Decision, Final]:
        decision = self.get_decision(self.get_last_height(round_number))
        assert isinstance(decision.outcome, Final)
        return decision, decision.outcome

    def get_ledger(self, round_number: int) -> Ledger:
        """Return that of the open round or a final one. An expired round's sum is left out."""
        if round_number == self._ledger.round_number:
            return self._ledger
        return self._get_final_ledger(round_number, self._later_heights.get(round_number, ()))

    def needs_replay(self, round_number: int) -> bool:
        """Return whether `get_ledger` of that final round can read many decisions."""
        heights = self.list_heights(round_number)
        return not self._snapshots.is_near(heights[0], heights[-1])

    def replay_step(self, round_number: int) -> None:
        """Read a few of them. Repeated calls end `needs_replay`."""
        heights = self.list_heights(round_number)
        self._snapshots.replay_step(round_number, heights[0], heights[-1])

    def find_final_sum(self, round_number: int) -> Sum | None:
        """Return the stored tally of a final, retained round, once a decision has recorded it."""
        if round_number > self.last_final_round or round_number not in self._sum_heights:
            return None
        stored = self.recorded_sums.get(round_number)
        is_complete = stored and stored.batch_count == self._batch_counts[round_number - 1]
        return stored if is_complete else None

    def has_sum_stage(self, round_number: int) -> bool:
        """Return whether the tasks of that round's `Final` have one, without a replay."""
        return bool(self._has_listed_batches[round_number - 1])

    def get_sum_height(self, round_number: int) -> int:
        """Return a height by which the round's entry of `recorded_sums` was recorded, or 0."""
        return self._sum_heights.get(round_number, 0)

    def can_void_sum(self, round_number: int) -> bool:
        """Return whether the round has a sum, whose votes no codec reset has made undecodable."""
        is_final_sum = self.get_sum_height(round_number) > self.get_last_height(round_number)
        has_reset = round_number in self._reset_heights
        return round_number in self.recorded_sums and (is_final_sum or not has_reset)

    def list_unstored_rounds(self) -> list[int]:
        """Return the retained final rounds whose tally is not a recorded sum."""
        return [
            number
            for number in range(self.first_retained_round, self.last_final_round + 1)
            if self._sum_heights.get(number, 0) <= self.get_last_height(number)
            and self.get_ledger(number).batches
        ]

    def find_batch(self, round_number: int, voter: int) -> Batch | None:
        """Return the batch that has listed `voter`, also if it is in the sum. None if unlisted."""
        ledger = self.get_ledger(round_number)
        batches = ledger.batches + ledger.summed_batches
        return next((batch for batch in batches if voter in batch.voters), None)

    def read_removal(self, peer: int) -> Removal:
        """Return the operator's order for `peer`, which a decision has removed."""
        removals = self.get_decision(self._removal_heights[peer]).removals
        return next(removal for removal in removals if removal.index == peer)

    def append_decisions(self, decisions: list[Decision]) -> None:
        """The height can rise further, if `decisions` fill a gap that damage has left."""
        for decision in decisions:
            assert decision.height == self.height
            self._disk.write_row(Key(Table.DECISION, decision.height), decision.encoded)
            self._index_decision(decision)
        self._index_stored_decisions()
        self.epoch = self.build_epoch(self.height)

    def load_epoch(self, height: int) -> Epoch:
        return self.epoch if height == self.height else self.build_epoch(height)

    def load_released_layout(self, height: int) -> ReleasedLayout:
        """`height` is of the open round. The result is cached until the round ends."""
        if height not in self._released_layouts:
            self._released_layouts[height] = ReleasedLayout(self.build_epoch(height).layout)
        return self._released_layouts[height]

    def build_epoch(self, height: int) -> Epoch:
        registry = self.build_registry(height)
        if height == BOOTSTRAP_HEIGHT:
            position = Position(height, self._genesis.compute_digest(), 0, 0)
            reachable = placed = registry.indices
            placement_height, leaving, quorum_time, version = height, NO_PEERS, None, 0
        else:
            previous, heights = self.get_decision(height - 1), self._placement_heights
            position, reachable = previous.compute_next_position(), previous.reachable
            placement_height = heights[bisect.bisect(heights, height) - 1]
            rebalance, leaving = self.get_decision(placement_height - 1), previous.leaving
            placed, version = rebalance.reachable - rebalance.leaving, rebalance.placement_version
            had_quorum = previous.round_number == position.round_number and previous.quorum_age_ms
            quorum_time = previous.quorum_time if had_quorum else None
        demoted = NO_PEERS if height == BOOTSTRAP_HEIGHT else self.get_decision(height - 1).demoted
        settings = self.get_settings(position.round_number)
        reset_height = self.find_reset_height(position.round_number, height)
        placement = build_placement(settings, registry, placed, version)
        offset = get_proposer_offset(placement, height)
        layout = build_layout(settings, placement, reachable, leaving, demoted, offset)
        named = () if height == BOOTSTRAP_HEIGHT else self.get_decision(height - 1).incarnations
        round_height = self.list_heights(position.round_number).start
        outcome = None if height == BOOTSTRAP_HEIGHT else self.get_decision(height - 1).outcome
        return Epoch(
            *position,
            registry,
            layout,
            placement_height,
            quorum_time,
            dict(named),
            outcome.straggler_age_ms / 1000 if isinstance(outcome, Checkpoint) else 0.0,
            round_height,
            self.list_aborted_heights(position.round_number, height).stop,
            reset_height,
            partial(self._compute_ledger, position.round_number, height),
            settings,
            0 if reset_height else self.get_reference_round(position.round_number),
            height == self.height and self.keyring.settings.has_pending_upgrade,
        )

    def _compute_ledger(self, round_number: int, height: int) -> Ledger:
        if height == self.height:
            return self._ledger
        first_height = self.list_heights(round_number).start
        return self._snapshots.compute_ledger(round_number, first_height, height)

    def _compute_final_ledger(self, round_number: int, later_heights: tuple[int, ...]) -> Ledger:
        last_height = self.get_last_height(round_number)
        heights = (last_height, *later_heights)
        ledger = self._compute_ledger(round_number, last_height)
        return reduce(apply_decision, map(self.get_decision, heights), ledger)

    def find_reset_height(self, round_number: int, height: int) -> int:
        """Return `Epoch.reset_height` of `height`, which is one of that round."""
        return max((h for h in self._reset_heights.get(round_number, ()) if h <= height), default=0)

    def _load_decision(self, height: int) -> Decision:
        decision = self.read_decision(height)
        assert decision is not None, f"height {height} is not decided"
        return decision

    def _compute_chain_tag(self, height: int) -> int:
        """Return what names the chain below `height`, which must not be above this peer's."""
        if height <= BOOTSTRAP_HEIGHT:
            return 0  # the handshake has compared the genesis
        source = self.epoch if height == self.height else self.get_decision(height)
        return compute_chain_tag(source.previous_hash)

    def _index_stored_decisions(self, is_start: bool = False) -> None:
        """Stop at one that is missing, or is of another chain."""
        while (decision := self.read_decision(self.height)) is not None:
            if decision.previous_hash != self._last_hash:
                return
            self._index_decision(decision, is_start)

    def _index_decision(self, decision: Decision, is_start: bool = False) -> None:
        self._last_hash = decision.compute_hash()
        first_retained_round = self.first_retained_round
        self.keyring = self.keyring.apply_decision(decision)
        if isinstance(decision.outcome, Final):
            self.last_final_round += 1
            has_own_batch = len(decision.outcome.participants) > len(self._ledger.voters)
            self._batch_counts.append(count_batches(self._ledger) + has_own_batch)
            self._has_listed_batches.append(bool(self._ledger.voters))
            self._released_layouts.clear()
            self.needs_confirmations = decision.needs_confirmations
        if isinstance(decision.outcome, Abort | Checkpoint):
            self._continued_rounds.append(decision.round_number)
            self._ledger = apply_decision(self._ledger, decision)
            self._snapshots.add_ledger(decision.height + 1, self._ledger)
        else:
            self._ledger = Ledger(decision.round_number + 1)
            self._snapshots.discard_rounds(decision.round_number + 1)
        if isinstance(decision.outcome, Checkpoint) and decision.outcome.returned_servers:
            self._renewal_heights.add(decision.height)
        if isinstance(decision.outcome, Abort):
            self._attempt_heights.append(decision.height + 1)
        self._sum_heights |= {item.round_number: decision.height for item in decision.stored}
        for number in {*(item.round_number for item in decision.stored), *decision.voided_sums}:
            if first_retained_round <= number < decision.round_number:
                self._later_heights[number] = (*self._later_heights.get(number, ()), self.height)
        for number in range(first_retained_round - 1, self.first_retained_round):
            self._sum_heights.pop(number, None)
            self._later_heights.pop(number, None)
        self._index_sums(decision, range(first_retained_round, self.first_retained_round))
        self._index_renewal(decision)
        if decision.resets_codec:
            heights = self._reset_heights.setdefault(self.last_final_round + 1, [])
            heights.append(decision.height + 1)
        self._registries.add_decision(decision, is_stored=is_start)
        for removal in decision.removals:
            self._removal_heights[removal.index] = decision.height
        self._reachability.add_decision(decision)
        self.recent_changes.add_decision(decision)
        if decision.leaving or self.unsigned_leaving_peers:
            self._update_unsigned_leaving_peers(decision)
        self.height += 1
        if decision.is_rebalance:
            self._placement_heights.append(self.height)

    def _index_sums(self, decision: Decision, expired_rounds: range) -> None:
        sums = self.recorded_sums
        sums |= {item.round_number: item for item in decision.stored}
        for number in {n for n in decision.voided_sums if n in sums and n in self._sum_heights}:
            height = min(self._sum_heights.pop(number), self.get_last_height(number))
            if (earlier := self.get_ledger(number).sum) is None:
                del sums[number]
            else:
                sums[number], self._sum_heights[number] = earlier, height
        if self._ledger.sum is None:  # an abort may have dropped it
            sums.pop(self._ledger.round_number, None)
        for number in (*expired_rounds, *(item.round_number for item in decision.stored)):
            if number < expired_rounds.stop:
                sums.pop(number, None)
        if lost := self.lost_rounds.union(decision.lost_rounds):
            lost.difference_update(item.round_number for item in decision.stored)
            self.lost_rounds = {number for number in lost if number >= self.first_retained_round}

    def _index_renewal(self, decision: Decision) -> None:
        if decision.is_recovery:
            self.recovery_height = decision.height
        if (
            self.is_renewal(decision.height)
            or isinstance(decision.outcome, Abort)
            or decision.is_recovery
            or decision.leaving
            or any(removal.is_loss_confirmed for removal in decision.removals)
        ):
            self.renewal_height = decision.height

    def _update_unsigned_leaving_peers(self, decision: Decision) -> None:
        """An empty `decision.leaving` ends their removal only if it could have listed them.

        A recovery lists none, nor does a decision for which no remaining server is reachable.
        """
        signed = PeerSet.from_indices(self.keyring.accepted_removals)
        signed |= PeerSet.from_indices(removal.index for removal in decision.removals)
        peers = decision.leaving
        if not peers and (previous := self.unsigned_leaving_peers - signed):
            remaining = self.build_registry(decision.height).servers - signed - previous
            if decision.is_recovery or not remaining & decision.reachable:
                peers = previous
        self.unsigned_leaving_peers = peers - signed

    def get_member_count(self, height: int) -> int:
        return self._registries.get_member_count(height)

    def build_registry(self, height: int) -> Registry:
        return self._registries.build_registry(height)
