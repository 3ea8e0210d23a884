"""A run in which servers are replaced while peers pause, restart and are cut off.

No disk is lost until its peer is removed. The operator confirms no loss, and discards each peer as
soon as any process reports its removal. So every label and every retained tally must survive.
"""

from functools import partial

from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.history import LabelsReply
from tallynet.protocol.messages.tallying import FragmentsReply
from tallynet.protocol.records.decision import Decision
from tallynet.simulation.node import Process
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import Workload, build_member
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.traffic import Traffic

_STEP_TIMEOUT_SECONDS = 300.0
_RESUBMISSION_INTERVAL_SECONDS = 5.0
_MAX_NEW_SERVER_COUNT = 6
_FAULT_SECONDS = (0.5, 2, 2, 10, 10, 40, 700)  # the last exceeds every timer of the protocol


class Handover:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._random = simulation.get_choice_log("handover")
        self._traffic = Traffic(simulation)
        self._old_peers: list[int] = []
        self._new_servers: list[int] = []
        self._submitter = 0
        self._fault_end_time = 0.0
        # A simulated copy is much shorter than a real one. Lost replies extend it.
        self._reply_loss_probability = 0.0

    def run_scenario(self) -> None:
        simulation, random = self._simulation, self._random
        simulation.wait_for_catch_up(simulation.nodes, _STEP_TIMEOUT_SECONDS)
        round_count = simulation.scenario.round_count * random.choice([1, 3])
        self._traffic.start_voting(round_count, Workload())
        simulation.wait_for_round(round_count, round_count * _STEP_TIMEOUT_SECONDS)
        self._draw_old_peers()
        simulation.hooks.on_send.insert(0, self._lose_replies)
        self._reply_loss_probability = random.choice([0, 0.7, 0.95, 1])
        self._join_servers()
        simulation.chain.on_decision.append(self._handle_decision)
        self._submitter = random.choice(list(simulation.registered))
        self._submit_removals()
        workload = Workload(max_vote_delay_seconds=random.choice([0.1, 5]))
        self._traffic.start_voting(round_count + random.choice([0, 3, 12]), workload)
        for _ in range(random.randint(1, 8)):
            simulation.scheduler.advance_time(random.expovariate(1 / 6))
            self._inject_fault()
        self._reply_loss_probability = 0
        simulation.scheduler.advance_time(max(0, self._fault_end_time - simulation.scheduler.now))
        simulation.wait_until(
            lambda: not set(self._old_peers).intersection(simulation.registered),
            _STEP_TIMEOUT_SECONDS,
            f"the removal of {self._old_peers}",
        )
        self._read_rounds()

    def _draw_old_peers(self) -> None:
        """Select some or all servers, and now and then an outbound-only peer."""
        random, members = self._random, self._simulation.scenario.genesis.members
        servers = [member.index for member in members if member.is_dialable]
        count = random.choice([1, len(servers), random.randint(1, len(servers))])
        self._old_peers = random.sample(servers, count)
        self._old_peers += [m.index for m in members if not m.is_dialable and random.random() < 0.2]

    def _join_servers(self) -> None:
        simulation, start = self._simulation, len(self._simulation.nodes)
        count = self._random.randint(1, _MAX_NEW_SERVER_COUNT)
        self._new_servers = list(range(start, start + count))
        for index in self._new_servers:
            simulation.add_node(build_member(index)).start_process()
        simulation.wait_for_catch_up(self._new_servers, _STEP_TIMEOUT_SECONDS)
        simulation.wait_for_catch_up(simulation.nodes, _STEP_TIMEOUT_SECONDS)

    def _submit_removals(self) -> None:
        """Repeat the batch as `membership submit` asks, until a decision has recorded it."""
        simulation = self._simulation
        if any(item.removals or item.accepted_removals for item in simulation.chain.decisions):
            return
        process = simulation.nodes[self._submitter].process
        is_ready = process is not None and process.is_active and process.peer.is_ready
        if process and is_ready and not process.peer.requests.get_status().pending_removals:
            simulation.hooks.add_note(f"peer {process.index} submits {self._old_peers}")
            simulation.request_removal(process, self._old_peers)
        elif process and is_ready:
            simulation.repeat_refused_removal(process, self._old_peers)
        simulation.scheduler.call_later(_RESUBMISSION_INTERVAL_SECONDS, self._submit_removals)

    def _handle_decision(self, decision: Decision) -> None:
        if decision.removals:
            self._simulation.scheduler.call_later(0, self._discard_removed_peers)

    def _discard_removed_peers(self) -> None:
        simulation = self._simulation
        simulation.stop_peers(sorted(simulation.chain.epoch.registry.removed))
        if self._random.random() < 0.3:
            simulation.hooks.add_note("all peers lose power")
            simulation.stop_peers(simulation.registered)
            simulation.start_peers(simulation.registered)

    def _inject_fault(self) -> None:
        simulation, random = self._simulation, self._random
        group = random.choice([self._old_peers, [self._submitter], self._new_servers])
        peers = random.sample(group, random.choice([1, random.randint(1, len(group))]))
        fault, seconds = random.choice(["pause", "restart", "cut"]), random.choice(_FAULT_SECONDS)
        simulation.hooks.add_note(f"fault {fault} at peers {peers} for {seconds} s")
        self._fault_end_time = max(self._fault_end_time, simulation.scheduler.now + seconds)
        call_later = partial(simulation.scheduler.call_later, seconds)
        if fault == "cut":
            call_later(simulation.network.remove_cut, simulation.cut_off_peers(peers))
        elif fault == "restart":
            simulation.stop_peers(peers)
            call_later(lambda: simulation.start_peers(set(peers) & set(simulation.registered)))
        else:
            for process in filter(None, (simulation.nodes[peer].process for peer in peers)):
                process.pause()
                call_later(process.resume)

    def _lose_replies(self, process: Process, _: int, frame: list[Message]) -> None:
        """Lose only copies of final rounds, so that rounds can continue."""
        if self._simulation.random.random() < self._reply_loss_probability:
            final = self._simulation.chain.finals[self._simulation.last_final_round]
            frame[:] = [
                message
                for message in frame
                if not (
                    isinstance(message, FragmentsReply) and message.subject_height <= final.height
                )
                and not (
                    isinstance(message, LabelsReply) and message.round_number < final.round_number
                )
            ]

    def _read_rounds(self) -> None:
        simulation, settings = self._simulation, self._simulation.scenario.genesis.settings
        simulation.wait_for_catch_up(simulation.registered, _STEP_TIMEOUT_SECONDS)
        last_round = simulation.last_final_round + 1
        self._traffic.start_voting(last_round, Workload())
        simulation.wait_for_round(last_round, _STEP_TIMEOUT_SECONDS)
        simulation.wait_for_catch_up(simulation.registered, _STEP_TIMEOUT_SECONDS)
        rounds = range(1, simulation.last_final_round + 1)
        clients = [simulation.clients[peer] for peer in simulation.registered]
        for client in clients:
            client.cancel_requests()
            for round_number in rounds:
                client.read_round(round_number)
        for round_number in rounds[-settings.retained_round_count :]:
            self._random.choice(clients).read_tally(round_number, range(settings.probe_count))
        simulation.wait_for_answers(_STEP_TIMEOUT_SECONDS)
        wait_for_shares(simulation, _STEP_TIMEOUT_SECONDS)
        check_redundancy(simulation)
