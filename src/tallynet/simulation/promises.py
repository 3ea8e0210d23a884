"""Checks the five promises against every answer that a client gets."""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np

from tallynet.protocol.interface import Key, RoundRecord, Table, VoteResult, VoteState
from tallynet.protocol.records.cell_log import Admissions, VoteId, get_vote_id
from tallynet.protocol.records.decision import Abort, Decision, Final
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation import reference
from tallynet.simulation.chain import Chain
from tallynet.simulation.invariants import InvariantChecker
from tallynet.simulation.ledger_checker import LedgerChecker
from tallynet.simulation.node import Process
from tallynet.simulation.phone_checker import has_acknowledged_vote
from tallynet.simulation.violation import ViolationError
from tallynet.tally.histogram import Tally
from tallynet.tally.labels import Labels
from tallynet.tally.vector import Vector
from tallynet.voter_protocol.statements import Receipt


@dataclass
class _Submission:
    """One vector of one peer in one round, which was answered as pending or acknowledged."""

    start_count: int  # of the last process that gave such an answer
    acknowledged_attempts: set[int] = field(default_factory=set)
    acknowledged_disk_loss_count: int | None = None  # of the node, at the last acknowledgement
    is_refused: bool = False  # whether its last answer was `already_voted`


@dataclass
class FinalRound:
    decision: Decision
    counted: Admissions
    batches: dict[int, Admissions]  # `counted`, by height
    rows: list[reference.Row]
    labels: Labels
    record: RoundRecord | None = None  # the first that was served


def _split_rows(tally: Tally) -> list[reference.Row]:
    entries = np.array([tally.classes, tally.counts], np.int32)
    return [entries[:, start:stop] for start, stop in pairwise(tally.row_offsets.tolist())]


class PromiseChecker:
    def __init__(self, chain: Chain, ledgers: LedgerChecker, invariants: InvariantChecker) -> None:
        self.rounds: dict[int, FinalRound] = {}
        self._chain = chain
        self._ledgers = ledgers
        self._invariants = invariants
        # By round, then by (peer, vote id).
        self._submissions: defaultdict[int, dict[tuple[int, VoteId], _Submission]] = defaultdict(
            dict
        )
        self._vectors: dict[tuple[int, VoteId], Vector] = {}  # of the open round
        chain.on_decision.append(self._check_decision)

    def check_vote_result(
        self, process: Process, round_number: int, vote: Vote, result: VoteResult
    ) -> None:
        key = (process.index, get_vote_id(vote.digest))
        if result.state in (VoteState.PENDING, VoteState.ACKNOWLEDGED):
            if round_number > process.peer.last_final_round + 1:
                raise ViolationError("order", f"peer {key[0]} takes a vote of round {round_number}")
            if (submission := self._submissions[round_number].get(key)) is None:
                submission = _Submission(process.start_count)
                self._submissions[round_number][key] = submission
            if round_number not in self.rounds:
                self._vectors[key] = vote.vector
            submission.start_count, submission.is_refused = process.start_count, False
            if result.state is VoteState.ACKNOWLEDGED:
                submission.acknowledged_attempts.add(result.attempt)
                submission.acknowledged_disk_loss_count = process.node.disk_loss_count
                self._check_acknowledgement(process, round_number, key[1], result.attempt)
        elif not self._is_refusal_valid(process, round_number, key[1], result.state):
            detail = f"peer {key[0]} answers {result.state.value} in round {round_number}"
            raise ViolationError("refusal", detail)
        elif result.state is VoteState.ALREADY_VOTED and key in self._submissions[round_number]:
            self._submissions[round_number][key].is_refused = True

    def record_phone_vote(self, round_number: int, voter: int, vote: Vote) -> None:
        """A phone has sent `vote` to a gateway, so the round may count it."""
        key = (voter, get_vote_id(vote.digest))
        self._submissions[round_number].setdefault(key, _Submission(start_count=0))
        self._vectors[key] = vote.vector

    def check_phone_receipt(self, receipt: Receipt) -> None:
        round_number, voter, vote_id = receipt.round_number, receipt.voter, receipt.vote_id
        if (submission := self._submissions[round_number].get((voter, vote_id))) is None:
            raise ViolationError("acknowledgement", f"no phone has sent the vote of {receipt}")
        submission.acknowledged_attempts.add(receipt.attempt)
        if round_number in self.rounds:
            self._check_acknowledged_vote(round_number, voter, vote_id)

    def check_record(self, process: Process, round_number: int, record: RoundRecord | None) -> None:
        is_final = record is not None and record.state == "final"
        if is_final != (round_number <= process.peer.last_final_round):
            raise ViolationError("order", f"peer {process.index}, round {round_number}: {record}")
        if record is None or not is_final:
            return
        final_round = self.rounds[round_number]
        if final_round.record is None:
            self._check_first_record(record, final_round)
            final_round.record = record
        elif record != final_round.record:
            raise ViolationError("agreement", f"{record} differs from {final_round.record}")

    def check_labels(self, process: Process, round_number: int, labels: Labels) -> None:
        expected = self.rounds[round_number].labels
        is_equal = labels.compute_exponents_digest() == expected.compute_exponents_digest()
        if not (is_equal and np.array_equal(labels.vector, expected.vector)):
            detail = f"peer {process.index}, round {round_number}: {labels}; expected {expected}"
            raise ViolationError("agreement", detail)

    def check_tally(self, process: Process, round_number: int, probes: range, tally: Tally) -> None:
        rows = _split_rows(tally)
        expected = self.rounds[round_number].rows[probes.start : probes.stop]
        if len(rows) != len(expected) or not all(map(np.array_equal, rows, expected)):
            detail = f"peer {process.index}, round {round_number}: {rows}; expected {expected}"
            raise ViolationError("exact_tally", detail)

    def check_sum(self, round_number: int, votes: Admissions, parts: list[Tally]) -> None:
        """Check that `parts` of a recorded sum are the tally of `votes`."""
        if (final_round := self.rounds.get(round_number)) is None:
            expected = reference.count_rows([self._vectors[vote] for vote in votes.items()])
        elif votes == final_round.counted:
            expected = final_round.rows
        else:
            raise ViolationError(
                "ledger_sum", f"a sum has a part of the final round {round_number}"
            )
        rows = [row for part in parts for row in _split_rows(part)]
        if len(rows) != len(expected) or not all(map(np.array_equal, rows, expected)):
            detail = f"a sum of round {round_number} is not the tally of the peers {sorted(votes)}"
            raise ViolationError("ledger_sum", detail)

    def _check_acknowledgement(
        self, process: Process, round_number: int, vote_id: VoteId, attempt: int
    ) -> None:
        peer, heights = process.index, self._chain.list_attempt_heights(round_number, attempt)
        subject = f"the vote of peer {peer} in round {round_number}, attempt {attempt}"
        if not heights:
            raise ViolationError("acknowledgement", f"{subject}: there is no such attempt")
        if (peer, vote_id) not in self._ledgers.rounds[round_number].attempt_votes[attempt]:
            admitting = (h for h in heights if self._invariants.get_admitted_id(h, peer))
            self._invariants.check_admission(next(admitting, heights[-1]), peer, vote_id)
        if process.phone is not None:
            is_aborted = bool(self._chain.list_attempt_heights(round_number, attempt + 1))
            is_saved = has_acknowledged_vote(
                process.node.storage, round_number, vote_id, is_aborted
            )
        else:
            is_saved = process.node.storage.read_row(Key(Table.VOTE, round_number)) is not None
        if round_number > process.peer.last_decided_round and not is_saved:
            raise ViolationError("durability", f"{subject} is acknowledged before its fsync")
        if round_number in self.rounds:
            self._check_acknowledged_vote(round_number, peer, vote_id)

    def _check_acknowledged_vote(self, round_number: int, peer: int, vote_id: VoteId) -> None:
        final_round = self.rounds[round_number]
        attempts = self._submissions[round_number][peer, vote_id].acknowledged_attempts
        if final_round.decision.attempt in attempts and final_round.counted.get(peer) != vote_id:
            detail = f"round {round_number} is final without the acknowledged vote of peer {peer}"
            raise ViolationError("acknowledgement", detail)

    def _is_refusal_valid(
        self, process: Process, round_number: int, vote_id: VoteId, state: VoteState
    ) -> bool:
        peer, last_final_round = process.index, process.peer.last_decided_round
        if state is VoteState.CATCHING_UP and not process.peer.is_ready:
            return True
        if state is VoteState.ROUND_NOT_OPEN:
            return round_number > process.peer.last_final_round + 1
        submissions = self._submissions[round_number]
        if state is VoteState.UNKNOWN and round_number <= last_final_round:
            # With its disk, a peer knows each vector that it has acknowledged.
            known = submissions.get((peer, vote_id))
            loss_count = None if known is None else known.acknowledged_disk_loss_count
            is_forgotten = loss_count is None or process.node.disk_loss_count > loss_count
            final_round = self.rounds[round_number]
            # Only a lost disk can hide an admission of an aborted attempt.
            may_lack_admission = (
                final_round.decision.attempt > 1 and process.node.disk_loss_count > 0
            )
            return is_forgotten and (peer in final_round.counted or may_lack_admission)
        if state is not VoteState.ROUND_CLOSED and not any(
            voter == peer and other_id != vote_id for voter, other_id in submissions
        ):
            return False
        if round_number <= last_final_round:
            is_counted = self.rounds[round_number].counted.get(peer) == vote_id
            return not (state is VoteState.CATCHING_UP or is_counted)
        # A pending vector is refused only for one that an earlier process has had admitted.
        submission = submissions.get((peer, vote_id))
        is_taken = submission is not None and submission.start_count == process.start_count
        is_taken &= not (submission and submission.is_refused)  # a refusal may be repeated
        height = self._chain.observe_process(process)
        heights = self._chain.list_attempt_heights(
            round_number, self._chain.get_epoch(height).attempt
        )
        is_displaced = process.peer.requests.get_status().vote == "admitted" and all(
            self._invariants.get_admitted_id(item, peer) != vote_id for item in heights
        )
        # That vector keeps the slot after an abort, unless an attempt has admitted this one too.
        aborted_heights = self._chain.get_epoch(height).aborted_heights
        earlier_ids = {self._invariants.get_admitted_id(item, peer) for item in aborted_heights}
        is_displaced |= bool(earlier_ids - {None}) and vote_id not in earlier_ids
        return state is not VoteState.ROUND_CLOSED and (is_displaced or not is_taken)

    def _check_decision(self, decision: Decision) -> None:
        if not isinstance(final := decision.outcome, Final):
            return
        round_number, submissions = decision.round_number, self._submissions[decision.round_number]
        listed = self._ledgers.rounds[round_number]
        counted, heights = (
            listed.votes,
            self._chain.list_attempt_heights(round_number, listed.attempt),
        )
        batches: dict[int, Admissions] = {height: {} for height in heights}
        for batch in listed.summed + listed.unsummed:
            batches.setdefault(batch.height, {}).update(batch.votes)
        if unknown := sorted(counted.items() - submissions.keys()):
            detail = (
                f"round {round_number} counts {unknown}, which no request submitted with effect"
            )
            raise ViolationError("acknowledgement", detail)
        if refused := sorted(vote for vote in counted.items() if submissions[vote].is_refused):
            raise ViolationError("refusal", f"round {round_number} counts the refused {refused}")
        rows = reference.count_rows([self._vectors[vote] for vote in counted.items()])
        self._vectors.clear()
        settings = self._chain.settings.by_round[round_number]
        labels = reference.compute_labels(
            rows, settings.averaged_probe_count, settings.minimum_label_votes
        )
        if reference.hash_integers(labels.vector) != final.labels_digest:
            raise ViolationError("exact_tally", f"wrong labels in {decision}; expected {labels}")
        self.rounds[round_number] = FinalRound(decision, counted, batches, rows, labels)
        for peer, vote_id in submissions:
            self._check_acknowledged_vote(round_number, peer, vote_id)

    def _check_first_record(self, record: RoundRecord, final_round: FinalRound) -> None:
        decision, radix = final_round.decision, record.tally_digest_radix or 0
        digest = reference.compute_tally_digest(final_round.rows, record.tally_part_starts, radix)
        if record.tally_digest != digest.hex():
            raise ViolationError("exact_tally", f"the tally is not {final_round.rows} in {record}")
        aborted_attempts = [
            other.attempt
            for other in self._chain.decisions
            if other.round_number == decision.round_number and isinstance(other.outcome, Abort)
        ]
        if (
            (record.round, record.attempt) != (decision.round_number, decision.attempt)
            or [aborted.attempt for aborted in record.aborted_attempts] != aborted_attempts
            or record.participants != sorted(final_round.counted)
            or record.labels_digest != reference.hash_integers(final_round.labels.vector).hex()
            or record.registered_count
            != len(self._chain.get_epoch(decision.height).registry.members)
        ):
            raise ViolationError("agreement", f"{record} does not describe {decision}")
