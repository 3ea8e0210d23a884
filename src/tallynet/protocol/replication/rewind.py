"""Shortens a chain whose last labels are lost, since votes are coded against them.

The result equals a restored backup: the peer counts as wiped, and fetches the discarded decisions
again from any peer that has their labels. Only a recovery decides their heights again.
"""

from dataclasses import dataclass

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.abandoned_rows import HEIGHT_TABLES
from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY
from tallynet.protocol.environment.disk_record import UNBOUNDED_HEIGHT
from tallynet.protocol.interface import Table, WriteBatch
from tallynet.protocol.records.serialization import encode_value
from tallynet.protocol.replication.finality import build_final_rows


@dataclass(frozen=True)
class RewindPlan:
    last_kept_round: int  # the last one whose labels can be decoded, or 0
    last_decided_round: int
    undecided_height: int  # before the rewind
    registered: PeerSet  # after the rewind
    batch: WriteBatch


def plan_rewind(history: History, labels: LabelStore) -> RewindPlan | None:
    """Return None if the labels of the last decided round are intact."""
    round_number = history.last_final_round
    while round_number > 0 and labels.read_labels(round_number) is None:
        round_number -= 1
    if round_number == history.last_final_round:
        return None
    height = history.get_last_height(round_number + 1)
    discards = dict.fromkeys(HEIGHT_TABLES, height + 1) | {
        Table.DECISION: height,
        Table.CHOSEN: height,
        Table.FETCHED_DECISION: height,
        Table.LABELS: round_number + 1,
        Table.VOTE: round_number + 2,
    }
    rows = {WIPED_HEIGHT_KEY: encode_value(UNBOUNDED_HEIGHT)}
    if round_number:  # the discarded rounds prove that it was final
        rows |= build_final_rows(history.get_final(round_number)[0])
    registered, batch = history.load_epoch(height).registry.indices, WriteBatch(rows, {}, discards)
    return RewindPlan(round_number, history.last_final_round, history.height, registered, batch)
