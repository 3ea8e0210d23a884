"""Runs the learners on a started cluster, collects their reports and injects the faults.

It paces only the rounds with a fault. Such a round starts once all phones have completed the
previous one, and one faulty phone withholds its vote until the fault is injected. The round waits
for that phone's reachable peer, so it cannot become final before the fault. The next round starts
once the faulty phones have caught up; the others would otherwise finish the demo without them.

In a sleeping fleet it stops and starts the peers of the intermittent phones. Their learners wait.
"""

import contextlib
from collections import defaultdict, deque
from collections.abc import Callable
from pathlib import Path

import psutil

from tallynet.client import Acknowledgement, ClientError
from tallynet.cluster.launcher import start_cluster
from tallynet.cluster.manifest import Cluster
from tallynet.cluster.processes import STOP_TIMEOUT_SECONDS, find_peer_processes, stop_processes
from tallynet.demo.events import Event, RoundCompleted, VoteAcknowledged
from tallynet.demo.learners import LearnerProcesses
from tallynet.demo.proxy import Proxies
from tallynet.demo.scenario import Scenario
from tallynet.demo.traffic import TrafficMeter
from tallynet.demo.visits import VisitSchedule
from tallynet.errors import OperatorError

POLL_INTERVAL_SECONDS = 1.0


class Supervisor:
    def __init__(
        self, scenario: Scenario, cluster: Cluster, proxies: Proxies, public_data_path: Path
    ) -> None:
        self.completions: defaultdict[int, dict[int, RoundCompleted]] = defaultdict(dict)
        self.acknowledgements: defaultdict[int, set[Acknowledgement]] = defaultdict(set)
        self.traffic = TrafficMeter(cluster)
        self.visits = VisitSchedule(scenario)
        self._scenario = scenario
        self._cluster = cluster
        self._proxies = proxies
        self._faulty_indices = scenario.select_faulty_indices()
        self._learners = LearnerProcesses(scenario, cluster, public_data_path)
        self._peer_processes = dict(find_peer_processes(cluster))
        self._events: deque[Event] = deque()

    def run_rounds(self, report_progress: Callable[[int], None]) -> None:
        """Return once every phone has completed every round. Report the number of completions."""
        with contextlib.closing(self._learners):
            self._stop_peers(self._scenario.select_intermittent_indices())
            self._learners.start_learners(range(self._scenario.peer_count))
            self._start_round(1)
            while self._learners.is_running:
                self._end_confirming_visits()
                self._start_peers(self.visits.start_visits(), wait_until_ready=False)
                try:
                    self._events += self._learners.read_events(POLL_INTERVAL_SECONDS)
                except OperatorError:
                    self._check_peers()  # a learner also fails if its peer is down at its start
                    raise
                if not self._events:
                    self._check_peers()
                while self._events:
                    self._handle_event(self._events.popleft())
                report_progress(sum(map(len, self.completions.values())))

    def _handle_event(self, event: Event) -> None:
        if (index := self.visits.handle_event(event)) is not None:
            self._stop_peers([index])
        if isinstance(event, VoteAcknowledged):
            round_number = event.acknowledgement.round
            if not self.acknowledgements[round_number]:
                self._inject_fault(round_number)
            self.acknowledgements[round_number].add(event.acknowledgement)
            return
        completions = self.completions[event.round]
        if not completions:
            self._repair_fault(event.round)
        completions[event.phone_index] = event
        if len(completions) == self._scenario.peer_count:
            self._start_round(event.round + 1)

    def _end_confirming_visits(self) -> None:
        if not (intermittent := self._scenario.select_intermittent_indices()):
            return
        server = min(set(range(self._scenario.peer_count)).difference(intermittent))
        self.visits.unconfirmed_round = round_number = self._find_unconfirmed_round(server)
        for index in self.visits.awake_indices:
            if round_number is not None and self._find_unconfirmed_round(index) == round_number:
                self.visits.handle_confirmation(index, round_number)
                self._stop_peers([index])

    def _find_unconfirmed_round(self, index: int) -> int | None:
        """Return the round that the peer has confirmed, if it waits for further confirmations."""
        with contextlib.suppress(ClientError):  # the peer is starting
            status = self._cluster.peers[index].create_client().get_status()
            if status.cause == "waiting_for_confirmations":
                return status.last_final_round + 1
        return None

    def _start_round(self, round_number: int) -> None:
        indices = set(range(self._scenario.peer_count))
        if round_number in self._scenario.faults:
            indices.remove(self._faulty_indices[0])
        if round_number in self._scenario.gated_rounds:
            self._learners.release_learners(indices)

    def _inject_fault(self, round_number: int) -> None:
        match self._scenario.faults.get(round_number):
            case "kill":
                self._kill_phones()
            case "partition":
                self._proxies.cut_network()
                self._learners.release_learners([self._faulty_indices[0]])

    def _repair_fault(self, round_number: int) -> None:
        match self._scenario.faults.get(round_number):
            case "kill":
                self._restart_phones(round_number)
            case "partition":
                self._check_minority(round_number)
                self._proxies.heal_network()

    def _kill_phones(self) -> None:
        self._events += self._learners.kill_learners(self._faulty_indices)
        self._stop_peers(self._faulty_indices, should_kill=True)

    def _restart_phones(self, round_number: int) -> None:
        self._start_peers(self._faulty_indices, wait_until_ready=True)
        self._learners.start_learners(self._faulty_indices, last_fault_round=round_number)

    def _stop_peers(self, indices: list[int], should_kill: bool = False) -> None:
        self.traffic.record_before_restart(self._cluster.select_peers(indices))
        processes = [self._peer_processes.pop(index) for index in indices]
        for process in processes if should_kill else ():
            process.kill()
        stop_processes(processes, STOP_TIMEOUT_SECONDS)

    def _start_peers(self, indices: list[int], wait_until_ready: bool) -> None:
        if indices:
            start_cluster(self._cluster.select_peers(indices), wait_until_ready=wait_until_ready)
            self._peer_processes = dict(find_peer_processes(self._cluster)) | self._peer_processes

    def _check_minority(self, round_number: int) -> None:
        for peer in self._cluster.select_peers(self._faulty_indices).peers:
            if peer.create_client().get_status().last_final_round >= round_number:
                raise OperatorError(
                    f"peer {peer.index} reports round {round_number} as final while it is cut off"
                )

    def _check_peers(self) -> None:
        for index, process in self._peer_processes.items():
            if process.status() == psutil.STATUS_ZOMBIE:
                log_path = self._cluster.get_log_path(self._cluster.peers[index])
                raise OperatorError(f"peer {index} exited unexpectedly; see {log_path}")
