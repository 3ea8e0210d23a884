"""The applications on the peers' HTTP APIs, and the readers of the chain and of the tallies."""

import asyncio
import itertools
import json

from benchmarks.fault_check.fleet import Fleet
from benchmarks.fault_check.tasks import Task
from benchmarks.harness.client import Reply
from benchmarks.harness.rounds import is_definitive
from benchmarks.harness.variants import CONFLICTING, PREMATURE, REPLACEMENT, SCHEDULED

POLL_SECONDS = 3
RETRY_SECONDS = 0.3
TALLY_TIMEOUT_SECONDS = 10
EXTRA_REQUEST_RATE = 0.1  # for each kind, peer and round
READY_RATE = 0.6  # with which a client becomes ready for the announced task in a round


class PeerClient:
    def __init__(self, fleet: Fleet, peer: int) -> None:
        self._fleet, self._peer, self._random = fleet, peer, fleet.create_random(peer)
        self._process = fleet.processes.peers[peer]
        self._is_voter = fleet.scenario.has_voting_servers or not fleet.scenario.is_server(peer)
        self._variants: dict[int, int] = {}  # by round
        self._acknowledged: dict[int, tuple[Task, int]] = {}  # by round, with the variant
        self._ready_file = ""

    async def poll_status(self) -> None:
        interval = max(0.5, self._fleet.scenario.peer_count / 60)
        while True:
            await self._process.listening.wait()
            await self._fleet.read_status(self._peer)
            await asyncio.sleep(self._random.uniform(0.5, 1.5) * interval)

    async def follow_rounds(self) -> None:
        while True:
            await self._process.listening.wait()
            status = await self._fleet.read_status(self._peer)
            if status and status["state"] == "ready":
                await self._follow_round(status["last_final_round"] + 1)
            else:
                await asyncio.sleep(2 * RETRY_SECONDS)

    async def read_earlier_rounds(self) -> None:
        """These requests also reach a peer that is catching up."""
        fleet, random = self._fleet, self._random
        while True:
            await asyncio.sleep(random.expovariate(5 / fleet.scenario.peer_count))
            await self._process.listening.wait()
            number = max(1, fleet.last_read_round + 2 - int(random.expovariate(0.15)))
            operation = random.choice(["labels", "record", "tally", "decision", "vote", "settings"])
            if operation == "tally" and number <= fleet.last_read_round:
                probe_count = fleet.chain.get_settings(number)["probe_count"]
                start = random.randrange(1, probe_count)
                stop = min(probe_count, start + random.randint(1, 500))
                await self._send_request("tally", number, start=start, stop=stop)
            elif operation == "decision" and fleet.chain.decisions:
                await self._send_request("decision", random.randint(1, len(fleet.chain.decisions)))
            elif operation == "vote" and number in self._acknowledged:
                await self._put_vote(number, *self._acknowledged[number], timeout=1)
            elif operation == "settings":
                await self._send_request("settings", number, round=number)
            elif operation in ("labels", "record"):
                await self._send_request(operation, number)

    async def _follow_round(self, number: int) -> None:
        """Return once the round is final, or the process has ended."""
        fleet, start_count = self._fleet, self._process.start_count
        voting = asyncio.create_task(self._vote_in_round(number)) if self._is_voter else None
        try:
            while self._process.start_count == start_count and self._process.listening.is_set():
                reply = await self._send_request("labels", number, timeout=POLL_SECONDS)
                if reply.status == 200:
                    fleet.last_final_round = max(fleet.last_final_round, number)
                    await self._send_request("record", number)
                    return
                await asyncio.sleep(RETRY_SECONDS)
        finally:
            if voting is not None and not voting.cancel():
                voting.result()

    async def _vote_in_round(self, number: int) -> None:
        fleet, random, peer = self._fleet, self._random, self._peer
        if number not in self._variants:
            await asyncio.sleep(random.uniform(0, fleet.scenario.voting_seconds))
        elif fleet.disk_fault_counts[peer] and random.random() < 0.5:
            self._variants[number] = REPLACEMENT
        while not fleet.may_vote(number, peer):
            await asyncio.sleep(0.1)
        while (reply := await self._send_request("settings", number, round=number)).status != 200:
            await asyncio.sleep(RETRY_SECONDS)
        body = json.loads(reply.content)
        task = Task.from_settings(body["settings"])
        if body["announced_task"] and random.random() < READY_RATE:
            self._ready_file = body["announced_task"]["task_file_digest"]
        if random.random() < EXTRA_REQUEST_RATE:
            other_task = task._replace(task_digest="other")
            await self._put_vote(number, other_task, CONFLICTING, "vote_with_wrong_task")
        if random.random() < EXTRA_REQUEST_RATE and fleet.may_vote(number + 1, peer):
            await self._put_vote(number + 1, task, PREMATURE, timeout=0)
        variant = self._variants.setdefault(number, SCHEDULED)
        while True:
            reply = await self._put_vote(number, task, variant)
            if not is_definitive(reply):
                await asyncio.sleep(RETRY_SECONDS)
            elif reply.status == 200:
                self._acknowledged[number] = task, variant
                fleet.add_acknowledgement(number, peer)
                if random.random() < EXTRA_REQUEST_RATE:
                    await self._put_vote(number, task, CONFLICTING, timeout=0)
                # Only the client can repeat a vote whose attempt is aborted without its labels.
                await asyncio.sleep(10 * POLL_SECONDS)
            else:
                return

    async def _put_vote(
        self,
        number: int,
        task: Task,
        variant: int,
        operation: str = "vote",
        timeout: float = POLL_SECONDS,
    ) -> Reply:
        query = {"ready_task_file": self._ready_file} if self._ready_file else {}
        if query:
            self._fleet.recorder.add_event("ready", voter=self._peer, file=self._ready_file)
        vote = task.generate_vote(number, self._peer, variant)
        return await self._send_request(
            operation, number, vote=vote, task_digest=task.task_digest, timeout=timeout, **query
        )

    async def _send_request(self, operation: str, number: int, **options: object) -> Reply:
        return await self._fleet.client.send_request(self._peer, operation, number, **options)


async def follow_chain(fleet: Fleet) -> None:
    random, query = fleet.create_random("chain"), {"include_unconfirmed": "true", "timeout": 1}
    fleet.recorder.add_event("chain", content=fleet.genesis.hex())
    await fleet.client.send_request(0, "genesis")
    for height in itertools.count(1):
        while True:
            peer = fleet.select_running_peer(random, fleet.list_acceptors())
            reply = await fleet.client.send_request(peer, "decision", height, **query)
            if reply.status == 200:
                break
            await asyncio.sleep(0.1)
        fleet.recorder.add_event("chain", content=reply.content.hex())
        fleet.chain.add_decision(reply.content)


async def read_tally(fleet: Fleet, peer: int, number: int) -> int:
    stop = fleet.chain.get_settings(number)["probe_count"]
    query = {"start": 0, "stop": stop, "timeout": TALLY_TIMEOUT_SECONDS}
    return (await fleet.client.send_request(peer, "tally", number, **query)).status


async def read_future_rounds(fleet: Fleet, reader: int) -> None:
    """Each request waits for a round whose task is not known yet."""
    random = fleet.create_random(f"future rounds {reader}")
    while True:
        peer = fleet.select_running_peer(random, fleet.list_members())
        operation = random.choice(["tally", "tally", "labels", "record"])
        await fleet.client.send_request(peer, operation, fleet.last_final_round + 2, timeout=30)
        await asyncio.sleep(random.random())


async def read_new_tallies(fleet: Fleet) -> None:
    """The first rows of a tally show which vector of each participant it has counted."""
    random = fleet.create_random("tallies")
    while True:
        number = fleet.last_read_round + 1
        if number <= fleet.last_final_round and number in fleet.chain.finals:
            peer = fleet.select_running_peer(random, fleet.list_acceptors())
            reply = await fleet.client.send_request(peer, "record", number)
            if "document" in reply.body and await read_tally(fleet, peer, number) in (200, 410):
                fleet.last_read_round = number
                continue
        await asyncio.sleep(0.1)
