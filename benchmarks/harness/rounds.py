"""The clients of one round on one host. On each peer, one votes and one waits for the labels."""

import asyncio
import hashlib
import math
import random
from collections.abc import Sequence

import numpy as np

from benchmarks.harness.client import LONG_POLL_SECONDS, Client, Reply, Vote
from benchmarks.harness.history import NO_REPLY
from benchmarks.harness.injector import FaultInjector
from benchmarks.harness.processes import Processes
from benchmarks.harness.variants import CONFLICTING, PREMATURE, SCHEDULED, generate_variants
from benchmarks.harness.workload import Workload


def _build_vote(vector: np.ndarray, variant: int) -> Vote:
    content = vector.tobytes()
    return Vote(content, variant, hashlib.sha256(content).hexdigest())


def generate_vote(workload: Workload, round_number: int, peer: int, variant: int) -> Vote:
    return _build_vote(generate_variants(workload, round_number, {peer: variant})[0], variant)


def is_definitive(reply: Reply) -> bool:
    """Return whether a repeated PUT would get the same answer."""
    return reply.status not in (NO_REPLY, 202, 503) and reply.body.get("code") != "round_not_open"


class Round:
    def __init__(
        self,
        number: int,
        workload: Workload,
        processes: Processes,
        client: Client,
        injector: FaultInjector,
    ) -> None:
        """Generate the votes. This is slow, so it runs before the timed window."""
        self.number = number
        self.start_time = math.inf
        self.is_finished = False
        self.labels = b""
        self.label_holders: dict[int, int] = {}  # by peer: the start count of the process
        self.variants: dict[int, int] = {}  # by peer whose submit is due: its current vector
        self.has_other_variants = False  # whether any may have been counted
        self._workload, self._processes = workload, processes
        self._client, self._injector = client, injector
        times, peers = workload.get_submit_times(number), processes.peers.keys()
        self.last_submit_offset = float(np.nanmax(times))
        self.submit_offsets = {
            peer: float(times[peer])
            for peer in sorted(peers - processes.learners.keys())
            if not np.isnan(times[peer])
        }
        vectors = generate_variants(workload, number, dict.fromkeys(self.submit_offsets, SCHEDULED))
        self._votes = {
            peer: _build_vote(vector, SCHEDULED)
            for peer, vector in zip(self.submit_offsets, vectors, strict=True)
        }
        self._unanswered = set(self.submit_offsets)
        self._acknowledged: set[int] = set()

    async def submit_on_schedule(self, peer: int, delay: float, is_probing: bool = False) -> None:
        """If `is_probing`, invalid votes come first, and a conflicting one follows the answer."""
        due_time = self.start_time + self.submit_offsets[peer] + delay
        await asyncio.sleep(due_time - self._client.recorder.get_time())
        self.variants.setdefault(peer, SCHEDULED)
        if is_probing:
            await self._submit_invalid_votes(peer)
        await self.submit_vote(peer)
        if is_probing and peer in self._acknowledged:
            await self._put_vote(peer, self.number, CONFLICTING, timeout=0)

    async def submit_vote(self, peer: int) -> None:
        """Repeat the PUT until it has a definitive answer, or the round is finished.

        One that starts later exists to test that it has no effect, and continues until its answer.
        """
        is_late = self.is_finished

        async def send_request() -> bool:
            if self.is_finished and not is_late:
                return True
            reply = await self._put_vote(peer, self.number, self.variants[peer], LONG_POLL_SECONDS)
            if not is_definitive(reply):
                return False
            self._unanswered.discard(peer)
            if reply.status == 200:
                self._acknowledged.add(peer)
            self.update_triggers()
            return True

        await self._processes.retry_until(peer, send_request)

    async def poll_labels(self, peer: int, previous: "Round | None") -> None:
        process = self._processes.peers[peer]

        async def send_request() -> bool:
            start_count = process.start_count
            reply = await self._client.send_request(
                peer, "labels", self.number, timeout=LONG_POLL_SECONDS
            )
            if reply.status == 200:
                self.label_holders[peer], self.labels = start_count, reply.content
                if previous and previous.label_holders.get(peer) != start_count:
                    await self._client.send_request(peer, "labels", self.number - 1)  # promise 4
            elif reply.status != NO_REPLY:  # for the checks of a delay's reason and of a full disk
                await self._client.send_request(peer, "status")
            return reply.status == 200

        await self._processes.retry_until(peer, send_request)

    async def probe_next_round(self, peers: Sequence[int]) -> None:
        """Vote in and read the next round, before this host has voted in this one."""

        async def probe_peer(peer: int) -> None:
            await self._put_vote(peer, self.number + 1, PREMATURE, timeout=1)
            await self._client.send_request(peer, "labels", self.number + 1)

        await asyncio.gather(*map(probe_peer, peers))

    async def read_earlier_round(self, peer: int) -> None:
        number = random.randint(1, self.number)
        for operation in ("labels", "record"):
            await self._client.send_request(peer, operation, number)

    def update_triggers(self) -> None:
        """Fire the triggers that are reached. Both are reached once any peer has the labels.

        `all_acknowledged` waits neither for refused votes nor for peers that a fault affects.
        """
        if self.label_holders or 2 * len(self._acknowledged) >= len(self.submit_offsets):
            self._injector.fire_trigger(self.number, "half_acknowledged")
            if self.label_holders or not any(map(self._injector.is_unaffected, self._unanswered)):
                self._injector.fire_trigger(self.number, "all_acknowledged")

    def mark_finished(self) -> None:
        self.update_triggers()
        self.is_finished = True
        self._votes.clear()

    def _get_vote(self, peer: int, round_number: int, variant: int) -> Vote:
        if (round_number, variant) == (self.number, SCHEDULED) and peer in self._votes:
            return self._votes[peer]
        return generate_vote(self._workload, round_number, peer, variant)

    async def _put_vote(self, peer: int, round_number: int, variant: int, timeout: float) -> Reply:
        vote = self._get_vote(peer, round_number, variant)
        self.has_other_variants |= variant != SCHEDULED and round_number == self.number
        return await self._client.send_request(
            peer, "vote", round_number, vote=vote, timeout=timeout
        )

    async def _submit_invalid_votes(self, peer: int) -> None:
        """The slot is still empty, so a request that had an effect would change the tally."""
        await self._processes.peers[peer].listening.wait()
        vote = self._get_vote(peer, self.number, CONFLICTING)
        invalid_class = self._workload.class_count.to_bytes(4, "little")
        for operation, content, token in (
            ("vote_with_wrong_token", vote.content, "wrong"),
            ("vote_with_wrong_length", vote.content[:-4], None),
            ("vote_with_invalid_class", vote.content[:-4] + invalid_class, None),
        ):
            invalid_vote = vote._replace(content=content)
            await self._client.send_request(
                peer, operation, self.number, vote=invalid_vote, token=token
            )
