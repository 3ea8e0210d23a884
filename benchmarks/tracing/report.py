"""Show where the time and the bytes of each round go, from the traces of `recorder.py`."""

import argparse
import json
import math
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from benchmarks.tracing.events import Event, Kind
from benchmarks.tracing.trace import Round, Trace, measure_messages

VOTE_BYTES = 93_750
LEAD_SECONDS = 0.3  # of the events before the last submit that a path or a peer's list shows
STAGES = (  # a title, a message type, and the percentile of its arrivals
    ("uploaded", "Upload", 90),
    ("closed", "CellClosed", 95),
    ("proposed", "RelayRequest.Accept", 0),
    ("chosen", "Decided", 0),
    ("p50", "labels", 50),
    ("p99", "labels", 99),
)


def describe_event(trace: Trace, event: Event) -> str:
    if event.kind not in (Kind.SEND, Kind.RECEIVE):
        return event.kind.name.lower()
    is_send = event.kind is Kind.SEND
    send = event if is_send else trace.find_send(event)
    names = "+".join(dict.fromkeys(name for name, _ in measure_messages(send)))
    return f"{'to' if is_send else 'from'} {event.argument} {names} {len(send.payload)} B"


def list_path_events(trace: Trace, event: Event, start_time: float) -> list[Event]:
    path = [event]
    while path[-1].time > start_time and (cause := trace.find_cause(path[-1])):
        path.append(cause)
    return path[::-1]


def print_events(trace: Trace, round_: Round, events: list[Event]) -> None:
    for previous, event in zip([events[0], *events], events, strict=False):
        offset, step = event.time - round_.last_submit_time, event.time - previous.time
        print(f"{offset:7.3f} {1e3 * step:+6.0f} ms  {event.peer:5} {describe_event(trace, event)}")


def compute_cpu_seconds(trace: Trace, round_: Round) -> list[float]:
    """Return what each peer has used between its events, from the last submit to the p99."""
    start_time, end_time = round_.last_submit_time, round_.get_labels_event(99).time
    peers = (trace.list_peer_events(peer, start_time, end_time) for peer in trace.events_by_peer)
    return [max(0.0, events[-1].cpu_seconds - events[0].cpu_seconds) for events in peers if events]


def collect_arrivals(trace: Trace, round_: Round) -> tuple[dict[str, list[float]], Counter]:
    """Return the times and the bytes of each message type, from the last submit to the p99."""
    start_time, end_time = round_.last_submit_time, round_.get_labels_event(99).time
    arrivals, byte_counts = defaultdict(list), Counter()
    for event in trace.list_events(Kind.RECEIVE, start_time, end_time):
        for name, byte_count in measure_messages(trace.find_send(event)):
            arrivals[name].append(event.time - start_time)
            byte_counts[name] += byte_count
    arrivals["labels"] = [event.time - start_time for event in round_.labels]
    return arrivals, byte_counts


def print_stages(trace: Trace, round_: Round) -> None:
    arrivals, _ = collect_arrivals(trace, round_)
    stages = [
        f"{title} {np.percentile(arrivals[name], percentile):.2f}"
        for title, name, percentile in STAGES
        if name in arrivals
    ]
    print(f"{round_.number}: {' '.join(stages)} CPU {sum(compute_cpu_seconds(trace, round_)):.0f}")


def print_timeline(trace: Trace, round_: Round) -> None:
    arrivals, byte_counts = collect_arrivals(trace, round_)
    print(f"{'':28} {'count':>6} {'KB':>6}  first    p50    p90    p99")
    for name, times in sorted(arrivals.items(), key=lambda item: np.median(item[1])):
        figures = " ".join(f"{time:6.2f}" for time in np.percentile(times, (0, 50, 90, 99)))
        print(f"{name:28} {len(times):6} {byte_counts[name] / 1e3:6.0f} {figures}")
    cpu_seconds = compute_cpu_seconds(trace, round_)
    print(
        f"CPU ms: all {1e3 * sum(cpu_seconds):.0f}, median {1e3 * np.median(cpu_seconds):.1f}, "
        f"max {1e3 * max(cpu_seconds):.0f}"
    )


def print_bytes(trace: Trace, start_time: float, end_time: float) -> None:
    """Only frames count: no TCP or Noise header, acknowledgement or retransmission."""
    totals, sent, received = Counter(), defaultdict(Counter), defaultdict(Counter)
    for event in trace.list_events(Kind.SEND, start_time, end_time):
        for name, byte_count in measure_messages(event):
            for counter in (totals, sent[event.peer], received[event.argument]):
                counter[name] += byte_count

    def format_counts(counter: Counter, divisor: float, count: int) -> str:
        parts = [f"{name} {value / divisor:.2f}" for name, value in counter.most_common(count)]
        return f"{counter.total() / divisor:.2f} V: {', '.join(parts)}"

    print("mean", format_counts(totals, VOTE_BYTES * len(trace.events_by_peer), 12))
    for verb, counters in (("sends", sent), ("receives", received)):
        for peer, counter in sorted(counters.items(), key=lambda item: -item[1].total())[:3]:
            print(peer, verb, format_counts(counter, VOTE_BYTES, 4))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace_directory", type=Path)
    parser.add_argument("--rounds", type=int, nargs="+", help="default: all")
    parser.add_argument("--percentile", type=float, default=99, help="of the peer whose path shows")
    parser.add_argument("--stages", action="store_true", help="print one line for each round")
    parser.add_argument("--peer", type=int, help="list this peer's events instead")
    parser.add_argument("--untimed-peers", type=Path, help="JSON object: the peers by round")
    arguments = parser.parse_args()
    untimed = json.loads(arguments.untimed_peers.read_text()) if arguments.untimed_peers else {}
    trace = Trace(arguments.trace_directory)
    rounds = trace.list_rounds({int(number): peers for number, peers in untimed.items()})
    for round_, next_round in zip(rounds, [*rounds[1:], None], strict=True):
        if arguments.rounds and round_.number not in arguments.rounds:
            continue
        if arguments.stages:
            print_stages(trace, round_)
            continue
        print(f"\n== round {round_.number}, in seconds from the last submit")
        last_event = round_.get_labels_event(arguments.percentile)
        start_time = round_.last_submit_time - LEAD_SECONDS
        if arguments.peer is not None:
            events = trace.list_peer_events(arguments.peer, start_time, last_event.time)
            print_events(trace, round_, events)
            continue
        print_timeline(trace, round_)
        print_events(trace, round_, list_path_events(trace, last_event, start_time))
        end_time = next_round.labels[0].time if next_round else math.inf
        print("from this round's labels to the next one's:")
        print_bytes(trace, round_.labels[0].time, end_time)


if __name__ == "__main__":
    main()
