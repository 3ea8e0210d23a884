"""Erases the votes that no ledger needs, and the vote ids of removed devices."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.cell_log import Admissions
from tallynet.protocol.records.decision import Checkpoint, Decision
from tallynet.protocol.records.serialization import decode_value, encode_value

# (a number of removed peers, a round): the archive has none of those peers before that round.
ERASED_KEY = Key(Table.VOTE_IDS, 0)


def erase_unneeded_votes(disk: Disk, history: History, decisions: list[Decision]) -> None:
    """The deletions become durable together with `decisions`, which allow them.

    A checkpoint without a sum frees no earlier height, of which its round can have hundreds.
    """
    rounds = {stored.round_number for item in decisions for stored in item.stored}
    rounds.update(
        item.round_number for item in decisions if not isinstance(item.outcome, Checkpoint)
    )
    heights = {height: number for number in rounds for height in history.list_heights(number)}
    heights |= {item.height: item.round_number for item in decisions}
    keys = [
        Key(table, height, name)
        for height, number in sorted(heights.items())
        if not history.needs_votes(number, height)
        for table in (Table.FRAGMENT, Table.FRAGMENT_INDEX)
        for name in sorted(disk.list_names(table, height))
    ]
    for key in keys:  # each pending deletion would slow `list_names`
        disk.delete_row(key)


def erase_removed_voters(disk: Disk, history: History) -> None:
    """Call this after the closed sets of expired rounds have been archived."""
    removed, stop_round = history.epoch.registry.removed, history.first_retained_round
    if not removed:
        return
    row = disk.read_row(ERASED_KEY)
    removed_count, start_round = (0, 1) if row is None else decode_value(row, tuple[int, int])
    if not (rounds := range(start_round if removed_count == len(removed) else 1, stop_round)):
        return
    for height in range(
        history.list_heights(rounds[0]).start, history.list_heights(rounds[-1]).stop
    ):
        key = Key(Table.VOTE_IDS, height)
        vote_ids = decode_value(row, Admissions) if (row := disk.read_row(key)) else {}
        if not removed.isdisjoint(vote_ids):
            kept = {voter: item for voter, item in vote_ids.items() if voter not in removed}
            disk.write_row(key, encode_value(kept))
    disk.write_row(ERASED_KEY, encode_value((len(removed), stop_round)))
