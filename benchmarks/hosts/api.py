"""An HTTP client for one local peer that records each request before it is sent, and each reply."""

import argparse
import contextlib
import hashlib
import io
import itertools
import json
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
import scipy.sparse

from benchmarks.hosts.manifest import Manifest, PeerEntry
from benchmarks.hosts.recorder import Recorder
from benchmarks.hosts.tallies import compute_rows_digest

TALLYNET_COMMAND = (sys.executable, "-m", "tallynet")
PATHS = {
    "status": "/v1/status",
    "genesis": "/v1/genesis",
    "decision": "/v1/decisions/{}",
    "metrics": "/metrics",
    "vote": "/v1/rounds/{}/vote",
    "record": "/v1/rounds/{}",
    "labels": "/v1/rounds/{}/labels",
    "tally": "/v1/rounds/{}/tally",
}
STATUS_FIELDS = (
    "state",
    "last_final_round",
    "attempt",
    "proposer",
    "cell",
    "cell_leader",
    "progress",
    "storage_error",
)
METRIC_NAMES = {
    "tallynet_connections": "connections",
    "tallynet_sent_bytes_total": "sent_bytes",
    "tallynet_received_bytes_total": "received_bytes",
    "process_cpu_seconds_total": "cpu_seconds",
    "process_resident_memory_bytes": "resident_bytes",
}
RESPONSE_MARGIN_SECONDS = 60  # beyond the `timeout` parameter of a request
RETRY_DELAY_SECONDS = 1.0
NO_REPLY = 0  # the recorded status after a connection error or a client timeout

_request_ids = itertools.count()


class Reply(NamedTuple):
    status: int
    body: dict  # the summary of `content` that the history holds
    content: bytes


class RecordingClient:
    def __init__(
        self, session: aiohttp.ClientSession, recorder: Recorder, entry: PeerEntry
    ) -> None:
        self.peer = entry.index
        self.recorder = recorder
        self._session = session
        self._url = entry.api_url
        self._token = entry.api_token

    async def send_request(
        self,
        operation: str,
        round_number: int = 0,
        *,
        vote: bytes | None = None,
        variant: int | None = None,
        token: str | None = None,
        **query: float,
    ) -> Reply:
        """Return once the reply is durable. For a decision, `round_number` is its height."""
        request_id = next(_request_ids)
        fields = {"peer": self.peer, "operation": operation, "round": round_number, **query}
        if vote is not None:
            fields |= {"variant": variant, "digest": hashlib.sha256(vote).hexdigest()}
        await self.recorder.commit_event("request", id=request_id, **fields)
        try:
            async with self._session.request(
                "GET" if vote is None else "PUT",
                self._url + PATHS[operation if vote is None else "vote"].format(round_number),
                params=query,
                data=vote,
                headers={"Authorization": f"Bearer {token or self._token}"},
                timeout=aiohttp.ClientTimeout(query.get("timeout", 0) + RESPONSE_MARGIN_SECONDS),
            ) as response:
                status, content = response.status, await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            status, body, content = NO_REPLY, {"code": type(error).__name__}, b""
        else:
            body = self._summarize_body(operation, status, content, int(query.get("start", 0)))
        await self.recorder.commit_event("reply", id=request_id, status=status, body=body)
        return Reply(status, body, content)

    def _summarize_body(self, operation: str, status: int, content: bytes, first_row: int) -> dict:
        if status >= 400:
            try:
                return {"code": json.loads(content)["error"]["code"]}
            except (ValueError, KeyError):
                return {"code": content[:200].decode(errors="replace")}
        match operation:
            case "labels" | "genesis":
                return {"digest": hashlib.sha256(content).hexdigest()}
            case "decision":
                _, previous_hash, *_ = msgspec.msgpack.decode(content)
                digest = hashlib.sha256(content).hexdigest()
                return {"digest": digest, "previous_hash": previous_hash.hex()}
            case "record":
                return {"document": self.recorder.write_document(content)}
            case "tally":
                return _summarize_tally(content, first_row)
            case "metrics":
                samples = (line.partition(" ") for line in content.decode().splitlines())
                return {METRIC_NAMES[n]: float(v) for n, _, v in samples if n in METRIC_NAMES}
            case "status":
                document = json.loads(content)
                return {name: document[name] for name in STATUS_FIELDS}
        return json.loads(content)


def _summarize_tally(content: bytes, first_row: int) -> dict:
    rows = scipy.sparse.load_npz(io.BytesIO(content)).tocsr()
    rows.sum_duplicates()
    summary = {"digest": compute_rows_digest(rows, first_row), "shape": list(rows.shape)}
    if first_row == 0:
        summary["identifiers"] = rows[0].indices.tolist()
    return summary


def build_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("share_directory", type=Path, help="this host's share of the network")
    parser.add_argument("history_directory", type=Path, help="not on the peers' file system")
    return parser


@contextlib.asynccontextmanager
async def open_clients(
    manifest: Manifest, recorder: Recorder
) -> AsyncIterator[dict[int, RecordingClient]]:
    await recorder.commit_event("network", network=msgspec.to_builtins(manifest.network))
    # aiohttp silently repeats a request that fails on a reused connection, so none is reused.
    connector = aiohttp.TCPConnector(limit=0, force_close=True)
    async with aiohttp.ClientSession(connector=connector) as session:
        yield {entry.index: RecordingClient(session, recorder, entry) for entry in manifest.peers}
