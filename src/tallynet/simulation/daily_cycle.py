"""Starts each intermittent peer once a day, and stops it soon after its vote is acknowledged."""

from tallynet.protocol.interface import VoteState
from tallynet.simulation.node import Node, Process
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.violation import ViolationError

MAX_VISIT_SECONDS = 30.0  # without an acknowledgement
_SILENT_STOP_PROBABILITY = 0.3


class DailyCycle:
    def __init__(self, simulation: Simulation) -> None:
        self.is_active = False
        self._simulation = simulation
        self._scheduler = simulation.scheduler
        self._sleep = simulation.scenario.sleep
        simulation.hooks.on_answer.append(self._handle_answer)

    def start_cycle(self) -> None:
        self.is_active = self._sleep.day_seconds > 0
        self._start_day()

    def _draw_fraction(self, event: str, node: Node) -> float:
        return self._simulation.get_choice_log(f"{event} of phone {node.index}").random()

    def _start_day(self) -> None:
        if self.is_active:
            self._scheduler.call_later(self._sleep.day_seconds, self._start_day)
            for node in self._simulation.nodes.values():
                if node.member.is_intermittent:
                    fraction = self._draw_fraction("start", node) * self._sleep.waking_fraction
                    delay = fraction * self._sleep.day_seconds
                    self._scheduler.call_later(delay, self._start_visit, node)

    def _start_visit(self, node: Node) -> None:
        if self.is_active and node.process is None:
            if self._draw_fraction("wipe", node) < self._sleep.wipe_probability:
                self._simulation.hooks.add_note(f"peer {node.index} loses its disk")
                self._simulation.wipe_peer(node.index)
            node.start_process()
        if node.process is not None:
            arguments = (node.process, self._simulation.confirmations.last_confirmed_round + 1)
            self._scheduler.call_later(MAX_VISIT_SECONDS, self._end_long_visit, *arguments)

    def _end_long_visit(self, process: Process, round_number: int) -> None:
        """Only a fault, or a vote from before a wipe, may keep a visitor's vote pending."""
        simulation = self._simulation
        answers = simulation.clients[process.index].answer_times
        is_answered = any((round_number, state.value) in answers for state in VoteState)
        is_excused = process.node.disk_loss_count or not simulation.scenario.is_fault_free
        is_open = round_number > simulation.last_final_round
        if self.is_active and process.is_running and is_open and not (is_answered or is_excused):
            detail = f"the vote of peer {process.index} has no answer after {MAX_VISIT_SECONDS} s"
            raise ViolationError("fault_free", detail)
        self._stop_process(process)

    def _handle_answer(self, process: Process, round_number: int, answer: str) -> None:
        is_open = round_number > self._simulation.last_final_round
        is_acknowledged = answer == VoteState.ACKNOWLEDGED.value
        if process.node.member.is_intermittent and is_open and is_acknowledged:
            delay = self._draw_fraction("stay", process.node) * self._sleep.max_stay_seconds
            self._scheduler.call_later(delay, self._stop_process, process)

    def _stop_process(self, process: Process) -> None:
        if self.is_active and process.is_running:
            node = process.node
            is_silent = self._draw_fraction("stop", node) < _SILENT_STOP_PROBABILITY
            self._simulation.network.transports[process.index].is_silent = is_silent
            node.stop_process(is_batch_kept=self._draw_fraction("stop", node) < 0.3)
