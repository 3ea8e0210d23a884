"""The application on each device of a sleeping fleet: what it requests during a session.

The methods retry without a limit; the driver cancels them when the session or a time limit ends.
"""

import asyncio
from collections import defaultdict

from benchmarks.harness.audit import Auditor
from benchmarks.harness.client import LONG_POLL_SECONDS, Client, Reply
from benchmarks.harness.processes import Processes
from benchmarks.harness.rounds import generate_vote, is_definitive
from benchmarks.harness.sleeping.fleet import Session
from benchmarks.harness.variants import PREMATURE, REPLACEMENT, SCHEDULED
from benchmarks.harness.workload import Workload


class Application:
    def __init__(
        self, workload: Workload, processes: Processes, client: Client, auditor: Auditor
    ) -> None:
        self.last_final_round = 0  # the highest that any peer has reported
        self.last_voted_round = 1
        self.acknowledged_peers: defaultdict[int, set[int]] = defaultdict(set)  # by round
        self._workload, self._processes = workload, processes
        self._client, self._auditor = client, auditor
        self._variants: defaultdict[int, dict[int, int]] = defaultdict(dict)  # by peer and round

    async def run_session(self, peer: int, session: Session, training_seconds: float) -> None:
        """Read the newest labels and vote. Only a visit returns, once its vote is answered."""
        number = await self._auditor.wait_until_ready(peer, 0) + 1
        if number > 1:
            await self._read_labels(peer, number - 1)
        if session.is_visit:
            while (await self._submit_vote(peer, number)).body.get("code") == "round_closed":
                if await self._auditor.wait_until_ready(peer, 0) < number:
                    return  # the round waits for further confirmations
                await self._read_labels(peer, number)
                number += 1
            return
        if session.has_order_probe:
            vote = generate_vote(self._workload, number + 1, peer, PREMATURE)
            await self._client.send_request(peer, "vote", number + 1, vote=vote, timeout=0)
            await self._client.send_request(peer, "labels", number + 1)
        await self.vote_and_read_labels(peer, number, 0.0)
        while True:
            await self._auditor.read_final(peer, "record", number, timeout=LONG_POLL_SECONDS)
            number += 1
            await self.vote_and_read_labels(peer, number, training_seconds)

    async def vote_and_read_labels(self, peer: int, number: int, delay_seconds: float) -> None:
        """Wait for the labels of round `number`, and vote in it if it lasts `delay_seconds`."""

        async def submit_after_delay() -> None:
            await asyncio.sleep(delay_seconds)
            await self._submit_vote(peer, number)

        async with asyncio.TaskGroup() as task_group:
            submit_task = task_group.create_task(submit_after_delay())
            await self._read_labels(peer, number)
            submit_task.cancel()

    def replace_submitted_votes(self, peer: int) -> None:
        """Use a different vector from now on in each round in which `peer` has submitted one."""
        self._variants[peer] = dict.fromkeys(self._variants[peer], REPLACEMENT)

    async def _read_labels(self, peer: int, number: int) -> None:
        await self._auditor.read_final(peer, "labels", number, timeout=LONG_POLL_SECONDS)
        self.last_final_round = max(self.last_final_round, number)

    async def _submit_vote(self, peer: int, number: int) -> Reply:
        """Repeat the PUT until its answer is definitive, and return that."""
        variant = self._variants[peer].setdefault(number, SCHEDULED)
        vote, replies = generate_vote(self._workload, number, peer, variant), []
        self.last_voted_round = max(self.last_voted_round, number)

        async def send_request() -> bool:
            query = {"vote": vote, "timeout": LONG_POLL_SECONDS}
            replies.append(await self._client.send_request(peer, "vote", number, **query))
            return is_definitive(replies[-1])

        await self._processes.retry_until(peer, send_request)
        if replies[-1].status == 200:
            self.acknowledged_peers[number].add(peer)
        return replies[-1]
