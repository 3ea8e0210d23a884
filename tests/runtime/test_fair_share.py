"""The order in which connections lose their part of an exhausted budget."""

from tallynet.runtime.fair_share import STALL_SECONDS, Usage, select_evictions

STALLED = STALL_SECONDS + 1


def test_stalled_connections_lose_before_those_of_a_large_client_that_progress():
    carrier = [Usage(f"phone {i}", "carrier", 10, i / 10) for i in range(5)]
    stalled = [Usage(f"stalled {i}", i, 5, STALLED) for i in range(2)]

    assert select_evictions(carrier + stalled, 15) == ["stalled 0", "stalled 1", "phone 4"]


def test_largest_client_loses_first_among_the_stalled():
    usages = [Usage("thin link", "a", 10, 5 * STALLED)]
    usages += [Usage(f"holder {i}", "b", 10, STALLED + i) for i in range(3)]

    assert select_evictions(usages, 20) == ["holder 2", "holder 1"]


def test_protected_size_applies_only_to_connections_that_progress():
    usages = [Usage(i, "a", 1, i / 10) for i in range(4)] + [Usage("stalled", "b", 1, STALLED)]

    assert select_evictions(usages, 100, protected_size=3) == ["stalled", 3]
