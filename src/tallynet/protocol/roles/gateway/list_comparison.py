"""Compares the server list that a phone names with those of this server's chain."""

from collections.abc import Sequence

from tallynet.protocol.records.server_lists import PublishedList
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.parameters import Parameters
from tallynet.voter_protocol.certificates import Signed

_REMEDY = "if a restore has removed it from all servers, the operator must publish another list"


def select_substitute_lists(
    lists: Sequence[PublishedList], parameters: Parameters
) -> tuple[Signed, ...]:
    """Return none if `lists` has the phone's list, and otherwise those that it adopts instead."""
    sequence, issue_time, count = parameters.list_sequence, parameters.issued, len(lists)
    if sequence <= count and issue_time in (None, lists[sequence - 1].content.issue_time):
        return ()
    if sequence < count:
        return lists[sequence - 1].signed, lists[sequence].signed
    if lists and issue_time is not None and lists[-1].content.is_later_than(sequence, issue_time):
        return (lists[-1].signed,)
    if sequence > count:
        message = f"list is {sequence}; this server has {count} lists"
        raise RefusalError("unavailable", f"{message}, and {_REMEDY}")
    raise RefusalError("other_list", f"this server has another list {sequence}; {_REMEDY}")
