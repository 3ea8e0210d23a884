"""Decides when the clients vote, and makes them send valid and invalid requests at random."""

from tallynet.simulation.node import Process
from tallynet.simulation.scenario import Workload
from tallynet.simulation.simulation import Simulation

_LATE_VOTE_SECONDS = 40.0
_REQUEST_TIMEOUT_SECONDS = 5.0


class Traffic:
    """Each client votes in the round that its peer has open, and reads the previous round."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._random = simulation.random
        self.abstainers: set[int] = set()  # the peers whose clients do not vote
        self._workload = Workload()
        self._last_round = 0
        self._has_random_requests = False
        self._open_rounds: dict[int, int] = {}  # by peer: the last that its client has handled
        simulation.hooks.on_progress.append(self._follow_peer)
        simulation.hooks.on_stop.append(lambda process: self._forget_peer(process.index))

    def start_voting(self, last_round: int, workload: Workload) -> None:
        """Vote in the rounds up to `last_round`. Clients that have voted repeat their request."""
        self._last_round, self._workload = last_round, workload
        self.repeat_votes()

    def repeat_votes(self) -> None:
        self._open_rounds = {}
        for process in self._simulation.list_processes():
            self._follow_peer(process)

    def start_random_requests(self) -> None:
        self._has_random_requests = True
        self._send_random_request()

    def stop_random_requests(self) -> None:
        self._has_random_requests = False

    def _forget_peer(self, peer: int) -> None:
        self._open_rounds.pop(peer, None)

    def _follow_peer(self, process: Process) -> None:
        round_number = process.peer.last_final_round + 1
        if not process.peer.is_ready or self._open_rounds.get(process.index) == round_number:
            return
        self._open_rounds[process.index] = round_number
        client = self._simulation.clients[process.index]
        if round_number > 1:
            client.read_round(round_number - 1)
        if round_number <= self._last_round and process.index not in self.abstainers:
            delay = self._random.random() * self._workload.max_vote_delay_seconds
            if self._random.random() < self._workload.skip_probability:
                delay += self._random.random() * _LATE_VOTE_SECONDS
            self._simulation.scheduler.call_later(delay, client.submit_vote, round_number, 60)
            if process.index % 2:  # its peer postpones the step to the next height
                client.read_labels(round_number, 60)

    def _send_random_request(self) -> None:
        if not self._has_random_requests:
            return
        simulation, random = self._simulation, self._random
        delay = random.expovariate(1 / self._workload.request_interval_seconds)
        simulation.scheduler.call_later(delay, self._send_random_request)
        client = random.choice(list(simulation.clients.values()))
        current_round = simulation.last_final_round + 1
        round_number = max(1, current_round + random.choice([-3, -2, -1, -1, 0, 0, 1]))
        timeout = random.random() * _REQUEST_TIMEOUT_SECONDS
        choice = random.random()
        if choice < 0.3:
            client.read_round(round_number, timeout)
        elif choice < 0.5:
            probe_count = simulation.scenario.genesis.settings.probe_count
            probes = range(*sorted(random.sample(range(probe_count + 1), 2)))
            client.read_tally(round_number, probes, timeout)
        elif round_number <= self._last_round and choice < 0.85:
            client.submit_vote(round_number, timeout)
        elif round_number <= self._last_round:
            client.submit_other_vote(round_number, timeout)
