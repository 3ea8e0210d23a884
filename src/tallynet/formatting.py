"""Formats counts and durations for messages and pages."""

from collections.abc import Iterable

MAX_LISTED_PEER_COUNT = 10


def format_count(count: int, noun: str) -> str:
    """`noun` is singular, and its plural ends in "s"."""
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_peers(peers: Iterable[int]) -> str:
    indices = sorted(peers)
    text = ", ".join(map(str, indices[:MAX_LISTED_PEER_COUNT]))
    if (omitted_count := len(indices) - MAX_LISTED_PEER_COUNT) > 0:
        text += f" and {omitted_count:,} more"
    return f"peer{'' if len(indices) == 1 else 's'} {text}"


def format_duration(seconds: float) -> str:
    if seconds < 100:
        return f"{seconds:.{1 if seconds < 10 else 0}f} s"
    return f"{seconds / 60:.0f} min" if seconds < 6_000 else f"{seconds / 3_600:.1f} h"
