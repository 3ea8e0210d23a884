"""The application on one device. It uses its peer as the HTTP API does, by polling."""

import hashlib
import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from tallynet.protocol.driver import TIMER_RESOLUTION_SECONDS
from tallynet.protocol.interface import VoteState
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.signatures import sign_change
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation import machine, reference
from tallynet.simulation.chain import Chain
from tallynet.simulation.node import Node, Process
from tallynet.simulation.promises import PromiseChecker
from tallynet.simulation.scenario import OPERATOR_PRIVATE_KEY
from tallynet.simulation.violation import ViolationError
from tallynet.voter_protocol.statements import Task

LABELS = "labels"  # an answer; the others are the values of `VoteState`
# The HTTP API repeats a request at these intervals: until its round is final, and from then on.
_WAIT_POLL_SECONDS, _FETCH_POLL_SECONDS = 10.0, 0.9


class _Request(NamedTuple):
    poll: Callable[[Process, int], bool]  # returns whether it has its final answer
    round_number: int
    expiry_time: float


def build_vote(values: ArrayLike) -> Vote:
    vector = np.asarray(values, np.int32)
    return Vote(vector, reference.hash_integers(vector))


class Client:
    def __init__(self, node: Node, chain: Chain, promises: PromiseChecker) -> None:
        self.node = node
        self.answer_times: dict[tuple[int, str], float] = {}  # the first, by round and answer
        self._chain = chain
        self._promises = promises
        self._tasks: dict[tuple[int, bytes], Task] = {}  # by round and digest of a generated vote
        self._scheduler = node.environment.scheduler
        self._random = node.environment.random
        self.votes: dict[int, tuple[Vote, int]] = {}  # by round; with the node's disk_loss_count
        self._requests: list[_Request] = []
        self._poll_time = math.inf

    @property
    def is_waiting(self) -> bool:
        return bool(self._requests)

    def cancel_requests(self) -> None:
        self._requests = []

    def submit_vote(self, round_number: int, timeout: float = math.inf) -> None:
        """Submit this device's vector. After a lost disk, that may be a different one."""
        vote, loss_count = self.votes.get(round_number, (None, 0))
        if (
            vote is None
            or self._has_other_task(vote, round_number, self._get_task(round_number))
            or (loss_count != self.node.disk_loss_count and self._random.random() < 0.5)
        ):
            vote = self._generate_vote(round_number)
        self.votes[round_number] = (vote, self.node.disk_loss_count)
        self._add_request(partial(self._poll_vote, vote), round_number, timeout)

    def set_vector(self, round_number: int, values: ArrayLike) -> None:
        self.votes[round_number] = (build_vote(values), self.node.disk_loss_count)

    def submit_other_vote(self, round_number: int, timeout: float) -> None:
        self._add_request(
            partial(self._poll_vote, self._generate_vote(round_number)), round_number, timeout
        )

    def read_round(self, round_number: int, timeout: float = math.inf) -> None:
        """Read the record and, once the round is final, the labels."""
        self._add_request(self._poll_round, round_number, timeout)

    def read_labels(self, round_number: int, timeout: float = math.inf) -> None:
        self._add_request(self._poll_chosen_labels, round_number, timeout)

    def read_tally(self, round_number: int, probes: range, timeout: float = math.inf) -> None:
        self._add_request(partial(self._poll_tally, probes), round_number, timeout)

    def schedule_poll(self, delay: float = TIMER_RESOLUTION_SECONDS) -> None:
        if self._requests and (time := self._scheduler.now + delay) < self._poll_time:
            self._poll_time = time
            self._scheduler.call_later(delay, self._poll_requests, time)

    def describe_requests(self) -> str:
        polls = [(getattr(poll, "func", poll), number) for poll, number, _ in self._requests]
        return ", ".join(f"{poll.__name__} of round {number}" for poll, number in polls)

    def _generate_vote(self, round_number: int) -> Vote:
        """Where a peer agrees with the others, it abstains on its own fifth of the probes."""
        task = self._get_task(round_number)
        random, class_count = self._random, task.class_count
        probability = self.node.environment.scenario.agreement_probability
        values = random.choices(range(-1, class_count), k=task.probe_count)
        for probe in range(len(values)) if probability else ():
            if random.random() < probability:
                values[probe] = probe % 37 % class_count if probe % 5 != self.node.index % 5 else -1
        self._tasks[round_number, (vote := build_vote(values)).digest] = task
        return vote

    def _get_task(self, round_number: int) -> Task:
        return self._chain.keyring.get_settings(round_number).task

    def _has_other_task(self, vote: Vote, round_number: int, task: Task) -> bool:
        return self._tasks.get((round_number, vote.digest), task) != task

    def _report_readiness(self, process: Process) -> None:
        """The application is ready once it has read the announced file from its peer."""
        if process.phone:  # it reads from a gateway, whose own application checks that file
            phone = process.phone.phone
            announced = phone.state.announced_task
            phone.ready_file_digest = announced.file_digest if announced else None
            return
        if (file := process.peer.keyring.settings.announced_task) is None:
            return
        content = process.peer.task_files.store.read_part(file.file_digest, 0, file.file_size)
        if content is not None:
            if hashlib.sha256(content).digest() != file.file_digest:
                raise ViolationError("task", f"peer {process.index} serves a wrong file")
            process.call_peer(process.peer.requests.report_task_readiness, file.file_digest)

    def _add_request(
        self, poll: Callable[[Process, int], bool], round_number: int, timeout: float
    ) -> None:
        if self.node.process is not None:
            self._requests.append(_Request(poll, round_number, self._scheduler.now + timeout))
            self.schedule_poll()

    def _poll_requests(self, time: float) -> None:
        if time != self._poll_time:
            return
        self._poll_time, process = math.inf, self.node.process
        if process is None or not process.is_active:
            self.schedule_poll(_FETCH_POLL_SECONDS)
            return
        if any(request.poll != self._poll_chosen_labels for request in self._requests):
            process.complete_step()
        self._chain.observe_process(process)
        self._requests = [
            request
            for request in self._requests
            if not request.poll(process, request.round_number) and time < request.expiry_time
        ]
        process.request_flush()
        for _, round_number, expiry_time in self._requests:
            is_final = round_number <= process.peer.last_final_round
            interval = _FETCH_POLL_SECONDS if is_final else _WAIT_POLL_SECONDS
            self.schedule_poll(min(interval, expiry_time - time))

    def _send_answer(self, process: Process, round_number: int, answer: str) -> None:
        def receive_answer() -> None:
            self.answer_times.setdefault((round_number, answer), self._scheduler.now)
            for listener in self.node.environment.hooks.on_answer:
                listener(process, round_number, answer)

        self.node.run_job(machine.HTTP_REQUEST_SECONDS, receive_answer)

    def _poll_vote(self, vote: Vote, process: Process, round_number: int) -> bool:
        if process.phone:  # as in its HTTP API, only the open round compares the task
            phone = process.phone.phone
            is_open = (
                round_number == phone.last_decided_round + 1 == phone.state.last_final_round + 1
            )
            if is_open and self._has_other_task(vote, round_number, phone.open_task):
                return phone.is_ready
        elif self._has_other_task(
            vote, round_number, process.peer.keyring.get_settings(round_number).task
        ):
            return process.peer.is_ready and round_number <= process.peer.last_decided_round + 1
        self._report_readiness(process)
        result = process.call_peer(process.peer.requests.submit_vote, round_number, vote)
        self._promises.check_vote_result(process, round_number, vote, result)
        if result.state in (VoteState.PENDING, VoteState.CATCHING_UP, VoteState.ROUND_NOT_OPEN):
            return False
        self._send_answer(process, round_number, result.state.value)
        return True

    def _poll_round(self, process: Process, round_number: int) -> bool:
        if process.phone is not None and not process.phone.can_read_record(round_number):
            return False
        if process.peer.is_ready:
            record = process.peer.requests.get_record(round_number)
            self._promises.check_record(process, round_number, record)
        return self._poll_labels(process, round_number)

    def _poll_chosen_labels(self, process: Process, round_number: int) -> bool:
        if process.phone or (labels := process.peer.read_chosen_labels(round_number)) is None:
            return self._poll_labels(process, round_number)
        self._promises.check_labels(process, round_number, labels)
        self._send_answer(process, round_number, LABELS)
        return True

    def _poll_labels(self, process: Process, round_number: int) -> bool:
        if not process.peer.is_ready or round_number > process.peer.last_final_round:
            return False
        labels = process.call_peer(process.peer.requests.read_labels, round_number)
        if labels is not None:
            self._promises.check_labels(process, round_number, labels)
            self._send_answer(process, round_number, LABELS)
        return labels is not None

    def _poll_tally(self, probes: range, process: Process, round_number: int) -> bool:
        peer, now = process.peer, process.clock.read_time()
        if not peer.is_ready or round_number > peer.last_final_round:
            return False
        reader, probe_count = (
            process.index,
            self._chain.keyring.get_settings(round_number).probe_count,
        )
        if not (probes := range(probes.start, min(probes.stop, probe_count))):
            return True
        if process.phone is not None:  # its gateway reads for it
            gateways = filter(
                None, map(process.find_reachable_process, process.phone.list_gateways())
            )
            ready = (
                p for p in gateways if p.peer.is_ready and round_number <= p.peer.last_final_round
            )
            if (gateway := next(ready, None)) is None:
                return False
            process, peer, now = gateway, gateway.peer, gateway.clock.read_time()
            self._scheduler.call_later(0, gateway.request_flush)
        if not peer.requests.is_retained(round_number):
            return True
        permission = None
        if self._chain.keyring.get_settings(round_number).minimum_label_votes > 1:
            genesis_digest = self.node.environment.scenario.genesis.compute_digest()
            permission = TallyPermission(round_number, reader)
            permission = sign_change(permission, OPERATOR_PRIVATE_KEY, genesis_digest)
        tally = peer.requests.read_tally(round_number, probes.start, probes.stop, now, permission)
        if tally is not None:
            self._promises.check_tally(process, round_number, probes, tally.join_pages())
        return tally is not None
