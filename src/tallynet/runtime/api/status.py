"""Builds the status of a peer, which `/v1/status` and `/metrics` both show."""

import time
from typing import Any

import msgspec

from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import Status
from tallynet.runtime.api.bodies import PeerStatus
from tallynet.runtime.api.diagnosis import attach_diagnosis
from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.driver import Driver

_SETTING_NAMES = (
    "probe_count",
    "class_count",
    "averaged_probe_count",
    "minimum_label_votes",
    "straggler_timeout_seconds",
    "target_timeout_seconds",
    "cluster_version",
    "task_digest",
)


def collect_peer_status(driver: Driver) -> PeerStatus:
    status, requests = driver.get_status(), driver.requests
    lost_label_rounds, lost_tally_rounds = requests.list_lost_rounds()
    peer_status = build_peer_status(
        status,
        driver.directory,
        driver.peer.settings,
        key_sequence=driver.peer.keyring.sequence,
        storage_error=driver.storage_error,
        too_old_peers=list(driver.peer.versions.find_too_old_peers()),
        lost_label_rounds=lost_label_rounds,
        lost_tally_rounds=lost_tally_rounds,
        accuracy=requests.read_accuracy(),
        pace=msgspec.structs.replace(driver.describe_pace(), read_time=time.time()),
        last_erased_round=driver.find_last_erased_round(),
    )
    return attach_diagnosis(peer_status, time.time())


def build_peer_status(
    status: Status, directory: PeerDirectory, settings: Settings, **fields: Any
) -> PeerStatus:
    return PeerStatus(
        **msgspec.structs.asdict(status),
        intermittent=directory.config.member.is_intermittent,
        genesis_digest=directory.genesis_digest.hex(),
        **select_status_settings(settings),
        **fields,
    )


def select_status_settings(settings: Settings) -> dict[str, Any]:
    """Return the fields of `PeerStatus` that are settings."""
    fields = {name: getattr(settings, name) for name in _SETTING_NAMES}
    return fields | {"has_accuracy_probes": bool(settings.has_accuracy_probes)}
