"""The work of a recovery in a round with many aborted attempts, in counted operations."""

from collections import Counter

from tallynet.protocol.chain.history import History
from tallynet.protocol.messages.relay import RelayReply
from tallynet.protocol.roles.holder.inventory_reporter import InventoryReporter
from tests.simulation.support import abort_attempt, admit_votes, run_round, start_fleet

ABORT_COUNT = 8  # more than the heights that `HeightStates` keeps loaded


def abort_attempts(simulation, abort_count):
    for _ in range(abort_count):
        abort_attempt(simulation, 0)
        simulation.scheduler.advance_time(20)


def start_aborted_round():
    """Return a simulation, its servers, and the stopped phones whose votes each attempt has."""
    simulation, servers, phones = start_fleet(5, 3, straggler_timeout_seconds=1.0)
    admit_votes(simulation, phones)
    simulation.stop_peers(phones)
    abort_attempts(simulation, ABORT_COUNT)
    return simulation, servers, phones


def record_calls(monkeypatch, owner, method_name):
    calls, method = [], getattr(owner, method_name)

    def call_method(self, *arguments):
        calls.append(arguments)
        return method(self, *arguments)

    monkeypatch.setattr(owner, method_name, call_method)
    return calls


def test_recovery_rebuilds_no_layout_of_an_earlier_abort(monkeypatch):
    """hang-200"""
    simulation, servers, phones = start_aborted_round()
    earlier_heights = simulation.chain.epoch.aborted_heights
    calls = record_calls(monkeypatch, History, "build_epoch")

    abort_attempts(simulation, 1)

    assert calls
    assert not Counter(height for (height,) in calls if height in earlier_heights)
    assert set(phones) <= run_round(simulation, servers).counted.keys()


def test_recovery_rereads_no_fragments_of_an_earlier_abort(monkeypatch):
    """hang-201"""
    simulation, servers, phones = start_aborted_round()
    earlier_heights = simulation.chain.epoch.aborted_heights
    calls = record_calls(monkeypatch, InventoryReporter, "_list_votes")

    abort_attempts(simulation, 1)

    heights = [height for height, _ in calls]
    assert heights
    assert not Counter(height for height in heights if height in earlier_heights)
    assert set(phones) <= run_round(simulation, servers).counted.keys()


def count_evidence_entries(abort_count):
    """Return the entries that are exchanged after `abort_count` attempts without any vote."""
    simulation, _, phones = start_fleet(5, 10)
    simulation.stop_peers(phones[1:])
    abort_attempts(simulation, abort_count)
    entry_counts = []

    def record_evidence(_process, _sender, frame):
        entry_counts.extend(
            len(item.evidence.inventory) for item in frame if type(item) is RelayReply
        )

    simulation.hooks.on_receive.append(record_evidence)
    admit_votes(simulation, phones[:1])
    simulation.scheduler.advance_time(20)
    return sum(entry_counts)


def test_search_does_not_grow_with_attempts_that_have_no_vote():
    assert count_evidence_entries(ABORT_COUNT) <= 2 * count_evidence_entries(1)
