import pytest

from tallynet.protocol.environment.clock import PeerClock
from tallynet.protocol.services.tallying.work_queue import (
    EVENT_BUDGET_SECONDS,
    WorkGroup,
    WorkQueue,
)

BUDGET_NANOSECONDS = round(EVENT_BUDGET_SECONDS * 1e9)


class Harness:
    def __init__(self, has_phones=False):
        self.clock = PeerClock(0.0, 0.5)
        self.clock.begin_check()
        self.queue = WorkQueue(self.clock, uses_jobs=lambda: has_phones)
        self.log = []

    def submit_work(self, name, step_count, is_urgent, cost=BUDGET_NANOSECONDS):
        def generate_steps():
            for _ in range(step_count):
                self.log.append(name)
                yield cost

        group = WorkGroup(self.queue, lambda: is_urgent)
        group.submit_steps(generate_steps())
        return group

    def run_check(self, time=None):
        """Return the names of the steps that the check has run."""
        self.log.clear()
        self.clock.advance_time(self.clock.deadline if time is None else time)
        self.clock.begin_check()
        self.queue.check_timeouts()
        return "".join(self.log)


def test_small_work_runs_at_once_and_needs_no_check():
    harness = Harness()
    harness.submit_work("a", 3, is_urgent=False, cost=1)
    assert harness.log == ["a"] * 3
    assert harness.clock.deadline == float("inf")


def test_urgent_groups_take_turns_before_any_other_group():
    harness = Harness()
    harness.submit_work("z", 3, is_urgent=False)
    harness.submit_work("a", 2, is_urgent=True)
    harness.submit_work("b", 2, is_urgent=True)
    assert harness.log == ["z"]
    assert [harness.run_check() for _ in range(7)] == [*"abab", "", *"zz"]


def test_background_work_pauses_however_often_the_peer_checks():
    harness = Harness()
    harness.submit_work("z", 2, is_urgent=False)
    assert harness.run_check(1.9 * EVENT_BUDGET_SECONDS) == ""
    assert harness.run_check() == "z"


def test_cancelled_group_runs_no_further_step():
    harness = Harness()
    harness.submit_work("a", 2, is_urgent=True).cancel_steps()
    assert harness.run_check() == ""
    assert harness.clock.deadline == float("inf")


def test_events_between_two_checks_share_a_spent_budget():
    harness = Harness()
    for index, name in enumerate("abc"):
        harness.clock.advance_time(index * EVENT_BUDGET_SECONDS)
        harness.submit_work(name, 1, is_urgent=True)
    assert harness.log == ["a"]
    assert sorted("".join(harness.run_check() for _ in range(3))) == ["b", "c"]


@pytest.mark.parametrize(
    ("has_phones", "interval_seconds", "expected_steps"),
    [(True, 0.02, "a"), (True, 0.2, "aaazzzz"), (True, 5, "aaazzzzzzz"), (False, 0.2, "a")],
)
def test_budget_grows_with_the_time_between_the_checks_of_a_busy_gateway(
    has_phones, interval_seconds, expected_steps
):
    harness = Harness(has_phones)
    harness.submit_work("z", 100, is_urgent=False, cost=BUDGET_NANOSECONDS + 1)
    harness.submit_work("a", 3, is_urgent=True, cost=BUDGET_NANOSECONDS + 1)
    assert harness.run_check(interval_seconds) == expected_steps
