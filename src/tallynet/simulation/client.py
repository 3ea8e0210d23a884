"""The application on one device. It uses its peer as the HTTP API does, by polling."""

import math
from collections.abc import Callable
from functools import partial

import numpy as np

from tallynet.protocol.driver import TIMER_RESOLUTION_SECONDS
from tallynet.protocol.interface import VoteState
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.records.signatures import sign_change
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation import reference
from tallynet.simulation.chain import Chain
from tallynet.simulation.node import Node, Process
from tallynet.simulation.promises import PromiseChecker
from tallynet.simulation.scenario import OPERATOR_PRIVATE_KEY

_POLL_INTERVAL_SECONDS = 0.9

_Request = Callable[[Process], bool]  # returns whether it has its final answer


def _build_vote(values: list[int]) -> Vote:
    return Vote(np.array(values, np.int32), reference.hash_integers(values))


class Client:
    def __init__(self, node: Node, chain: Chain, promises: PromiseChecker) -> None:
        self.node = node
        self.acknowledged_round = 0
        self.on_acknowledgement: Callable[[Node], None] = lambda _: None
        self._chain = chain
        self._promises = promises
        self._settings = node.environment.scenario.genesis.settings
        self._scheduler = node.environment.scheduler
        self._random = node.environment.random
        self._votes: dict[int, tuple[Vote, int]] = {}  # by round; with the node's disk_loss_count
        self._requests: list[tuple[_Request, float]] = []  # each with its expiry
        self._poll_time = math.inf

    @property
    def is_waiting(self) -> bool:
        return bool(self._requests)

    def cancel_requests(self) -> None:
        self._requests = []

    def submit_vote(self, round_number: int, timeout: float = math.inf) -> None:
        """Submit this device's vector. After a lost disk, that may be a different one."""
        vote, loss_count = self._votes.get(round_number, (None, 0))
        if vote is None or (
            loss_count != self.node.disk_loss_count and self._random.random() < 0.5
        ):
            vote = self._generate_vote()
        self._votes[round_number] = (vote, self.node.disk_loss_count)
        self._add_request(partial(self._poll_vote, round_number, vote), timeout)

    def set_vector(self, round_number: int, values: list[int]) -> None:
        self._votes[round_number] = (_build_vote(values), self.node.disk_loss_count)

    def submit_other_vote(self, round_number: int, timeout: float) -> None:
        self._add_request(partial(self._poll_vote, round_number, self._generate_vote()), timeout)

    def read_round(self, round_number: int, timeout: float = math.inf) -> None:
        """Read the record and, once the round is final, the labels."""
        self._add_request(partial(self._poll_round, round_number), timeout)

    def read_tally(self, round_number: int, probes: range, timeout: float = math.inf) -> None:
        self._add_request(partial(self._poll_tally, round_number, probes), timeout)

    def schedule_poll(self, delay: float = TIMER_RESOLUTION_SECONDS) -> None:
        if self._requests and (time := self._scheduler.now + delay) < self._poll_time:
            self._poll_time = time
            self._scheduler.call_later(delay, self._poll_requests, time)

    def describe_requests(self) -> str:
        polls = [poll for poll, _ in self._requests if isinstance(poll, partial)]
        return ", ".join(f"{poll.func.__name__} of round {poll.args[0]}" for poll in polls)

    def _generate_vote(self) -> Vote:
        """Where a peer agrees with the others, it abstains on its own fifth of the probes."""
        random, class_count = self._random, self._settings.class_count
        probability = self.node.environment.scenario.agreement_probability
        values = random.choices(range(-1, class_count), k=self._settings.probe_count)
        for probe in range(len(values)) if probability else ():
            if random.random() < probability:
                values[probe] = probe % 37 % class_count if probe % 5 != self.node.index % 5 else -1
        return _build_vote(values)

    def _add_request(self, request: _Request, timeout: float) -> None:
        if self.node.process is not None:
            self._requests.append((request, self._scheduler.now + timeout))
            self.schedule_poll()

    def _poll_requests(self, time: float) -> None:
        if time != self._poll_time:
            return
        self._poll_time, process = math.inf, self.node.process
        if process is not None and process.is_active:
            self._chain.observe_process(process)
            self._requests = [
                (poll, expiry)
                for poll, expiry in self._requests
                if not poll(process) and time < expiry
            ]
            process.request_flush()
        self.schedule_poll(_POLL_INTERVAL_SECONDS)

    def _poll_vote(self, round_number: int, vote: Vote, process: Process) -> bool:
        result = process.peer.requests.submit_vote(round_number, vote, process.clock.read_time())
        self._promises.check_vote_result(process, round_number, vote, result)
        if result.state in (VoteState.PENDING, VoteState.CATCHING_UP):
            return False
        note = (
            f"peer {process.index}, vote {vote.digest[:8].hex()} in round {round_number}: {result}"
        )
        self.node.environment.hooks.add_note(note)
        if result.state is VoteState.ACKNOWLEDGED and round_number > self.acknowledged_round:
            self.acknowledged_round = round_number
            self._scheduler.call_later(0, self.on_acknowledgement, self.node)
        return True

    def _poll_round(self, round_number: int, process: Process) -> bool:
        peer = process.peer
        if not peer.is_ready:
            return False
        self._promises.check_record(process, round_number, peer.requests.get_record(round_number))
        if round_number > peer.last_final_round:
            return False
        if (
            labels := peer.requests.read_labels(round_number, process.clock.read_time())
        ) is not None:
            self._promises.check_labels(process, round_number, labels)
        return labels is not None

    def _poll_tally(self, round_number: int, probes: range, process: Process) -> bool:
        peer, now = process.peer, process.clock.read_time()
        if not peer.is_ready or round_number > peer.last_final_round:
            return False
        if not peer.requests.is_retained(round_number):
            return True
        permission = None
        if self._settings.minimum_label_votes > 1:
            genesis_digest = self.node.environment.scenario.genesis.compute_digest()
            permission = TallyPermission(round_number, process.index)
            permission = sign_change(permission, OPERATOR_PRIVATE_KEY, genesis_digest)
        tally = peer.requests.read_tally(round_number, probes.start, probes.stop, now, permission)
        if tally is not None:
            self._promises.check_tally(process, round_number, probes, tally)
        return tally is not None
