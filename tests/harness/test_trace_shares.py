"""The division of a trace's time, on a trace whose shares are known."""

import pytest

from benchmarks.harness.workload import Link
from benchmarks.tracing.events import HEADER, Kind
from benchmarks.tracing.recorder import compute_checksum
from benchmarks.tracing.shares import Shares, compute_transfer_seconds
from benchmarks.tracing.trace import Trace
from tallynet.protocol.messages.frames import encode_messages
from tallynet.protocol.messages.history import Decided

FRAME = encode_messages([Decided(1, bytes(32))])
LINKS = [Link(uplink_kbps=8, downlink_kbps=1_000, delay_ms=50)] * 2
EVENTS_BY_PEER = {  # time, CPU time, kind, argument, payload
    0: [
        (10.0, 0.0, Kind.SUBMIT, 1, b""),
        (10.1, 0.1, Kind.WRITE, 0, b""),
        (10.4, 0.1, Kind.SYNCED, 0, b""),
        (10.9, 0.1, Kind.TIMER, 0, b""),
        (11.0, 0.2, Kind.SEND, 1, FRAME),
    ],
    1: [
        (9.0, 0.0, Kind.TIMER, 0, b""),
        (11.9, 0.0, Kind.RUN_QUEUE, 200_000, b""),
        (11.9, 0.0, Kind.RECEIVE, 0, compute_checksum(FRAME)),
        (12.0, 0.1, Kind.LABELS, 1, b""),
    ],
}


@pytest.fixture
def trace(tmp_path):
    for peer, events in EVENTS_BY_PEER.items():
        records = (HEADER.pack(*fields, len(payload)) + payload for *fields, payload in events)
        (tmp_path / f"{peer}.trace").write_bytes(b"".join(records))
    return Trace(tmp_path)


def test_path_is_divided_from_the_submit_to_the_labels(trace):
    seconds = Shares(trace, LINKS, start_time=10.0).divide_path_time(trace.events_by_peer[1][-1])

    expected_seconds = {"computing": 0.3, "run queue": 0.2, "disk": 0.3, "timer": 0.5}
    expected_seconds |= {"propagation": 0.1, "sending": 0.6}
    actual_seconds = {name: value for name, value in seconds.items() if value > 1e-9}
    assert actual_seconds == pytest.approx(expected_seconds)


def test_idle_time_of_a_peer_is_named_after_the_phase(trace):
    shares = Shares(trace, LINKS, start_time=10.0)

    seconds = shares.divide_peer_time(0, [("votes", 10.6), ("decision", 12.0)])

    sending_seconds = compute_transfer_seconds(len(FRAME), rate_kbps=8)
    expected_seconds = {"computing": 0.2, "run queue": 0, "disk": 0.3, "sending": sending_seconds}
    expected_seconds |= {"votes": 0.2, "decision": 1.3 - sending_seconds}
    assert dict(seconds) == pytest.approx(expected_seconds)
