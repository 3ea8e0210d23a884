"""Checks the peers' logs on their own host, so that no secret enters the history."""

import base64
import json
from collections.abc import Iterator
from pathlib import Path

from benchmarks.hosts.manifest import Manifest, get_peer_directory
from benchmarks.hosts.recorder import Recorder

REQUIRED_FIELDS = {"time", "level", "peer", "event"}


def find_log_errors(log: str, token: str, key: bytes) -> Iterator[tuple[int, str]]:
    """Yield the number of each invalid line, and the reason."""
    secrets = token, key.hex(), base64.b64encode(key).decode(), json.dumps(repr(key))[1:-1]
    for line_number, line in enumerate(log.splitlines(), 1):
        if any(secret in line for secret in secrets):
            yield line_number, "contains the API token or the private key"
        try:
            entry = json.loads(line)
        except ValueError:
            entry = None
        if not isinstance(entry, dict) or not entry.keys() >= REQUIRED_FIELDS:
            yield line_number, f"is not a JSON object with {sorted(REQUIRED_FIELDS)}"
        elif entry["level"] == "error":
            yield line_number, f"reports the error {entry['event']}"


async def record_log_errors(share_directory: Path, manifest: Manifest, recorder: Recorder) -> None:
    """Only peers that the supervisor has started have a log in the history directory."""
    for entry in manifest.peers:
        path = recorder.history_directory / f"peer-{entry.index}.log"
        if not path.exists():
            continue
        key = (get_peer_directory(share_directory, entry.index) / "peer.key").read_bytes()
        for line, reason in find_log_errors(path.read_text(), entry.api_token, key):
            await recorder.commit_event("log_error", peer=entry.index, line=line, reason=reason)
