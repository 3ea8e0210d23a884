"""The figures of one simulated round, and their text form."""

import statistics
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from tallynet.consensus.messages import Accept
from tallynet.protocol.interface import VoteState
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.cell_log import CellClosed
from tallynet.protocol.messages.relay import RelayRequest
from tallynet.simulation.client import LABELS
from tallynet.simulation.node import Process
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.trace import Tracer
from tallynet.simulation.transport import TRAFFIC_COLUMNS

FIRST_STEADY_ROUND = 3
_WORST_TYPE_COUNT = 6

_Traffic = Mapping[tuple[str, str], float]


class Milestones:
    """Finds the phases of a round in the messages that the peers send."""

    def __init__(self, simulation: Simulation) -> None:
        self._chain, self._scheduler = simulation.chain, simulation.scheduler
        self._times: dict[tuple[int, str | int], float] = {}  # by height, and name or closed cell
        simulation.hooks.on_send.append(self._observe_messages)
        self._chain.on_decision.append(lambda item: self._record_time(item.height, "chosen"))

    def get_times(self, round_number: int) -> dict[str, float]:
        """Return those of the final attempt. A fleet of one peer sends no message."""
        height = self._chain.finals[round_number].height
        times = {key: time for (other, key), time in self._times.items() if other == height}
        if closes := [times.pop(key) for key in list(times) if isinstance(key, int)]:
            times = {"first cell closed": closes[0], "last cell closed": closes[-1], **times}
        return {str(name): time for name, time in times.items()}

    def _record_time(self, height: int, key: str | int) -> None:
        self._times.setdefault((height, key), self._scheduler.now)

    def _observe_messages(self, process: Process, _: int, messages: list[Message]) -> None:
        for message in messages:
            if type(message) is CellClosed:
                if cell := self._chain.get_epoch(message.height).layout.get_cell(process.index):
                    self._record_time(message.height, cell.index)
            elif type(message) is RelayRequest and type(message.request) is Accept:
                self._record_time(message.height, "proposed")


class Distribution(NamedTuple):
    """Of one figure over the peers."""

    mean: float
    p50: float
    p99: float
    maximum: float


def summarize_values(values: Iterable[float]) -> Distribution:
    array = np.array(list(values) or [np.nan])
    return Distribution(array.mean(), *np.percentile(array, [50, 99, 100]).tolist())


@dataclass
class Round:
    """What the driver of a fleet knows of a round, beyond its `Simulation`."""

    number: int
    start_time: float
    submit_times: dict[int, float]
    end_time: float = 0.0  # when every peer without a fault had the labels
    milestones: dict[str, float] = field(default_factory=dict)
    disturbed: set[int] = field(default_factory=set)  # the peers that any fault has affected
    restarted: set[int] = field(default_factory=set)  # of these, those that were only restarted
    lost: set[int] = field(default_factory=set)


class RoundReport:
    """Times are in seconds from the last submit, and bytes are IP bytes.

    Times are those of the peers without a fault, or of all peers if there is none such.
    """

    def __init__(self, simulation: Simulation, ended: Round, tracer: Tracer | None) -> None:
        def get_answer_times(answer: str) -> dict[int, float]:
            key, clients = (ended.number, answer), simulation.clients.items()
            return {peer: c.answer_times[key] for peer, c in clients if key in c.answer_times}

        record, submit_times = simulation.promises.rounds[ended.number].record, ended.submit_times
        assert record is not None
        present_peers = sorted(submit_times.keys() - ended.lost)
        missed = submit_times.keys() - record.participants
        self.round_number = ended.number
        self.absent_count = record.registered_count - len(present_peers)  # asleep or lost
        self.participant_count = len(record.participants)
        self.abort_reasons = [attempt.reason for attempt in record.aborted_attempts]
        self.missed_undisturbed = sorted(missed - ended.disturbed)  # their votes are not counted
        self.missed_restarted = sorted(missed & ended.restarted)

        ends = {p: time for p, time in get_answer_times(LABELS).items() if time <= ended.end_time}
        timed_peers = sorted(ends.keys() - ended.disturbed or ends, key=ends.__getitem__)
        first_end = min(ends.values())
        origin = max(time for time in submit_times.values() if time <= first_end)
        self.milestones = {name: time - origin for name, time in ended.milestones.items()}
        self.labels_seconds = summarize_values(ends[peer] - origin for peer in timed_peers)
        answers = get_answer_times(VoteState.ACKNOWLEDGED.value)
        self.acknowledgement_seconds = summarize_values(  # from the peer's own submit
            answers[peer] - submit_times[peer] for peer in timed_peers if peer in answers
        )
        key = (timed_peers[len(timed_peers) * 99 // 100], ended.number, LABELS)
        events = tracer.answers[key].list_causes(origin) if tracer else []
        self.critical_path = [event._replace(time=event.time - origin) for event in events]

        transports = [simulation.network.transports[peer] for peer in present_peers]
        self.sent_bytes = summarize_values(item.link.sent_bytes for item in transports)
        self.received_bytes = summarize_values(item.link.received_bytes for item in transports)
        self.sent_packets = summarize_values(item.link.sent_packets for item in transports)
        self.connections = summarize_values(item.peak_connection_count for item in transports)
        self.cpu_seconds = summarize_values(simulation.nodes[p].cpu_seconds for p in present_peers)
        self.traffic: Counter[tuple[str, str]] = Counter()
        for transport in transports:
            self.traffic.update(transport.traffic)
        self.delivery_times = {k: t - origin for k, t in simulation.network.delivery_times.items()}
        sender = max(transports, key=lambda item: item.link.sent_bytes)
        receiver = max(transports, key=lambda item: item.link.received_bytes)
        self.worst_sender = (sender.index, sender.traffic)
        self.worst_receiver = (receiver.index, receiver.traffic)


def format_report(report: RoundReport, vote_bytes: float) -> str:
    """`vote_bytes` is the unit V: the size of an uncompressed vote."""
    rows = (  # title, figure, unit, decimals
        ("labels after last submit, s", report.labels_seconds, 1, 2),
        ("acknowledgement, s", report.acknowledgement_seconds, 1, 2),
        ("upload, V", report.sent_bytes, vote_bytes, 2),
        ("download, V", report.received_bytes, vote_bytes, 2),
        ("packets sent", report.sent_packets, 1, 0),
        ("connections", report.connections, 1, 0),
        ("CPU, ms", report.cpu_seconds, 1e-3, 0),
    )
    milestones = ", ".join(f"{name} {time:.2f}" for name, time in report.milestones.items())
    lines = [
        f"Round {report.round_number} (simulated): {report.participant_count} participants,"
        f" {report.absent_count} peers absent, {len(report.abort_reasons)} aborts; labels verified",
        *(f"  abort: {reason}" for reason in report.abort_reasons),
        f"  votes missed: {_format_peers(report.missed_undisturbed)} undisturbed,"
        f" {_format_peers(report.missed_restarted)} restarted",
        f"  after last submit, s: {milestones}",
        f"  {'per peer':28}" + "".join(f"{name:>10}" for name in ("mean", "p50", "p99", "worst")),
    ]
    for title, figure, unit, decimals in rows:
        lines.append(f"  {title:28}" + "".join(f"{v / unit:10.{decimals}f}" for v in figure))
    for title, (peer, traffic), column in (
        ("upload", report.worst_sender, "KB out"),
        ("download", report.worst_receiver, "KB in"),
    ):
        sizes = _sum_columns(traffic, column).most_common(_WORST_TYPE_COUNT)
        parts = (f"{name} {1000 * size / vote_bytes:.1f}" for name, size in sizes)
        lines.append(f"  worst {title}, peer {peer}, V: {', '.join(parts)}")
    if report.critical_path:
        lines.append("  critical path to the peer at p99 (the cause of a timer is a guess):")
        lines += (f"  {s.time:8.3f} {s.peer:6} {s.description[:160]}" for s in report.critical_path)
    return "\n".join(lines)


def format_traffic(report: RoundReport, peer_count: int) -> str:
    """Return the traffic by message type: of the mean peer, and of the two worst."""
    tables: dict[str, tuple[_Traffic, int]] = {"mean peer": (report.traffic, peer_count)} | {
        f"peer {peer}": (traffic, 1)
        for peer, traffic in (report.worst_sender, report.worst_receiver)
    }
    lines = []
    for title, (traffic, divisor) in tables.items():
        lines.append(f"  {title:28}" + "".join(f"{name:>12}" for name in TRAFFIC_COLUMNS))
        for name, _ in _sum_columns(traffic, "KB out", "KB in").most_common():
            values = (traffic.get((name, column), 0) / divisor for column in TRAFFIC_COLUMNS)
            line = f"    {name:26}" + "".join(f"{value:12.1f}" for value in values)
            if traffic is report.traffic and name in report.delivery_times:
                line += f"  last at {report.delivery_times[name]:.2f} s"
            lines.append(line)
    return "\n".join(lines)


def format_summary(reports: Sequence[RoundReport], vote_bytes: float) -> str:
    """Return one line for the steady rounds, or for all if there is none."""
    reports = reports[FIRST_STEADY_ROUND - 1 :] or reports
    times = [report.labels_seconds.p99 for report in reports]
    return (
        f"Rounds {reports[0].round_number} to {reports[-1].round_number} (simulated):"
        f" labels p99 median {statistics.median(times):.2f} s, worst {max(times):.2f} s;"
        f" acknowledgement p99 {max(r.acknowledgement_seconds.p99 for r in reports):.2f} s;"
        f" upload mean {statistics.mean(r.sent_bytes.mean for r in reports) / vote_bytes:.2f} V,"
        f" worst {max(r.sent_bytes.maximum for r in reports) / vote_bytes:.1f} V;"
        f" download worst {max(r.received_bytes.maximum for r in reports) / vote_bytes:.1f} V;"
        f" {sum(len(r.abort_reasons) for r in reports)} aborts;"
        f" {sum(len(r.missed_undisturbed + r.missed_restarted) for r in reports)} votes missed"
    )


def _sum_columns(traffic: _Traffic, *columns: str) -> Counter[str]:
    return Counter({name: sum(traffic.get((name, c), 0) for c in columns) for name, _ in traffic})


def _format_peers(peers: list[int]) -> str:
    return f"{len(peers)} {peers[:8]}" if peers else "0"
