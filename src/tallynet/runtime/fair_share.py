"""Selects who loses when a budget that all clients share is exhausted.

Refusing the newest request would give the whole budget to the client that holds it longest.
See journal/decisions/fair-budgets.md.
"""

import heapq
import ipaddress
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Mapping
from typing import Generic, NamedTuple, TypeVar

from tallynet.runtime.hosts import parse_address

STALL_SECONDS = 2.0

_Owner = TypeVar("_Owner")


class Usage(NamedTuple, Generic[_Owner]):
    """The part of a budget that one connection holds."""

    owner: _Owner
    client: Hashable
    size: int
    idle_seconds: float  # it is *stalled* beyond `STALL_SECONDS`


def get_address_group(host: str) -> str:
    """Return what one client controls: an IPv4 address, or an IPv6 network of 64 bits."""
    if ":" not in host:  # the kernel's form of an IPv4 address is canonical
        return host
    address = parse_address(host)
    if isinstance(address, ipaddress.IPv6Address):
        return str(ipaddress.IPv6Network((address.packed, 64), strict=False))
    return str(address)


def find_largest_client(clients: Iterable[str]) -> str:
    """Return the most frequent one; among equals, the one that occurs first."""
    return Counter(clients).most_common(1)[0][0]


def select_oldest_entry(clients: Mapping[_Owner, str]) -> _Owner:
    """Return the first key of the client with the most keys."""
    largest = find_largest_client(clients.values())
    return next(owner for owner, client in clients.items() if client == largest)


def select_evictions(
    usages: Iterable[Usage[_Owner]], excess_size: int, protected_size: int = 0
) -> list[_Owner]:
    """Return owners that together hold `excess_size`, if enough of them may be evicted.

    Stalled ones go before all others. Within both classes, each is the longest idle one of the
    client that holds most. A client keeps `protected_size` for those that are not stalled.
    """
    stacks: defaultdict[Hashable, list[Usage[_Owner]]] = defaultdict(list)
    for usage in sorted(usages, key=lambda item: item.idle_seconds):
        if usage.size:
            stacks[usage.client].append(usage)
    heap = [
        (stack[-1].idle_seconds <= STALL_SECONDS, -sum(item.size for item in stack), index, stack)
        for index, stack in enumerate(stacks.values())
    ]
    heapq.heapify(heap)
    owners = []
    while heap and excess_size > 0:
        is_progressing, negated_size, index, stack = heapq.heappop(heap)
        if is_progressing and -negated_size <= protected_size:
            break
        owners.append((usage := stack.pop()).owner)
        excess_size -= usage.size
        if stack:
            is_progressing = stack[-1].idle_seconds <= STALL_SECONDS
            heapq.heappush(heap, (is_progressing, negated_size + usage.size, index, stack))
    return owners
