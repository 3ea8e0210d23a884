"""An HTTP client for the peers of one host, which records every request and its reply."""

import contextlib
import hashlib
import io
import json
import zipfile
from collections.abc import AsyncIterator, Mapping
from types import SimpleNamespace
from typing import NamedTuple

import aiohttp
import msgspec
import scipy.sparse

from benchmarks.harness.checks.tallies import compute_rows_digest
from benchmarks.harness.cluster import PeerEntry
from benchmarks.harness.history import MALFORMED, NO_REPLY, Exchange
from benchmarks.harness.recorder import Recorder
from benchmarks.harness.variants import IDENTIFIER_ROW_COUNT

PATHS = {
    "status": "/v1/status",
    "genesis": "/v1/genesis",
    "decision": "/v1/decisions/{}",
    "metrics": "/metrics",
    "vote": "/v1/rounds/{}/vote",
    "record": "/v1/rounds/{}",
    "labels": "/v1/rounds/{}/labels",
    "exponents": "/v1/rounds/{}/count-exponents",
    "tally": "/v1/rounds/{}/tally",
    "membership": "/v1/membership",
    "settings": "/v1/settings",
}
RESPONSE_MARGIN_SECONDS = 60  # beyond the `timeout` parameter of a request
LONG_POLL_SECONDS = 30


class _Acknowledgement(msgspec.Struct):
    round: int
    attempt: int
    peer: int
    digest: str


class _Progress(msgspec.Struct):
    reason: str


class _Status(msgspec.Struct):
    state: str
    last_final_round: int
    proposer: int | None
    progress: _Progress
    storage_error: str | None
    attempt: int
    height: int
    key_sequence: int | msgspec.UnsetType = msgspec.UNSET  # 0.1.0 has none, nor the following
    lost_label_rounds: list[int] | msgspec.UnsetType = msgspec.UNSET
    lost_tally_rounds: list[int] | msgspec.UnsetType = msgspec.UNSET
    conflicting_peers: list[int] | msgspec.UnsetType = msgspec.UNSET
    probe_count: int | msgspec.UnsetType = msgspec.UNSET
    task_digest: str | msgspec.UnsetType = msgspec.UNSET
    straggler_timeout_seconds: float | msgspec.UnsetType = msgspec.UNSET
    cluster_version: int | msgspec.UnsetType = msgspec.UNSET


class _FinalRecord(msgspec.Struct):
    round: int
    attempt: int
    aborted_attempts: list[dict]
    registered_count: int
    participants: list[int]
    cohorts: dict[str, dict]
    labels_digest: str
    tally_digest: str
    tally_part_starts: list[int]
    tally_digest_radix: int
    height: int
    decision_hash: str


class Vote(NamedTuple):
    content: bytes
    variant: int
    digest: str


class Reply(NamedTuple):
    status: int
    body: dict  # the summary that the history holds
    content: bytes


class Client:
    def __init__(
        self, session: aiohttp.ClientSession, recorder: Recorder, peers: Mapping[int, PeerEntry]
    ) -> None:
        self.recorder = recorder
        self._session = session
        self._peers = peers
        # By operation. Most peers give the same reply, and comparing is faster than parsing.
        self._last_replies: dict[str, tuple[bytes, dict]] = {}
        self._statuses: dict[int, dict] = {}  # the last one of each peer

    async def send_request(
        self,
        peer: int,
        operation: str,
        round_number: int = 0,
        *,
        vote: Vote | None = None,
        document: dict | None = None,
        token: str | None = None,
        **query: float | str,
    ) -> Reply:
        """A request that is cancelled is recorded too. `document` is the body of a POST.

        `operation` is a key of `PATHS`, optionally with a suffix that begins with an underscore.
        """
        path = PATHS["membership" if document else operation.partition("_")[0]]
        entry, recorder, key = self._peers[peer], self.recorder, object()
        rows = {name: int(query[name]) for name in ("start", "stop") if name in query}
        exchange = Exchange(peer, operation, round_number, recorder.get_time(), **rows)
        if vote is not None:  # it can have an effect, even if this process does not see the reply
            exchange.variant, exchange.digest = vote.variant, vote.digest
            recorder.add_exchange(key, exchange)
        exchange.send_count, content = 0, b""
        timeout = float(query.get("timeout", 0)) + RESPONSE_MARGIN_SECONDS
        try:
            async with self._session.request(
                "PUT" if vote else "POST" if document else "GET",
                entry.api_url + path.format(round_number),
                params=query,
                data=vote and vote.content,
                json=document,
                headers={"Authorization": f"Bearer {token or entry.api_token}"},
                timeout=aiohttp.ClientTimeout(timeout),
                trace_request_ctx={"exchange": exchange},
            ) as response:
                content = await response.read()
            exchange.status = response.status
        except (aiohttp.ClientError, OSError) as error:
            exchange.status, exchange.body = NO_REPLY, {"code": type(error).__name__}
        finally:
            exchange.duration = round(recorder.get_time() - exchange.request_time, 4)
            if exchange.status:
                self._summarize_reply(exchange, content)
            if not self._is_redundant(exchange):
                recorder.add_exchange(key, exchange)
        return Reply(exchange.status, exchange.body, content)

    def _is_redundant(self, exchange: Exchange) -> bool:
        """Metrics are recorded as usage, and a peer that catches up is polled many times."""
        if exchange.operation == "status" and exchange.status == 200:
            summary = exchange.body | dict.fromkeys(("progress", "proposer", "attempt", "height"))
            previous, self._statuses[exchange.peer] = self._statuses.get(exchange.peer), summary
            return (
                summary == previous
                and summary["state"] == "catching_up"
                and not summary["storage_error"]
            )
        return exchange.operation == "metrics" and exchange.status == 200

    def _summarize_reply(self, exchange: Exchange, content: bytes) -> None:
        last_content, body = self._last_replies.get(exchange.operation, (None, {}))
        try:
            if content != last_content or exchange.operation == "tally":
                body = summarize_body(exchange, content)
                if "participants" in body:
                    body = {"document": self.recorder.add_record(body)}
        except (ValueError, KeyError, TypeError, zipfile.BadZipFile) as error:
            body = {"code": f"status {exchange.status}: {error!r}"}
            exchange.status = MALFORMED
        else:
            self._last_replies[exchange.operation] = content, body
        exchange.body = body


def summarize_body(exchange: Exchange, content: bytes) -> dict:
    if exchange.status == 202:
        return {}
    if exchange.status != 200:
        return {"code": json.loads(content)["error"]["code"]}
    match exchange.operation:
        case "labels" | "exponents" | "genesis":
            return {"digest": hashlib.sha256(content).hexdigest()}
        case "decision":
            _, previous_hash, *_ = msgspec.msgpack.decode(content)
            digest = hashlib.sha256(content).hexdigest()
            return {"digest": digest, "previous_hash": previous_hash.hex()}
        case "record":
            if (record := json.loads(content))["state"] != "final":
                return {"state": record["state"]}
            msgspec.convert(record, _FinalRecord)
            return record
        case "settings":
            body = json.loads(content)
            orders = [[o["sequence"], o["state"], o.get("first_round")] for o in body["orders"]]
            return {"round": body["round"], "settings": body["settings"], "orders": orders}
        case "tally":
            return summarize_tally(scipy.sparse.load_npz(io.BytesIO(content)), exchange.start)
        case "status" | "vote":
            fields = _Status if exchange.operation == "status" else _Acknowledgement
            return msgspec.to_builtins(msgspec.json.decode(content, type=fields))
    return {}


def summarize_tally(matrix: scipy.sparse.spmatrix, first_row: int) -> dict:
    rows = matrix.tocsr()
    rows.sum_duplicates()
    summary = {"digest": compute_rows_digest(rows, first_row), "shape": list(rows.shape)}
    if first_row == 0 and rows.shape[0] >= IDENTIFIER_ROW_COUNT:
        probes, classes = rows[:IDENTIFIER_ROW_COUNT].nonzero()
        summary["identifiers"] = (probes * rows.shape[1] + classes).tolist()
    return summary


async def _count_send(_: object, context: SimpleNamespace, __: object) -> None:
    context.trace_request_ctx["exchange"].send_count += 1


@contextlib.asynccontextmanager
async def open_client(recorder: Recorder, peers: Mapping[int, PeerEntry]) -> AsyncIterator[Client]:
    trace = aiohttp.TraceConfig()
    trace.on_request_headers_sent.append(_count_send)
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=600),
        cookie_jar=aiohttp.DummyCookieJar(),
        read_bufsize=2**20,
        trace_configs=[trace],
    ) as session:
        yield Client(session, recorder, peers)
