"""Print one table of where the time of a traced run goes: limit, phases, shares and tail."""

import argparse
import os
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from benchmarks.harness.history import History, load_history
from benchmarks.harness.summary import build_summary, collect_round_times
from benchmarks.tracing.events import Event, Kind
from benchmarks.tracing.report import describe_event
from benchmarks.tracing.shares import (
    COMPUTING,
    DISK,
    PATH_CATEGORIES,
    RUN_QUEUE,
    SENDING,
    Shares,
    compute_transfer_seconds,
)
from benchmarks.tracing.trace import Trace, measure_messages

# After the upload: fragments; receipts, the cell log's two, the report; and the relay tree's
# three levels for the proposal, its replies and the decision.
HOP_COUNT = 1 + 4 + 3 * 3
COMMIT_COUNT = 3  # fragments, the cell log, the proposal
VOTE_MESSAGES, PROPOSAL_MESSAGES = (
    {"Upload", "UploadPart", "StoreFragments"},
    {"RelayRequest.Accept", "RelayChunk"},
)
Row = tuple[str, str, list[float]]  # the title, the format of a figure, and the figures


class RoundTable:
    """Times are seconds from the last scheduled submit, for the peers that no fault disturbed."""

    def __init__(self, trace: Trace, history: History, number: int, clock_offset: float) -> None:
        self.number, self._trace, self._links = number, trace, history.workload.links
        exchanges = [exchange for exchange in history.exchanges if exchange.round == number]
        self._times = times = collect_round_times(history, number, exchanges)
        self._start_time = times.last_submit_time - clock_offset
        self._round_start_time = min(times.start_times.values()) - clock_offset
        self._label_times = np.array(list(times.label_times.values())) - times.last_submit_time
        self._shares = Shares(trace, self._links, self._start_time)
        labels = trace.list_first_events(Kind.LABELS, number)
        self._final_time = labels[0].time
        self._labels = [event for event in labels if event.peer in times.label_times]
        self._tail_index = round(0.9 * (len(self._labels) - 1)) + 1
        self._phase_times = self._collect_phase_times()

    def list_rows(self, core_count: int) -> list[Row]:
        p90, p99, last = np.percentile(self._label_times, (90, 99, 100))
        peer_seconds = self._divide_peer_time()
        limit_parts = self._compute_limit_parts()
        cpu_seconds = sum(
            max(0.0, end - start)
            for peer in self._trace.events_by_peer
            for start, end in [[self._read_cpu_seconds(peer, time) for time in (0, p90)]]
        )
        body_path = self._average_paths(self._labels[: self._tail_index])
        tail = self._labels[self._tail_index :] or self._labels[-1:]
        tail_path = self._average_paths(tail)
        slowest_kbps = min(link.uplink_kbps for link in self._links)
        thin_share = np.mean([self._links[e.peer].uplink_kbps == slowest_kbps for e in tail])
        return [
            ("p99; limit, s", ".2f", [p99, sum(limit_parts)]),
            ("limit: upload, hops, labels, commits, ms", ".0f", [1e3 * s for s in limit_parts]),
            ("CPU time to 90%; per core, s", ".2f", [cpu_seconds, cpu_seconds / core_count]),
            *(
                (f"{name}: 50%, 90%, last, s", ".2f", _list_percentiles(times, (50, 90, 100)))
                for name, times in self._phase_times.items()
            ),
            ("long tail, s", ".2f", [last - p90]),
            *(
                (f"{name}: p50, p99, ms", ".0f", _list_percentiles(1e3 * np.array(seconds)))
                for name, seconds in self._collect_durations().items()
            ),
            (
                f"peers to 90%: {', '.join(peer_seconds)}, %",
                ".1f",
                [100 * seconds / peer_seconds.total() for seconds in peer_seconds.values()],
            ),
            (f"paths to 90%: {', '.join(PATH_CATEGORIES)}, ms", ".0f", list(1e3 * body_path)),
            ("further on the last 10%'s paths, ms", ".0f", list(1e3 * (tail_path - body_path))),
            ("slowest links among the last 10%, %", ".0f", [100 * thin_share]),
        ]

    def describe_longest_step(self, percentile: float) -> str:
        labels = self._labels[round(percentile / 100 * (len(self._labels) - 1))]
        steps = self._shares.list_path_steps(labels)
        event, parts = max(steps, key=lambda step: step[1].total())
        ((category, seconds),) = parts.most_common(1)
        link = self._links[event.peer]
        return (
            f"at {event.time - self._start_time:.2f} s, {seconds:.2f} s {category}: peer "
            f"{event.peer} ({link.uplink_kbps} kbit/s) {describe_event(self._trace, event)}"
        )

    def _read_cpu_seconds(self, peer: int, offset_seconds: float) -> float:
        return self._trace.interpolate_usage(peer, self._start_time + offset_seconds)[0]

    def _collect_phase_times(self) -> dict[str, list[float]]:
        """A phase has one time for each peer that takes part in it."""
        times: dict[str, dict[int, float]] = defaultdict(dict)
        label_times = {event.peer: event.time for event in self._labels}
        for event in self._trace.list_events(Kind.RECEIVE, self._start_time, self._labels[-1].time):
            if event.time < label_times.get(event.peer, 0):
                send = self._trace.find_send(event)
                for name, _ in measure_messages(send):
                    if name == "CellClosed":
                        times["closed"].setdefault(event.peer, event.time)
                    elif name.startswith("TaskResult") and not name.endswith(".old"):
                        if event.time < self._final_time:
                            times["tallied"][send.peer] = event.time
                    elif name in PROPOSAL_MESSAGES:
                        times["proposal received"][event.peer] = event.time
                    elif name == "Decided":
                        times["decision received"].setdefault(event.peer, event.time)
        acknowledgement_times = np.array(list(self._times.acknowledgement_times.values()))
        return {
            "acknowledged": list(acknowledgement_times - self._times.last_submit_time),
            **{
                name: [time - self._start_time for time in times[name].values()]
                for name in ("closed", "tallied", "proposal received", "decision received")
            },
            "labels served": [event.time - self._start_time for event in self._labels],
            "labels read": list(self._label_times),
        }

    def _collect_durations(self) -> dict[str, list[float]]:
        """Frames and commits count from the last submit until 90% have the labels."""
        times, window = self._times, (self._start_time, self._labels[self._tail_index - 1].time)
        durations = {
            "PUT vote": [t - times.submit_times[p] for p, t in times.acknowledgement_times.items()]
        }
        for name, kind in (("frame", Kind.RECEIVE), ("commit", Kind.SYNCED)):
            durations[name] = self._list_durations(kind, *window)
        return durations

    def _list_durations(self, kind: Kind, start_time: float, end_time: float) -> list[float]:
        events = self._trace.list_events(kind, start_time, end_time)
        return [e.time - cause.time for e in events if (cause := self._trace.find_cause(e))]

    def _compute_limit_parts(self) -> list[float]:
        """Each vote and the labels have their measured size, and no peer needs CPU time."""
        trace, links = self._trace, self._links
        upload_end_times = [0.0]
        for submit in trace.list_first_events(Kind.SUBMIT, self.number):
            if submit.peer in self._times.acknowledgement_times:
                link = links[submit.peer]
                upload_end_times.append(
                    self._times.due_times[submit.peer]
                    - self._times.last_submit_time
                    + compute_transfer_seconds(self._measure_upload(submit), link.uplink_kbps)
                    + link.delay_ms / 1e3
                )
        label_bytes = self._measure_proposal()
        total_uplink_kbps = sum(link.uplink_kbps for link in links)
        slowest = min(links, key=lambda link: link.downlink_kbps)
        rate_kbps = min(slowest.downlink_kbps, total_uplink_kbps / len(links))
        commits = self._list_durations(Kind.SYNCED, self._round_start_time, self._final_time)
        return [
            max(upload_end_times),
            (2 * HOP_COUNT * min(link.delay_ms for link in links) + slowest.delay_ms) / 1e3,
            compute_transfer_seconds(label_bytes, rate_kbps),
            COMMIT_COUNT * float(np.percentile(commits, 10)),
        ]

    def _measure_upload(self, submit: Event) -> int:
        """Return the bytes of the first upload; 0 for a voter that disperses its vote itself."""
        events = self._trace.list_peer_events(submit.peer, submit.time, self._final_time)
        sends = (event for event in events if event.kind is Kind.SEND)
        messages = ((send.argument, *item) for send in sends for item in measure_messages(send))
        first = next((m for m in messages if m[1] in VOTE_MESSAGES), (0, "Upload", 0))
        _, name, byte_count = first
        if name == "UploadPart":  # its other parts go to the same delegate
            return byte_count + sum(m[2] for m in messages if m[:2] == first[:2])
        return byte_count if name == "Upload" else 0

    def _measure_proposal(self) -> int:
        """Return the bytes that the median peer has received of it."""
        byte_counts: Counter[int] = Counter()
        for send in self._trace.list_events(Kind.SEND, self._start_time, self._final_time):
            for name, byte_count in measure_messages(send):
                byte_counts[send.argument] += byte_count * (name in PROPOSAL_MESSAGES)
        return int(np.median(list((+byte_counts).values()) or [0]))

    def _divide_peer_time(self) -> Counter:
        """An idle peer waits for the phase that the round is in."""
        proposal_times = (
            send.time
            for send in self._trace.list_events(Kind.SEND, self._start_time, self._final_time)
            if any(name in PROPOSAL_MESSAGES for name, _ in measure_messages(send))
        )
        proposal_time = next(proposal_times, self._final_time)
        close_times = [self._start_time + offset for offset in self._phase_times["closed"]]
        close_time = np.percentile(close_times, 90) if close_times else proposal_time
        phase_ends = [
            ("awaiting votes", min(close_time, proposal_time)),
            ("the tally", proposal_time),
            ("the quorum", self._final_time),
            ("the decision", self._labels[self._tail_index - 1].time),
        ]
        names = (COMPUTING, RUN_QUEUE, DISK, SENDING, *dict(phase_ends))
        seconds = Counter(dict.fromkeys(names, 0.0))
        for event in self._labels:
            seconds.update(self._shares.divide_peer_time(event.peer, phase_ends))
        return seconds

    def _average_paths(self, labels: list[Event]) -> np.ndarray:
        paths = map(self._shares.divide_path_time, labels)
        return np.mean([[path[name] for name in PATH_CATEGORIES] for path in paths], axis=0)


def _list_percentiles(values: Iterable[float], percents: tuple[int, ...] = (50, 99)) -> list[float]:
    return list(np.percentile(list(values) or [np.nan], percents))


def print_table(tables: list[RoundTable], core_count: int, is_compact: bool) -> None:
    separator, edge = ("|", "") if is_compact else (" | ", "|")

    def print_line(*cells: str) -> None:
        print(f"{edge} {separator.join(cells)} {edge}".strip())

    print_line("round", *(str(table.number) for table in tables))
    if not is_compact:
        print_line(*["---"] * (len(tables) + 1))
    for rows in zip(*(table.list_rows(core_count) for table in tables), strict=True):
        title, figure_format, _ = rows[0]
        cells = [[format(figure, figure_format) for figure in figures] for *_, figures in rows]
        if is_compact:
            print_line(title.split(":")[0][:16], *map(" ".join, cells))
        else:
            print_line(title, *map("; ".join, cells))
    if not is_compact:
        print("\nThe longest step on the path to a peer's labels:\n")
    for table in tables:
        for percentile in (100,) if is_compact else (90, 99, 100):
            print(f"- {table.number}, p{percentile}: {table.describe_longest_step(percentile)}")


def select_rounds(history: History) -> list[int]:
    """Return the first round, and the median and the slowest of the later ones."""
    entries = build_summary(history)["rounds"]
    first, *later = [entry["round"] for entry in entries]
    p99_seconds = {entry["round"]: entry["after_submit_seconds"]["p99"] for entry in entries}
    later.sort(key=p99_seconds.__getitem__)
    return list(dict.fromkeys([first, *later[(len(later) - 1) // 2 :][:1], *later[-1:]]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace_directory", type=Path)
    parser.add_argument("history_directory", type=Path, help="of the same run, on one machine")
    parser.add_argument("--rounds", type=int, nargs="+", help="default: first, median, slowest")
    parser.add_argument("--cores", type=int, default=os.cpu_count(), help="of the run's machine")
    parser.add_argument("--compact", action="store_true", help="under 2,000 characters")
    arguments = parser.parse_args()
    trace, history = Trace(arguments.trace_directory), load_history(arguments.history_directory)
    (clock_path,) = arguments.history_directory.glob("clock-*")
    clock_offset = float(clock_path.read_text())
    numbers = arguments.rounds or select_rounds(history)
    tables = [RoundTable(trace, history, number, clock_offset) for number in numbers]
    print_table(tables, arguments.cores, arguments.compact)


if __name__ == "__main__":
    main()
