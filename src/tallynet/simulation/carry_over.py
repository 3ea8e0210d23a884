"""Checks each conclusive search for the vote of an aborted attempt against what was admitted."""

from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.dispersal import CarryReply
from tallynet.protocol.records.cell_log import VoteId
from tallynet.simulation.node import Process
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.violation import ViolationError


class CarryOverChecker:
    def __init__(self, simulation: Simulation) -> None:
        self._chain = simulation.chain
        self._ledger = simulation.ledger
        self._invariants = simulation.invariants
        self._nodes = simulation.nodes
        simulation.hooks.on_send.append(self._check_messages)

    def _check_messages(self, process: Process, _: int, frame: list[Message]) -> None:
        for reply in frame:
            if type(reply) is CarryReply and not reply.silent_sources:
                expected_id = self._find_intact_vote(reply.height, reply.voter)
                if expected_id not in (None, reply.vote_id):
                    detail = f"peer {process.index} sends {reply}; expected {expected_id!r}"
                    raise ViolationError("carry_over", detail)

    def _find_intact_vote(self, current_height: int, voter: int) -> VoteId | None:
        """Return the last admitted vector, unless a later one is logged or a holder lost data."""
        epoch = self._chain.get_epoch(current_height)
        for height in reversed(epoch.aborted_heights):
            ledger = self._ledger.heights[height]
            if (cell := self._chain.get_epoch(height).layout.get_cell(voter)) is None:
                continue
            if (vote_id := self._invariants.get_admitted_id(height, voter)) is None:
                if any(ledger.admission_acceptors[voter, item] for item in ledger.vote_ids[voter]):
                    return None  # that entry may be committed, although no leader has said so
                continue
            is_intact = cell.rule.members <= epoch.registry.indices and not (
                any(self._nodes[holder].disk_loss_count for holder in cell.holders)
                or any(vote == (voter, vote_id) for vote, _ in ledger.corrupt_fragments)
            )
            return vote_id if is_intact else None
        return None
