"""The rows of `Table.FRAGMENT_INDEX`. Each describes the `Table.FRAGMENT` row of its name."""

from tallynet.protocol.records.cell_log import VoteId

MIN_INDEXED_ROW_BYTES = 8_000  # a smaller row is read as quickly as its index

FragmentIndexRow = list[tuple[int, VoteId, int, int]]  # voter, vote id, fragment index, byte count
