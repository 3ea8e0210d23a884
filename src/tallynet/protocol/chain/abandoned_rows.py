"""Discards the rows of another chain, which would otherwise pass for those of later heights."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Identity
from tallynet.protocol.interface import Table
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Decision

HEIGHT_TABLES = (
    Table.ACCEPTOR,
    Table.FRAGMENT,
    Table.FRAGMENT_INDEX,
    Table.CLOSED_SET,
    Table.ADMISSION,
    Table.VOTE_IDS,
    Table.CHOSEN,
    Table.SIGNED_PHONES,
    Table.DENIED_VOTE,
)


def discard_mixed_rows(disk: Disk, history: History) -> None:
    """At start. Labels stay, because each read compares them with their decision."""
    if history.read_decision(history.height) is not None:
        _discard_rows(disk, history, BOOTSTRAP_HEIGHT, first_round=1)


def discard_abandoned_rows(
    disk: Disk, history: History, decisions: list[Decision], identity: Identity
) -> None:
    """Call this after appending `decisions`. A recovery at a gap abandons the rows behind it."""
    first, process = decisions[0], (identity.index, identity.nonce)
    is_recovered = any(item.is_recovery and process in item.incarnations for item in decisions)
    is_last = history.height == decisions[-1].height + 1  # no stored decision follows from them
    if is_last and (is_recovered or history.read_decision(history.height) is not None):
        _discard_rows(disk, history, first.height + 1, first.round_number + 1)
        disk.discard_rows(Table.LABELS, first.round_number)


def _discard_rows(disk: Disk, history: History, first_height: int, first_round: int) -> None:
    disk.discard_rows(Table.DECISION, history.height)
    disk.discard_rows(Table.VOTE, first_round)
    disk.discard_rows(Table.REFUSAL, first_round)
    disk.discard_rows(Table.QUORUM_TIME, 0)  # it can name a round that this chain has yet to open
    for table in HEIGHT_TABLES:
        disk.discard_rows(table, first_height)
