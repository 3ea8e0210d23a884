"""The Prometheus exposition of a peer. Values are read at scrape time, so events cost nothing."""

import functools
import importlib.metadata
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import get_args

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, InfoMetricFamily, Metric
from prometheus_client.registry import Collector

from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.interface import Cause
from tallynet.protocol.versions import NEWEST_VERSION
from tallynet.runtime.api.bodies import Health, PeerStatus
from tallynet.runtime.api.status import collect_peer_status
from tallynet.runtime.driver import Driver
from tallynet.tally.accuracy import FleetAccuracy


def render_metrics(driver: Driver) -> bytes:
    registry = CollectorRegistry()
    registry.register(_PeerCollector(driver))
    if driver.admission is not None:
        registry.register(driver.admission.durations)
    ProcessCollector(registry=registry)
    return generate_latest(registry)


def render_status_metrics(status: PeerStatus, sent_bytes: int, received_bytes: int) -> bytes:
    """Return those that a phone has."""
    registry = CollectorRegistry()
    registry.register(_StatusCollector(status))
    registry.register(_PhoneTrafficCollector(sent_bytes, received_bytes))
    ProcessCollector(registry=registry)
    return generate_latest(registry)


@functools.cache
def _describe_build() -> dict[str, str]:
    return {"version": importlib.metadata.version("tallynet"), "wire_version": str(NEWEST_VERSION)}


def _measure_disk(state_path: Path) -> tuple[int, int] | None:
    """Return the total and the free bytes, or None if the directory was deleted."""
    try:
        usage = shutil.disk_usage(state_path)
    except FileNotFoundError:
        return None
    return usage.total, usage.free


def _describe_gauges(gauges: Iterable[tuple[str, str, float | None]]) -> Iterator[Metric]:
    for name, description, value in gauges:
        if value is not None:
            yield GaugeMetricFamily(f"tallynet_{name}", description, value)


def _describe_choice(name: str, description: str, values: Iterable[str], current: str) -> Metric:
    family = GaugeMetricFamily(f"tallynet_{name}", description, labels=[name])
    for value in values:
        family.add_metric([value], value == current)
    return family


class _StatusCollector(Collector):
    def __init__(self, status: PeerStatus) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status, progress = self._status, self._status.progress
        gauges = (
            ("ready", "1 if the peer is ready, 0 while it catches up.", status.state == "ready"),
            ("attempt", "Attempt of the open round.", status.attempt),
            ("registered_peers", "Peers in the registry.", status.registered_count),
            ("votes", "Votes known to be admitted in this attempt.", status.progress.vote_count),
            ("quorum", "Votes that the open round needs.", status.progress.quorum),
            ("target_votes", "Votes for which a round stays open.", status.target_vote_count),
            (
                "estimated_quorum_timestamp_seconds",
                "When the open round is expected to have its quorum.",
                status.progress.estimated_quorum_time,
            ),
            ("always_on_peers", "Peers that are not intermittent.", status.always_on_count),
            ("reachable_peers", "Reachable always-on peers.", status.progress.reachable_count),
            ("decision_quorum", "Always-on peers that a decision needs.", status.decision_quorum),
            ("vote_pending", "1 while this peer's vote is not admitted.", status.vote == "pending"),
            ("storage_failing", "1 while writes fail.", status.storage_error is not None),
            ("confirmations", "Confirmations of the decided round.", progress.confirmation_count),
            ("confirmation_quorum", "Confirmations that it needs.", progress.confirmation_quorum),
            ("round_opened_timestamp_seconds", "When the round opened.", status.pace.opened_time),
            (
                "last_vote_timestamp_seconds",
                "When this process last saw the number of votes rise.",
                status.pace.last_vote_time,
            ),
            (
                "estimated_final_timestamp_seconds",
                "When the open round is expected to be final.",
                status.estimated_final_time,
            ),
            (
                "last_erased_round",
                "Up to this round, the disk has no vote of another peer.",
                status.last_erased_round,
            ),
        )
        yield from _describe_gauges(gauges)
        yield InfoMetricFamily("tallynet_build", "The running release.", _describe_build())
        description = "1 for the cause for which the round is not final."
        yield _describe_choice("cause", description, get_args(Cause), status.cause)
        description = "1 for whether the round is healthy, stalled or blocked."
        yield _describe_choice("health", description, get_args(Health), status.health)
        if status.accuracy is not None:
            yield _describe_accuracy(status.accuracy)
        description = "Final rounds of the network."
        yield CounterMetricFamily("tallynet_final_rounds", description, status.last_final_round)


class _PhoneTrafficCollector(Collector):
    def __init__(self, sent_bytes: int, received_bytes: int) -> None:
        self._counters = (
            ("sent_bytes", "HTTP bodies sent to gateways.", sent_bytes),
            ("received_bytes", "HTTP bodies received from gateways.", received_bytes),
        )

    def collect(self) -> Iterator[Metric]:
        for name, description, value in self._counters:
            yield CounterMetricFamily(f"tallynet_{name}", description, value)


class _PeerCollector(Collector):
    def __init__(self, driver: Driver) -> None:
        self._driver = driver

    def collect(self) -> Iterator[Metric]:
        driver = self._driver
        status, traffic = collect_peer_status(driver), driver.transport.counters
        abort_count = driver.requests.abort_count
        disk, refusal = _measure_disk(driver.directory.state_path), driver.explain_signing_refusal()
        gauges = (
            ("connections", "Established peer connections.", driver.transport.count_connections()),
            (
                "gateway_workers",
                "The worker processes of this gateway that are running.",
                None if driver.admission is None else driver.admission.pool.worker_count,
            ),
            (
                "gateway_signing",
                "1 while this gateway signs certificates for phones.",
                None if refusal is None or not driver.peer.keyring.has_phones else not refusal,
            ),
            (
                "gateway_certificate_expiry_timestamp_seconds",
                "When this gateway's TLS chain or the server list's root expires.",
                None if driver.tls_expiry is None else driver.tls_expiry.compute_expiry_time(),
            ),
            ("disk_size_bytes", "Size of the file system of the state.", disk[0] if disk else None),
            (
                "disk_free_bytes",
                "Bytes that the peer can still write there.",
                disk[1] if disk else None,
            ),
            (
                "last_decision_timestamp_seconds",
                "When the newest decision was proposed.",
                driver.requests.last_decision_time,
            ),
        )
        counters = (
            ("aborted_attempts", "Aborted attempts of the network.", abort_count),
            ("commits", "Fsynced database transactions.", driver.commit_count),
            ("sent_bytes", "TCP payload sent to peers.", traffic.sent_bytes),
            ("received_bytes", "TCP payload received from peers.", traffic.received_bytes),
            ("sent_frames", "Frames sent to peers.", traffic.sent_frames),
            ("received_frames", "Frames received from peers.", traffic.received_frames),
            ("handshakes", "Completed handshakes.", traffic.handshakes),
            ("connection_failures", "Refused, reset or timed-out connections.", traffic.failures),
        )
        yield from _StatusCollector(status).collect()
        yield from _describe_gauges(gauges)
        for name, description, value in counters:
            yield CounterMetricFamily(f"tallynet_{name}", description, value)
        marks = CounterMetricFamily("tallynet_marks", "Runs of a recovery branch.", labels=["mark"])
        for mark in Mark:
            marks.add_metric([mark.name.lower()], driver.peer.marks[mark])
        yield marks


def _describe_accuracy(accuracy: FleetAccuracy) -> Metric:
    description = "Mean held-out accuracy that the voters of the last final round report."
    family = GaugeMetricFamily("tallynet_accuracy_ratio", description, labels=["model", "top"])
    family.add_metric(["current", "1"], accuracy.top_1)
    family.add_metric(["current", "3"], accuracy.top_3)
    family.add_metric(["baseline", "1"], accuracy.baseline_top_1)
    family.add_metric(["baseline", "3"], accuracy.baseline_top_3)
    return family
