"""The range check of settings that a user supplies."""

from collections.abc import Mapping


def check_field_ranges(
    record: object,
    ranges: Mapping[str, tuple[int, int]],
    error_type: type[Exception] = ValueError,
) -> None:
    """`ranges` has the inclusive minimum and maximum by field name. NaN is in no range."""
    for name, (minimum, maximum) in ranges.items():
        if not minimum <= (value := getattr(record, name)) <= maximum:
            raise error_type(f"{name} is {value}; expected {minimum} to {maximum}")
