"""Phones that sleep, and that record each request of the voter protocol with its answer."""

import asyncio
import base64
import contextlib
import hashlib
import math
import ssl
from collections.abc import AsyncIterator, Iterator

import aiohttp
import numpy as np
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from benchmarks.fault_check import voter_protocol as wire
from benchmarks.fault_check.fleet import Fleet, get_first_task
from benchmarks.fault_check.tasks import Task
from benchmarks.fault_check.voter_protocol import InvalidAnswerError, ServerList, TaskFile
from benchmarks.harness.emulator import format_host
from benchmarks.harness.history import NO_REPLY
from benchmarks.harness.variants import CONFLICTING, REPLACEMENT, SCHEDULED, compute_vector_digest

REQUEST_TIMEOUT_SECONDS = 30
# For TCP and TLS, by the number of consecutive visits that have failed.
CONNECT_TIMEOUT_SECONDS = (1.5, 1.5, 4, 15)
ABSENCE_RATE = 0.1  # of the phones, which often sleep for long enough to expire
ABSENCE_SECONDS = 20, 60
SECOND_VECTOR_RATE = 0.03  # of the visits with a receipt, as after a restore of the phone
WRONG_TASK_RATE = 0.05
PART_COUNTS = (1, 1, 1, 2, 5)  # of an upload
REPEATED_PART_RATE = 0.2  # as if the answer to a part had been lost


class VisitFailedError(Exception):
    """The request got no answer, or an error."""


def load_server_list(fleet: Fleet) -> ServerList:
    return wire.decode_server_list((fleet.cluster_directory / "server_list.bin").read_bytes())


@contextlib.asynccontextmanager
async def open_sessions(fleet: Fleet) -> AsyncIterator[list[aiohttp.ClientSession]]:
    """Yield one for each address. A partition splits them, so a phone reaches both of its sides."""
    context = ssl.create_default_context(cadata=load_server_list(fleet).tls_root)
    async with contextlib.AsyncExitStack() as stack:
        sessions = []
        for host in map(format_host, fleet.scenario.phone_addresses):
            options = {"limit": 0, "force_close": True, "local_addr": (host, 0), "ssl": context}
            connector = aiohttp.TCPConnector(**options)
            session = aiohttp.ClientSession(connector=connector)
            sessions.append(await stack.enter_async_context(session))
        yield sessions


class Phone:
    def __init__(self, fleet: Fleet, sessions: list[aiohttp.ClientSession]) -> None:
        self._key = ec.generate_private_key(ec.SECP256R1())
        point = self._key.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
        self.public_key = point.hex()
        self._fleet, self._sessions, self._list = fleet, sessions, load_server_list(fleet)
        self._final_round, self._final_labels = 0, None
        self._decided: tuple[dict, np.ndarray] | None = None
        self._task = get_first_task(fleet.scenario, fleet.seed)  # of the open round
        self._labels_task: Task | None = None  # of `_final_labels`
        self._task_files: list[TaskFile | None] = []  # that the newest result names
        self._downloads: dict[str, bytes] = {}  # by digest
        self._ready_file = ""
        self._confirmed_round = self._voted_round = self._receipt_attempt = 0
        self._variant, self._failure_count = SCHEDULED, 0

    async def run_visits(self, voter: int, ticket: bytes = b"") -> None:
        self._voter, self._random = voter, self._fleet.create_random(voter)
        self._ticket, self._needs_enrollment, random = ticket, bool(ticket), self._random
        is_often_absent = random.random() < ABSENCE_RATE
        self._backlog = {"backlog": 2} if voter % 2 else {}
        while True:
            mean_seconds = self._fleet.scenario.visit_interval_seconds
            is_absent = is_often_absent and random.random() < 0.2 and not self._fleet.is_calm
            await asyncio.sleep(
                random.uniform(*ABSENCE_SECONDS)
                if is_absent
                else random.uniform(0, 2 * mean_seconds)
            )
            ratio, urls = self._fleet.scenario.gateway_weight_ratio, self._list.urls
            (self._url,) = random.choices(urls, [ratio**index for index in range(len(urls))])
            self._session = random.choice(self._sessions)
            try:
                if ticket and self._needs_enrollment:
                    await self._enroll(ticket)
                await self._visit_gateway()
                self._failure_count = 0
            except VisitFailedError:
                self._failure_count = min(self._failure_count + 1, len(CONNECT_TIMEOUT_SECONDS) - 1)

    async def _enroll(self, ticket: bytes) -> None:
        with self._record_request("enrollment") as event:
            await self._send_request(event, self._sign(ticket))
        self._needs_enrollment = event["status"] != 200

    async def _visit_gateway(self) -> None:
        while True:
            previous_round = self._final_round
            last_decided_round, attempt = await self._fetch_state()
            if self._final_round > previous_round == self._voted_round - 1:
                await self._confirm_result(self._final_result)  # to learn whether the vote counts
            if self._decided or not previous_round < self._final_round < last_decided_round:
                break
        if self._decided and self._confirmed_round <= self._final_round:
            await self._confirm_result(self._decided[0])
        elif not self._decided and last_decided_round == self._final_round:
            await self._vote_in_round(self._final_round + 1, attempt)
        for file in filter(None, self._task_files):
            await self._download_task(file)

    async def _fetch_state(self) -> tuple[int, int]:
        """Return `last_decided_round` and `attempt` of the status."""
        after, has_base = self._final_round, self._final_labels is not None
        query = {"after": after, "base": int(has_base), "decided": int(bool(self._decided))}
        with self._record_request("state", round=after + 1, **self._backlog) as event:
            sections = await self._send_request(event, None, **query, **self._backlog)
            status = wire.Reader(sections[wire.STATUS])
            _, last_decided_round, attempt = (status.read_integer() for _ in range(3))
            if result := event.get("certificate"):
                labels = self._decode_labels(result, sections)
                event["labels_digest"] = compute_vector_digest(labels)
                self._store_result(result, labels)
        return last_decided_round, attempt

    def _decode_labels(self, result: dict, sections: dict[int, bytes]) -> np.ndarray:
        if self._decided and result["round"] == self._final_round + 1:
            return self._decided[1]
        base = np.full(result["task"].probe_count, -1, np.int32)
        if base_round := wire.Reader(sections[wire.TRANSFER]).read_integer():
            if (base_round, result["task"]) != (self._final_round, self._labels_task):
                raise InvalidAnswerError(f"the phone has no labels of base_round {base_round}")
            base = self._final_labels
        return wire.decode_payload(result["task"], sections[wire.PAYLOAD], base)

    def _store_result(self, result: dict, labels: np.ndarray) -> None:
        self._task_files = [result["next_task"], result["announced_task"]]
        if result["kind"] == "DCID":
            self._decided = result, labels
            return
        self._final_result, self._final_round, self._decided = result, result["round"], None
        self._final_labels, self._labels_task = labels, result["task"]
        self._task = result["next_task"].task if result["next_task"] else result["task"]

    async def _confirm_result(self, result: dict) -> None:
        statement = self._begin_statement(b"TLY1CONF", result["round"])
        statement += bytes.fromhex(result["decision_hash"]) + self._report_ready_file()
        with self._record_request("confirmation", round=result["round"]) as event:
            await self._send_request(event, self._sign(statement))
        self._confirmed_round = max(self._confirmed_round, result["round"])

    async def _vote_in_round(self, number: int, attempt: int) -> None:
        if not self._fleet.may_vote(number, self._voter):
            return
        if self._voted_round != number:
            self._voted_round, self._receipt_attempt, self._variant = number, 0, SCHEDULED
            if self._random.random() < WRONG_TASK_RATE:
                with contextlib.suppress(VisitFailedError):
                    await self._send_vote(self._task._replace(task_digest="other"), CONFLICTING)
        if self._receipt_attempt and self._random.random() < SECOND_VECTOR_RATE:
            self._receipt_attempt, self._variant = 0, REPLACEMENT
        if self._receipt_attempt < attempt:
            self._receipt_attempt = await self._send_vote(self._task, self._variant)
            self._fleet.add_acknowledgement(number, self._voter)

    async def _send_vote(self, task: Task, variant: int) -> int:
        """Return the attempt of the receipt."""
        number = self._voted_round
        vote = task.generate_vote(number, self._voter, variant)
        statement = self._begin_statement(b"TLY1VOTE", number) + bytes.fromhex(vote.digest)
        statement += wire.encode_task(task) + self._report_ready_file()
        base = 0, np.full(task.probe_count, -1, np.int32)
        if task == self._labels_task and self._random.random() < 0.8:
            base = self._final_round, self._final_labels
        payload = wire.encode_payload(task, np.frombuffer(vote.content, "<i4"), base[1])
        fields = {"round": number, "variant": variant, "digest": vote.digest, "task": task}
        offset, size = 0, math.ceil(len(payload) / self._random.choice(PART_COUNTS))
        while True:
            body = self._sign(statement) + wire.encode_part(payload, base[0], offset, size)
            with self._record_request("vote", **fields) as event:
                sections = await self._send_request(event, body)
                if event["status"] == 200:
                    return event["certificate"]["attempt"]
                event["offset"] = wire.decode_transfer_offset(sections[wire.TRANSFER])
            if event["offset"] <= offset:
                offset, size = 0, len(payload)
            elif self._random.random() > REPEATED_PART_RATE:
                offset = event["offset"]

    async def _download_task(self, file: TaskFile) -> None:
        while len(content := self._downloads.get(file.digest, b"")) < file.size:
            with self._record_request("task") as event:
                query = {"file": file.digest, "offset": len(content)}
                content += (await self._send_request(event, None, **query))[wire.PAYLOAD]
                if len(content) >= file.size and hashlib.sha256(content).hexdigest() != file.digest:
                    raise InvalidAnswerError(f"the file of task {file.digest} has another hash")
                self._downloads[file.digest] = content
        if file is self._task_files[1]:
            self._ready_file = file.digest

    def _begin_statement(self, context: bytes, round_number: int) -> bytes:
        fields = map(wire.encode_integer, (round_number, self._voter))
        return b"".join([context, self._list.network_id, *fields])

    def _report_ready_file(self) -> bytes:
        if self._ready_file:
            self._fleet.recorder.add_event("ready", voter=self._voter, file=self._ready_file)
        return bytes.fromhex(self._ready_file)

    def _sign(self, statement: bytes) -> bytes:
        return wire.encode_signed_section(statement, self._voter, self._key)

    @contextlib.contextmanager
    def _record_request(self, route: str, **fields: object) -> Iterator[dict]:
        recorder = self._fleet.recorder
        event = {"route": route, "voter": self._voter, "url": self._url, "status": NO_REPLY}
        event |= {"request_time": recorder.get_time(), **fields}
        try:
            yield event
        except (InvalidAnswerError, KeyError, ValueError) as error:
            event["invalid_answer"] = repr(error)
            raise VisitFailedError from error
        finally:
            recorder.add_event("phone", **event)

    def _authorize_read(self) -> str:
        numbers = wire.encode_integer(self._list.sequence) + wire.encode_integer(self._voter)
        statement = b"TLY1ACCS" + self._list.network_id + numbers + wire.encode_blob(self._ticket)
        signed = self._sign(statement)[5:]  # without the section's tag and size
        return f"Tallynet {base64.b64encode(signed).decode()}"

    async def _send_request(self, event: dict, body: bytes | None, **query: object) -> dict:
        """Return the sections of the answer by tag, and add its certificate to `event`."""
        url, query["list"] = f"{self._url}/v1/{event['route']}", self._list.sequence
        method = "PUT" if body else "GET"
        connect_seconds = CONNECT_TIMEOUT_SECONDS[self._failure_count]
        timeout = aiohttp.ClientTimeout(REQUEST_TIMEOUT_SECONDS, sock_connect=connect_seconds)
        options = {"params": query, "data": body, "timeout": timeout}
        if body is None:
            options["headers"] = {"Authorization": self._authorize_read()}
        try:
            async with self._session.request(method, url, **options) as response:
                content, event["status"] = await response.read(), response.status
        except (aiohttp.ClientError, OSError) as error:
            raise VisitFailedError from error
        if response.status not in (200, 202):
            event["code"], _, event["message"] = content.decode()[:200].partition(": ")
            event["retry_after"] = response.headers.get("Retry-After")
            self._needs_enrollment |= event["code"] == "not_registered"
            raise VisitFailedError
        sections = wire.decode_sections(content)
        lists = [section for tag, section in sections if tag == wire.SERVER_LIST]
        is_recovered = sum(map(self._follow_list, lists)) > 0
        is_part = event["route"] == "vote" and wire.TRANSFER in dict(sections)
        is_pending = is_part or event["route"] == "enrollment"
        if is_recovered or len(lists) == 8 or (response.status == 202 and not is_pending):
            raise VisitFailedError  # more lists may follow, or the server is removed
        if signed := dict(sections).get(wire.SIGNED):
            event["certificate"] = wire.verify_certificate(signed, self._list)
        elif event["route"] in ("vote", "confirmation") and response.status == 200:
            raise InvalidAnswerError("the answer has no certificate")
        return dict(sections)

    def _follow_list(self, signed: bytes) -> bool:
        """Return whether it replaces rounds. No recovery of a run may replace a final one."""
        held, self._list = self._list, wire.follow_server_list(self._list, signed)
        if self._list is held or not (first_round := self._list.first_replaced_round):
            return False
        if first_round <= self._final_round:
            raise InvalidAnswerError(f"list {self._list.sequence} replaces round {first_round}")
        if first_round == self._final_round + 1:
            self._decided, self._receipt_attempt = None, 0
            self._confirmed_round = min(self._confirmed_round, self._final_round)
        return True
