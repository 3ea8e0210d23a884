"""Merges reports, and converts them to and from their form on the wire."""

from collections.abc import Callable
from functools import reduce

import numpy as np
from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.messages.reports import CellReport
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.placement.subsets import Subset
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.uplinks import decode_uplinks, encode_uplinks


def merge_reports(layout: Layout, old: CellReport, new: CellReport) -> CellReport:
    """`new` replaces what `old` says of its cells, except for what is committed."""
    unreachable, returned = old.unreachable, old.returned
    if unreachable or returned:
        voters = Subset.from_cells(layout, new.cells).build_set()
        unreachable, returned = unreachable - voters, returned - voters
    times = (time for time in (old.quorum_time, new.quorum_time) if time is not None)
    return replace(
        new,
        cells=old.cells | new.cells,
        is_voting=new.is_voting and (old.is_voting or old.cells <= new.cells),
        admitted=old.admitted | new.admitted,
        unreachable=unreachable | new.unreachable,
        returned=returned | new.returned,
        waiting_cells=(old.waiting_cells - new.cells) | new.waiting_cells,
        blocked_cells=(old.blocked_cells - new.cells) | new.blocked_cells,
        blocked_voters=old.blocked_voters | new.blocked_voters,
        closed_set_checksums=old.closed_set_checksums | new.closed_set_checksums,
        uplinks=old.uplinks | new.uplinks if new.uplinks else old.uplinks,
        is_answer=old.is_answer and new.is_answer,
        quorum_time=min(times, default=None),
        is_checkpoint=old.is_checkpoint or new.is_checkpoint,
    )


def pack_report(layout: Layout, report: CellReport) -> CellReport:
    """Most phones have no position, so a network with such phones names its peers by index."""
    voters = Subset.from_cells(layout, report.cells)
    rates = np.zeros(len(voters.peers), np.int32)
    if report.uplinks:
        rates_by_peer = decode_uplinks(report.uplinks)
        count = np.searchsorted(voters.peers, len(rates_by_peer))
        rates[:count] = rates_by_peer[voters.peers[:count]]
    if not layout.placement.phones:
        report = _convert_sets(report, voters.pack_set)
    return replace(report, uplinks={}, encoded_uplinks=encode_uplinks(rates))


def unpack_report(layout: Layout, report: CellReport) -> CellReport:
    voters, cells = Subset.from_cells(layout, report.cells), report.cells
    rates = decode_uplinks(report.encoded_uplinks)
    if not layout.placement.phones:
        report, unexpected = _convert_sets(report, voters.unpack_set), NO_PEERS
    else:
        unexpected = report.admitted | report.unreachable | report.returned | report.blocked_voters
        unexpected = reduce(PeerSet.__sub__, (layout.cells[i].voters for i in cells), unexpected)
    if unexpected or not (
        len(rates) <= len(voters.peers)
        and report.waiting_cells | report.blocked_cells <= cells
        and report.closed_set_checksums.keys() <= set(cells)
    ):
        raise RemoteProtocolError(f"the report does not fit its cells, {list(cells)}")
    positions = np.flatnonzero(rates)
    return replace(
        report,
        uplinks=dict(zip(voters.peers[positions].tolist(), rates[positions].tolist(), strict=True)),
        encoded_uplinks=b"",
    )


def _convert_sets(report: CellReport, convert_set: Callable[[PeerSet], PeerSet]) -> CellReport:
    return replace(
        report,
        admitted=convert_set(report.admitted),
        unreachable=convert_set(report.unreachable),
        returned=convert_set(report.returned),
        blocked_voters=convert_set(report.blocked_voters),
    )
