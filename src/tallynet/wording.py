"""Text for people."""


def format_count(count: int, noun: str) -> str:
    """`noun` is singular, and its plural ends in "s"."""
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
