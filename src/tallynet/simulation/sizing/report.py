"""The figures of one simulated round, and their text form."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from tallynet.protocol.interface import RoundRecord
from tallynet.simulation.sizing.device import ClientRound, Device
from tallynet.simulation.sizing.transport import TypeTraffic


@dataclass(frozen=True)
class Distribution:
    """Of one figure over the peers that run at the end of the round."""

    mean: float
    p50: float
    p99: float
    maximum: float

    @classmethod
    def from_values(cls, values: Sequence[float]) -> "Distribution":
        p50, p99, maximum = np.percentile(values or [np.nan], [50, 99, 100]).tolist()
        return cls(float(np.mean(values or [np.nan])), p50, p99, maximum)


@dataclass(frozen=True)
class RoundReport:
    """Times are in seconds from the submit, and bytes are IP bytes."""

    round_number: int
    absent_count: int  # asleep or lost
    participant_count: int
    abort_reasons: list[str]
    labels_seconds: Distribution
    acknowledgement_seconds: Distribution
    sent_bytes: Distribution
    received_bytes: Distribution
    sent_packets: Distribution
    connections: Distribution  # the peak of each peer
    cpu_seconds: Distribution
    traffic: Mapping[str, TypeTraffic]  # by message type


def build_report(
    record: RoundRecord,
    survivors: Mapping[Device, ClientRound],
    traffic: Mapping[type, TypeTraffic],
    start_time: float,
) -> RoundReport:
    def summarize_times(times: list[float | None]) -> Distribution:
        return Distribution.from_values([time - start_time for time in times if time is not None])

    clients, links = survivors.values(), [device.transport.link for device in survivors]
    return RoundReport(
        record.round,
        record.registered_count - len(survivors),
        len(record.participants),
        [attempt.reason for attempt in record.aborted_attempts],
        summarize_times([client.labels_time for client in clients]),
        summarize_times([client.acknowledgement_time for client in clients]),
        Distribution.from_values([link.sent_bytes for link in links]),
        Distribution.from_values([link.received_bytes for link in links]),
        Distribution.from_values([link.sent_packets for link in links]),
        Distribution.from_values([device.transport.peak_connection_count for device in survivors]),
        Distribution.from_values([device.cpu_seconds for device in survivors]),
        {
            kind.__name__: TypeTraffic(
                item.frame_count, item.byte_count, item.last_time - start_time
            )
            for kind, item in traffic.items()
        },
    )


def format_report(report: RoundReport) -> str:
    rows = (  # title, figure, unit, decimals
        ("time to labels, s", report.labels_seconds, 1, 2),
        ("time to acknowledgement, s", report.acknowledgement_seconds, 1, 2),
        ("upload, KB", report.sent_bytes, 1e3, 1),
        ("download, KB", report.received_bytes, 1e3, 1),
        ("packets sent", report.sent_packets, 1, 0),
        ("connections", report.connections, 1, 0),
        ("CPU, ms", report.cpu_seconds, 1e-3, 0),
    )
    lines = [
        f"Round {report.round_number} (simulated): {report.participant_count} participants,"
        f" {report.absent_count} peers absent, {len(report.abort_reasons)} aborts; labels verified",
        *(f"  abort: {reason}" for reason in report.abort_reasons),
        f"  {'per peer':28}" + "".join(f"{name:>10}" for name in ("mean", "p50", "p99", "worst")),
    ]
    for title, figure, unit, decimals in rows:
        values = (figure.mean, figure.p50, figure.p99, figure.maximum)
        lines.append(f"  {title:28}" + "".join(f"{v / unit:10.{decimals}f}" for v in values))
    return "\n".join(lines)


def format_traffic(report: RoundReport) -> str:
    lines = [f"  {'first message of the frame':28}{'frames':>10}{'KB':>10}{'last, s':>10}"]
    for name, item in sorted(report.traffic.items(), key=lambda pair: -pair[1].byte_count):
        figures = f"{item.frame_count:10}{item.byte_count / 1e3:10.0f}{item.last_time:10.2f}"
        lines.append(f"  {name:28}{figures}")
    return "\n".join(lines)
