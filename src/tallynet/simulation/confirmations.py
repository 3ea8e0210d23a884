"""Checks promise 5: no peer calls a round final before a majority of all peers has its result."""

from collections import defaultdict
from weakref import WeakKeyDictionary

from tallynet.protocol.interface import Table, WriteBatch
from tallynet.simulation.chain import Chain
from tallynet.simulation.ledger import Ledger
from tallynet.simulation.node import Hooks, Process
from tallynet.simulation.violation import ViolationError


class ConfirmationChecker:
    """It reads the disks' writes, and none of the protocol's confirmations."""

    def __init__(self, hooks: Hooks, chain: Chain, ledger: Ledger) -> None:
        self.last_confirmed_round = 0  # the highest that any peer has called final
        self._chain = chain
        self._ledger = ledger
        self._storing_peers: defaultdict[int, set[int]] = defaultdict(set)  # by decision height
        # What was final at the start of a process, or at any time since in that process.
        self._minimum_rounds: WeakKeyDictionary[Process, int] = WeakKeyDictionary()
        hooks.on_sync.append(self._record_batch)
        hooks.on_phone_write.append(self._record_phone_state)
        hooks.on_start.append(self._check_process)
        hooks.on_progress.append(self._check_process)

    def record_phone(self, voter: int, height: int) -> None:
        """A phone has stored the decision of `height`, which a gateway has served."""
        self._storing_peers[height].add(voter)

    def _record_phone_state(self, process: Process) -> None:
        assert process.phone is not None
        state = process.phone.phone.state
        for held in filter(None, (state.final_result, state.decided_result)):
            result = held.statement
            decision = self._chain.finals.get(result.round_number)
            if decision is None or decision.compute_hash() != result.decision_hash:
                raise ViolationError("agreement", f"phone {process.index} has stored {result}")
            self.record_phone(process.index, decision.height)

    def _record_batch(self, process: Process, batch: WriteBatch) -> None:
        for table, height, _ in batch.rows:
            if table is Table.DECISION:
                self._storing_peers[height].add(process.index)

    def _check_process(self, process: Process) -> None:
        round_number = process.peer.last_final_round
        minimum_round = self._minimum_rounds.setdefault(process, self.last_confirmed_round)
        if round_number < minimum_round and process.peer.is_ready:
            detail = f"peer {process.index} is ready without the final round {minimum_round}"
            raise ViolationError("catch_up", detail)
        self._minimum_rounds[process] = max(minimum_round, round_number)
        if round_number > self.last_confirmed_round:
            self._check_majority(process, round_number)
            self.last_confirmed_round = round_number
        if len(self._chain.finals) > self.last_confirmed_round + 1:
            detail = f"round {len(self._chain.finals)} is decided before the previous one is final"
            raise ViolationError("order", detail)

    def _check_majority(self, process: Process, round_number: int) -> None:
        decision = self._chain.finals[round_number]
        acceptors = self._ledger.heights[decision.height].decision_acceptors
        peers = self._storing_peers[decision.height].union(acceptors[decision.compute_hash()])
        for height in range(decision.height, self._chain.epoch.height + 1):
            registered = self._chain.get_epoch(height).registry.indices
            registered |= decision.expired_phones  # they leave only once the round is final
            if 2 * len(peers.intersection(registered)) > len(registered):
                return
        detail = f"peer {process.index} calls round {round_number} final; only {peers} have it"
        raise ViolationError("minority", detail)
