"""Checks the peers' logs on their own host, so that no secret enters the history."""

import base64
import itertools
import json
from collections.abc import Iterator

from benchmarks.harness.processes import Processes
from benchmarks.harness.recorder import Recorder

MAX_ERROR_COUNT = 3  # for each peer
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


def record_log_findings(processes: Processes, recorder: Recorder) -> None:
    for peer, entry in processes.entries.items():
        if (path := processes.log_directory / f"peer-{peer}.log").exists():
            key = (entry.directory / "peer.key").read_bytes()
            errors = find_log_errors(log := path.read_text(), entry.api_token, key)
            if '"database_damaged"' in log:
                recorder.add_event("damage_report", peer=peer)
            for line, reason in itertools.islice(errors, MAX_ERROR_COUNT):
                recorder.add_event("log_error", peer=peer, line=line, reason=reason)
