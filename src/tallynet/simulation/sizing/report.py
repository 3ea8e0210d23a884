"""The figures of one simulated round, and their text form."""

import statistics
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from tallynet.protocol.interface import RoundRecord
from tallynet.simulation.frames import TypeTraffic
from tallynet.simulation.sizing.client import ClientRound
from tallynet.simulation.sizing.trace import Step, list_causes
from tallynet.simulation.transport import Transport

FIRST_STEADY_ROUND = 3
_WORST_TYPE_COUNT = 6


@dataclass(frozen=True)
class Distribution:
    """Of one figure over the peers."""

    mean: float
    p50: float
    p99: float
    maximum: float

    @classmethod
    def from_values(cls, values: Sequence[float]) -> "Distribution":
        p50, p99, maximum = np.percentile(values or [np.nan], [50, 99, 100]).tolist()
        return cls(float(np.mean(values or [np.nan])), p50, p99, maximum)


@dataclass(frozen=True)
class Observation:
    """What the clients of one round have seen, and the faults that they ran under."""

    start_time: float
    end_time: float
    last_recovery_time: float
    clients: Mapping[int, ClientRound]
    disturbed: set[int]  # the peers that any fault has affected
    unreachable: set[int]  # of these, all but those that were only restarted


@dataclass(frozen=True)
class RoundReport:
    """Times are in seconds from the last submit, and bytes are IP bytes.

    Times are those of the peers without a fault, or of all peers if there is none such.
    """

    round_number: int
    absent_count: int  # asleep or lost
    participant_count: int
    abort_reasons: list[str]
    missed_undisturbed: list[int]  # peers whose votes are not counted
    missed_restarted: list[int]
    milestones: Mapping[str, float]
    labels_seconds: Distribution
    acknowledgement_seconds: Distribution  # from the peer's own submit
    sent_bytes: Distribution
    received_bytes: Distribution
    sent_packets: Distribution
    connections: Distribution  # the peak of each peer
    cpu_seconds: Distribution
    traffic: Mapping[str, TypeTraffic]  # the fleet's, by message type
    worst_sender: tuple[int, Mapping[str, TypeTraffic]]
    worst_receiver: tuple[int, Mapping[str, TypeTraffic]]
    critical_path: list[Step]  # to the labels of the peer at p99; empty without a tracer


def build_report(
    record: RoundRecord,
    observation: Observation,
    transports: Mapping[int, Transport],
    cpu_seconds: Sequence[float],
    milestones: Mapping[str, float],
) -> RoundReport:
    """`transports` and `cpu_seconds` are those of the peers that are neither asleep nor lost."""
    clients = observation.clients
    ends = {
        peer: client.labels_time
        for peer, client in clients.items()
        if client.labels_time is not None and client.labels_time <= observation.end_time + 1
    }
    timed_peers = sorted(ends.keys() - observation.disturbed or ends, key=ends.__getitem__)
    first_end = min(ends.values())
    origin = max(c.submit_time for c in clients.values() if c.submit_time <= first_end)
    if observation.start_time < observation.last_recovery_time < milestones["chosen"]:
        milestones = {"last recovery": observation.last_recovery_time, **milestones}
    acknowledgement_seconds = [
        client.acknowledgement_time - client.submit_time
        for client in map(clients.__getitem__, timed_peers)
        if client.acknowledgement_time is not None
    ]
    missed = clients.keys() - record.participants
    traffic: defaultdict[str, TypeTraffic] = defaultdict(TypeTraffic)
    for transport in transports.values():
        for name, item in transport.traffic.items():
            traffic[name].add_traffic(item)
    links = [transport.link for transport in transports.values()]
    sender = max(transports, key=lambda peer: transports[peer].link.sent_bytes)
    receiver = max(transports, key=lambda peer: transports[peer].link.received_bytes)
    last_step = clients[timed_peers[len(timed_peers) * 99 // 100]].labels_step
    return RoundReport(
        record.round,
        record.registered_count - len(transports),
        len(record.participants),
        [attempt.reason for attempt in record.aborted_attempts],
        sorted(missed - observation.disturbed),
        sorted(missed & observation.disturbed - observation.unreachable),
        {name: time - origin for name, time in milestones.items()},
        Distribution.from_values([ends[peer] - origin for peer in timed_peers]),
        Distribution.from_values(acknowledgement_seconds),
        Distribution.from_values([link.sent_bytes for link in links]),
        Distribution.from_values([link.received_bytes for link in links]),
        Distribution.from_values([link.sent_packets for link in links]),
        Distribution.from_values([item.peak_connection_count for item in transports.values()]),
        Distribution.from_values(cpu_seconds),
        {name: replace(item, last_time=item.last_time - origin) for name, item in traffic.items()},
        (sender, transports[sender].traffic),
        (receiver, transports[receiver].traffic),
        [step._replace(time=step.time - origin) for step in list_causes(last_step, origin)],
    )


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
        values = (figure.mean, figure.p50, figure.p99, figure.maximum)
        lines.append(f"  {title:28}" + "".join(f"{v / unit:10.{decimals}f}" for v in values))
    for title, (peer, traffic), attribute in (
        ("upload", report.worst_sender, "sent_bytes"),
        ("download", report.worst_receiver, "received_bytes"),
    ):
        sizes = sorted(((getattr(item, attribute), name) for name, item in traffic.items()))[::-1]
        parts = (f"{name} {size / vote_bytes:.1f}" for size, name in sizes[:_WORST_TYPE_COUNT])
        lines.append(f"  worst {title}, peer {peer}, V: {', '.join(parts)}")
    if report.critical_path:
        lines.append("  critical path to the peer at p99 (the cause of a timer is a guess):")
        lines += (f"  {s.time:8.3f} {s.peer:6} {s.description[:160]}" for s in report.critical_path)
    return "\n".join(lines)


def format_traffic(report: RoundReport, peer_count: int) -> str:
    """Return the traffic by message type: of the mean peer, and of the two worst."""
    tables = {"mean peer": (report.traffic, peer_count)} | {
        f"peer {peer}": (traffic, 1)
        for peer, traffic in (report.worst_sender, report.worst_receiver)
    }
    lines = []
    for title, (traffic, divisor) in tables.items():
        columns = ("frames out", "frames in", "packets out", "KB out", "KB in")
        lines.append(f"  {title:28}" + "".join(f"{name:>12}" for name in columns))
        for name, item in sorted(
            traffic.items(), key=lambda pair: -pair[1].sent_bytes - pair[1].received_bytes
        ):
            counts = (item.sent_frames, item.received_frames, item.sent_packets)
            values = (*counts, item.sent_bytes / 1e3, item.received_bytes / 1e3)
            line = f"    {name:26}" + "".join(f"{value / divisor:12.1f}" for value in values)
            if traffic is report.traffic and item.received_frames:
                line += f"  last at {item.last_time:.2f} s"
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


def _format_peers(peers: list[int]) -> str:
    return f"{len(peers)} {peers[:8]}" if peers else "0"
