"""The design's fault bounds, computed from its formulas and not from the protocol's code."""

from collections import defaultdict
from collections.abc import Iterator

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY
from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Final
from tallynet.protocol.records.serialization import decode_value
from tallynet.simulation.chain import compute_acceptor_quorum, compute_minimum
from tallynet.simulation.scenario import DiskModel
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.storage import Storage

_KEEPER_COUNT = 32


class FaultBounds:
    """Tracks, for each consensus instance, the members that have lost their state for it."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._chain = simulation.chain
        self._disk_model = simulation.scenario.disk_model
        # By height. A peer whose disk went back is in both.
        self._lost: defaultdict[int, set[int]] = defaultdict(set)
        self._rolled_back: defaultdict[int, set[int]] = defaultdict(set)
        self._loss_heights: dict[int, int] = {}  # by peer: the chain's height at its last loss
        self._removals: set[int] = set()  # requested, whether or not they have taken effect

    def claim_loss(self, peer: int, first_height: int, is_rollback: bool) -> bool:
        """Record that `peer` loses its state from `first_height` on, if all instances allow it."""
        if self._simulation.nodes[peer].member.is_intermittent:
            return True
        if self._disk_model is DiskModel.UNLIMITED_WIPES:
            return not is_rollback
        self._forget_settled_heights()
        heights = range(first_height, self._chain.reached_heights[peer] + 1)
        if not all(self._is_loss_tolerated(peer, height, is_rollback) for height in heights):
            return False
        if not self._can_recover({peer}, set()):
            return False
        for height in heights:
            self._lost[height].add(peer)
            if is_rollback:
                self._rolled_back[height].add(peer)
        self._loss_heights[peer] = self._chain.epoch.height
        return True

    def find_first_lost_height(self, snapshot: Storage) -> int:
        """Return the first height whose decision or labels `snapshot` lacks."""
        heights = range(1, snapshot.get_height())
        return next((h for h in heights if not self._has_result(snapshot, h)), heights.stop)

    def claim_removal(self, peers: list[int]) -> bool:
        """Record that `peers` may be removed, if at most half of the others are wiped."""
        if is_tolerated := self._can_recover(set(), set(peers)):
            self._removals.update(peers)
        return is_tolerated

    def can_decide(self, peers: PeerSet, height: int) -> bool:
        """Return whether `peers` alone must be able to make a round final at `height`."""
        chain, acceptors = self._chain, self._chain.get_acceptors(height)
        if not (chain.is_sufficient(peers, height) and chain.is_decision_quorum(peers, height)):
            return False
        if not (self._can_announce(peers, height) and self._can_store_sum(peers, height)):
            return False
        if chain.keyring.has_phones and not self._can_certify(peers, height):
            return False
        peers &= acceptors
        with_disk = [peer for peer in peers if not self._is_wiped(peer, height)]
        restarted_count = sum(not self._is_fresh(peer, height) for peer in with_disk)
        suspect_count = restarted_count + (len(acceptors) not in (1, 3))
        margin = min(suspect_count, self._compute_fleet_tolerance(height))
        return peers == acceptors or (
            len(with_disk) >= (len(acceptors) + 1) // 2 + margin
            and any(self._simulation.nodes[peer].member.is_dialable for peer in peers)
        )

    def find_needed_confirmers(self, core: PeerSet) -> PeerSet:
        """Return peers that count for an unconfirmed round, if `core` is no quorum of them.

        They include the phones that the round expires. After a join, those with which the round
        has opened count by themselves too.
        """
        chain, number = self._chain, self._simulation.confirmations.last_confirmed_round + 1
        if (final := chain.finals.get(number)) is None:
            return NO_PEERS
        peers = chain.epoch.registry.indices | final.expired_phones & chain.epoch.registry.expired
        opening = chain.get_epoch(chain.list_attempt_heights(number, 1)[0]).registry
        percent = chain.epoch.settings.quorum_percent
        if final.expired_phones and len(peers & core) < compute_minimum(len(peers), percent):
            return peers
        if peers <= opening.indices or not opening.has_intermittent_peers:
            return NO_PEERS
        count = len(opening.indices)  # a peer that was removed while silent stays in the total
        majority = min((count + len(opening.acceptors)) // 2 + 1, compute_minimum(count, percent))
        peers &= opening.indices
        return peers if len(peers & core) < min(majority, len(peers)) else NO_PEERS

    def _can_certify(self, peers: PeerSet, height: int) -> bool:
        """Phones need a quorum of the server list. A wiped server signs once it is renewed."""
        keyring, registry = self._chain.keyring, self._chain.get_epoch(height).registry
        signers = peers & keyring.listed_servers & registry.indices
        return len(signers) >= keyring.server_lists[-1].content.quorum or registry.indices <= peers

    def _can_store_sum(self, peers: PeerSet, height: int) -> bool:
        """Recovered votes need a majority of the servers, unless their voters send them again."""
        epoch = self._chain.get_epoch(height)
        servers = epoch.registry.servers - epoch.layout.leaving or epoch.registry.servers
        has_majority = 2 * len(peers & servers) > min(len(servers), _KEEPER_COUNT)
        voters = (peers & epoch.registry.acceptors) - PeerSet.from_indices(self._loss_heights)
        return has_majority or all(b.voters <= voters for b in epoch.ledger.recovered_batches)

    def _can_announce(self, peers: PeerSet, height: int) -> bool:
        """A chosen decision that removes acceptors also needs a quorum of the others."""
        chain, ledger = self._chain, self._simulation.ledger.heights[height]
        percent = chain.get_epoch(height).settings.quorum_percent
        for decision_hash, acceptors in ledger.decision_acceptors.items():
            remaining = chain.get_acceptors(height) - ledger.removed_peers[decision_hash]
            is_chosen = len(acceptors) >= chain.compute_decision_quorum(height)
            quorum = compute_acceptor_quorum(len(remaining), percent)
            if is_chosen and len(peers & remaining) < quorum:
                return False
        return True

    def _can_recover(self, new_wiped: set[int], new_removals: set[int]) -> bool:
        """Return whether at most half of the acceptors of this and the next height are wiped.

        A peer is wiped up to the height at which a quorum confirms it, also for heights that it
        never reached. It answers as wiped until it has the decision of that height. A chosen
        decision that no remaining disk has needs a quorum of its own height again.
        """
        chain, nodes = self._chain, self._simulation.nodes
        wiped = new_wiped | {
            peer
            for peer, node in nodes.items()
            if self._is_wiped(peer, node.storage.get_height()) and not node.member.is_intermittent
        }
        stored_heights = [nodes[peer].storage.get_height() for peer in nodes.keys() - new_wiped]
        first_height = min(max(stored_heights, default=BOOTSTRAP_HEIGHT), chain.epoch.height)
        return all(
            len(wiped - chain.get_epoch(height).registry.removed)
            <= len(set(chain.get_acceptors(height)) - wiped - self._removals - new_removals)
            for height in range(first_height, chain.epoch.height + 1)
        )

    def _is_loss_tolerated(self, peer: int, height: int, is_rollback: bool) -> bool:
        for members, rollback_tolerance in self._iterate_instances(peer, height):
            if self._disk_model is DiskModel.FRESH_MAJORITY:
                if 2 * sum(p in members for p in {peer, *self._loss_heights}) >= len(members):
                    return False
            elif 2 * sum(p in members for p in {peer, *self._lost[height]}) > len(members) or (
                is_rollback
                and sum(p in members for p in {peer, *self._rolled_back[height]})
                > rollback_tolerance
            ):
                return False
        return True

    def _iterate_instances(self, peer: int, height: int) -> Iterator[tuple[PeerSet, int]]:
        """Yield the members and the rollback tolerance of each instance that includes `peer`."""
        epoch = self._chain.get_epoch(height)
        if (cell := epoch.layout.get_cell(peer)) is not None:
            yield self._chain.get_acceptors(height), self._compute_fleet_tolerance(height)
            if peer in cell.holders and height != BOOTSTRAP_HEIGHT:
                yield cell.rule.members, max(1, len(cell.holders) // 10)

    def _compute_fleet_tolerance(self, height: int) -> int:
        half = (len(self._chain.get_acceptors(height)) + 1) // 2
        return max(1, self._chain.compute_decision_quorum(height) - half)

    def _forget_settled_heights(self) -> None:
        """Losses stop counting once every member has the decision and its labels on disk again."""
        for height in [height for height in self._lost if height < self._chain.epoch.height]:
            members, nodes = self._chain.get_acceptors(height), self._simulation.nodes
            if all(self._has_result(nodes[peer].storage, height) for peer in members):
                del self._lost[height]
                self._rolled_back.pop(height, None)

    def _has_result(self, storage: Storage, height: int) -> bool:
        decision, keys = self._chain.decisions[height - 1], [Key(Table.DECISION, height)]
        if isinstance(decision.outcome, Final):
            keys.append(Key(Table.LABELS, decision.round_number))
        return all(storage.read_row(key) is not None for key in keys)

    def _is_wiped(self, peer: int, height: int) -> bool:
        """A detected restore or copy counts as a wipe."""
        storage = self._simulation.nodes[peer].storage
        if storage.origin is DiskOrigin.RESTORED:
            return True
        row = storage.read_row(WIPED_HEIGHT_KEY)
        return row is None or height <= decode_value(row, int)

    def _is_fresh(self, peer: int, height: int) -> bool:
        process = self._simulation.nodes[peer].process
        return process is not None and self._simulation.invariants.is_known_fresh(process, height)
