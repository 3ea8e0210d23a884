"""The course of one run: faults, then progress with a bare quorum, then recovery of all peers."""

import math
from collections.abc import Callable

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT
from tallynet.simulation.bounds import FaultBounds
from tallynet.simulation.budgets import check_quiet_round, enforce_budgets
from tallynet.simulation.chain import compute_minimum
from tallynet.simulation.churn import Churn
from tallynet.simulation.daily_cycle import DailyCycle
from tallynet.simulation.faults import FaultInjector
from tallynet.simulation.handover import Handover
from tallynet.simulation.late_voter import LateVoter
from tallynet.simulation.maintenance import Maintenance
from tallynet.simulation.offline_voters import OfflineVoters
from tallynet.simulation.partial_links import PartialLinks
from tallynet.simulation.recovery_checker import RecoveryChecker
from tallynet.simulation.redundancy import check_round_redundancy, wait_for_shares
from tallynet.simulation.retention import RetentionChecker
from tallynet.simulation.scenario import DiskModel, Workload
from tallynet.simulation.settings_orders import SettingsOperator
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.traffic import Traffic
from tallynet.simulation.violation import ViolationError

# Virtual seconds. A round may need an abort, a recovery of votes and a straggler timeout (30 s).
ROUND_TIMEOUT_SECONDS = 150.0
FAULT_FREE_ROUND_SECONDS = 30.0
PARTIAL_LINK_ROUND_SECONDS = 4 * ROUND_TIMEOUT_SECONDS  # each abort may find only one bad cell
CATCH_UP_TIMEOUT_SECONDS = 90.0
READ_TIMEOUT_SECONDS = 60.0
REPAIR_TIMEOUT_SECONDS = 150.0
MAX_ABORT_COUNT = 8  # in each phase after the last fault; joins, removals and wipes each cause one
_UNCHECKED_RECOVERY_SECONDS = 30.0
_BACKOFF_SECONDS = 900.0  # after which the pings and retries of a wait have their longest intervals


class Phases:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._scenario = simulation.scenario
        self._random = simulation.get_choice_log("phases")
        self._bounds = FaultBounds(simulation)
        self._retention = RetentionChecker(simulation)
        self._traffic = Traffic(simulation)
        self._cycle = DailyCycle(simulation)
        # A round may take days: a vote may just miss a visit, an abort may lose one whose voter is
        # asleep, and the round may wait for its participation target.
        self._sleep_seconds = 4 * self._scenario.sleep.day_seconds
        self._core = NO_PEERS
        RecoveryChecker(simulation)

    def run_scenario(self) -> None:
        simulation = self._simulation
        for peer in simulation.chain.get_acceptors(BOOTSTRAP_HEIGHT):
            node = simulation.nodes[peer]
            simulation.scheduler.call_later(self._random.random(), node.start_process)
        self._cycle.start_cycle()
        SettingsOperator(simulation).start_orders()
        if self._scenario.is_maintenance:
            Maintenance(simulation).run_scenario()
        elif self._scenario.is_churn:
            Churn(simulation).run_scenario()
        elif self._scenario.is_handover:
            Handover(simulation).run_scenario()
        elif self._scenario.is_fault_free:
            self._run_phase(self._run_without_faults, max_abort_count=0)
            self._run_phase(self._run_recovery_phase, max_abort_count=0)
            self._run_phase(self._run_offline_voter_phase, MAX_ABORT_COUNT)
            self._run_phase(self._run_late_voter_phase, MAX_ABORT_COUNT)
            if self._scenario.sleep.day_seconds:
                self._run_quiet_phase()
        elif self._scenario.disk_model is DiskModel.UNLIMITED_WIPES:
            self._run_phase(self._run_safety_phase, max_abort_count=math.inf)
            simulation.start_peers(simulation.nodes)
            simulation.scheduler.advance_time(_UNCHECKED_RECOVERY_SECONDS)
        else:
            self._run_phase(self._run_safety_phase, max_abort_count=math.inf)
            self._run_phase(self._run_liveness_phase, MAX_ABORT_COUNT)
            self._run_phase(self._run_recovery_phase, MAX_ABORT_COUNT)
            self._run_phase(self._run_offline_voter_phase, MAX_ABORT_COUNT)
            self._run_phase(self._run_partial_link_phase, MAX_ABORT_COUNT)

    def _run_phase(self, run_phase: Callable[[], None], max_abort_count: float) -> None:
        with enforce_budgets(self._simulation, max_abort_count):
            run_phase()

    def _wait_for_start_up(self) -> None:
        acceptors = self._simulation.chain.get_acceptors(BOOTSTRAP_HEIGHT)
        self._simulation.wait_for_catch_up(acceptors, CATCH_UP_TIMEOUT_SECONDS)

    def _run_without_faults(self) -> None:
        simulation = self._simulation
        self._wait_for_start_up()
        self._traffic.start_voting(self._scenario.round_count, self._scenario.workload)
        self._traffic.start_random_requests()
        for round_number in range(1, self._scenario.round_count + 1):
            timeout = FAULT_FREE_ROUND_SECONDS + self._sleep_seconds
            final_round = simulation.wait_for_round(round_number, timeout)
            if set(simulation.chain.get_acceptors(BOOTSTRAP_HEIGHT)) - final_round.counted.keys():
                raise ViolationError("fault_free", f"a vote is missing in {final_round.decision}")
        self._traffic.stop_random_requests()
        if simulation.count_marks()[Mark.MESSAGE_REFUSED]:
            raise ViolationError("fault_free", "a peer has refused a message for its sender's role")

    def _run_offline_voter_phase(self) -> None:
        timeout = ROUND_TIMEOUT_SECONDS + self._scenario.sleep.day_seconds  # for the target
        OfflineVoters(self._simulation, self._bounds, timeout).run_round()

    def _run_late_voter_phase(self) -> None:
        timeout = ROUND_TIMEOUT_SECONDS + self._scenario.sleep.day_seconds
        LateVoter(self._simulation, self._bounds, timeout).run_round()

    def _run_partial_link_phase(self) -> None:
        timeout = PARTIAL_LINK_ROUND_SECONDS + self._scenario.sleep.day_seconds
        PartialLinks(self._simulation, self._bounds, self._traffic, timeout).run_rounds()

    def _run_quiet_phase(self) -> None:
        """One peer votes, and half of the intermittent ones sleep, so the round stays open."""
        simulation = self._simulation
        voter = self._random.choice(list(simulation.registered))
        simulation.clients[voter].submit_vote(simulation.last_final_round + 1)
        simulation.wait_for_answers(FAULT_FREE_ROUND_SECONDS)
        phones = list(simulation.registered - simulation.chain.get_acceptors(BOOTSTRAP_HEIGHT))
        simulation.stop_peers(self._random.sample(phones, len(phones) // 2))
        simulation.scheduler.advance_time(_BACKOFF_SECONDS)
        check_quiet_round(simulation)

    def _run_safety_phase(self) -> None:
        simulation, scenario = self._simulation, self._scenario
        if self._random.random() < 0.8 or scenario.disk_model is DiskModel.FRESH_MAJORITY:
            self._wait_for_start_up()
        injector = FaultInjector(simulation, self._bounds)
        injector.start_faults()
        self._traffic.start_voting(scenario.round_count, scenario.workload)
        self._traffic.start_random_requests()
        self._wait_for_end_of_faults()
        self._traffic.stop_random_requests()
        injector.stop_faults()

    def _wait_for_end_of_faults(self) -> None:
        """A stored schedule runs for its recorded time, also if the rounds have become faster."""
        simulation, scenario, schedule = self._simulation, self._scenario, self._simulation.schedule
        if schedule.safety_seconds is not None:
            for _ in range(schedule.safety_seconds):
                simulation.scheduler.advance_time(1.0)
            return
        end_time, schedule.safety_seconds = simulation.scheduler.now + scenario.safety_seconds, 0
        while simulation.scheduler.now < end_time and (
            simulation.last_final_round < scenario.round_count
        ):
            schedule.safety_seconds += 1
            simulation.scheduler.advance_time(1.0)

    def _run_liveness_phase(self) -> None:
        """Only the core, a random set of peers that is just large enough, can communicate."""
        simulation = self._simulation
        if self._scenario.disk_model is DiskModel.FRESH_MAJORITY:  # it must not be cut off
            self._core = PeerSet.from_indices(simulation.nodes)
            simulation.start_peers(self._core)
        self._extend_core()
        simulation.hooks.add_note(f"liveness phase with the core {self._core}")
        for peer, node in simulation.nodes.items():
            if peer not in self._core:
                if self._random.random() < 0.5:
                    node.stop_process()
                simulation.cut_off_peers([peer]).is_buffering = self._random.random() < 0.2
        first_round = simulation.last_final_round + 1
        self._traffic.start_voting(first_round + 1, Workload())
        for round_number in (first_round, first_round + 1):
            self._wait_for_core_round(round_number)

    def _wait_for_core_round(self, round_number: int) -> None:
        def is_final() -> bool:
            self._extend_core()  # a membership change can raise the quorum
            return self._simulation.confirmations.last_confirmed_round >= round_number

        description = f"round {round_number} with the core {self._core}"
        timeout = ROUND_TIMEOUT_SECONDS + self._sleep_seconds
        self._simulation.wait_until(is_final, timeout, description)

    def _extend_core(self) -> None:
        simulation = self._simulation
        while (height := self._find_undecidable_height()) is not None:
            self._add_to_core(simulation.chain.get_epoch(height).registry.indices)
        while peers := self._bounds.find_needed_confirmers(self._core):
            self._add_to_core(peers)

    def _add_to_core(self, candidates: PeerSet) -> None:
        simulation = self._simulation
        peer = simulation.get_choice_log("core").choice(list(candidates - self._core))
        self._core |= PeerSet.from_indices([peer])
        simulation.hooks.add_note(f"peer {peer} is added to the core")
        for cut in [cut for cut in simulation.network.cuts if peer in cut.sources]:
            simulation.network.remove_cut(cut)
        simulation.nodes[peer].start_process()

    def _find_undecidable_height(self) -> int | None:
        """Return a height that the core has yet to pass, and for which it is no quorum.

        A phone has no decision that the acceptors could learn from it.
        """
        simulation = self._simulation
        known_heights = (
            simulation.chain.observe_process(process)
            for peer in self._core & simulation.registered
            if (process := simulation.nodes[peer].process) is not None and process.phone is None
        )
        heights = range(simulation.chain.epoch.height, max(known_heights, default=1) - 1, -1)
        height = next((h for h in heights if not self._bounds.can_decide(self._core, h)), None)
        return height or self._find_unconfirmable_height()

    def _find_unconfirmable_height(self) -> int | None:
        """A `Final` is confirmed under the registry and the settings that preceded it."""
        chain = self._simulation.chain
        decision = chain.finals.get(self._simulation.confirmations.last_confirmed_round + 1)
        if decision is None:
            return None
        epoch, peers = chain.get_epoch(decision.height), self._core
        has_new_quorum = epoch.settings.quorum_percent != chain.epoch.settings.quorum_percent
        if not (decision.expired_phones or has_new_quorum):
            return None
        quorum = compute_minimum(len(epoch.registry.members), epoch.settings.quorum_percent)
        has_quorum = len(peers & epoch.registry.indices) >= quorum
        if not (has_quorum and chain.is_decision_quorum(peers, epoch.height)):
            return epoch.height
        registered = chain.epoch.registry.indices  # later joins count under the old quorum too
        quorum = compute_minimum(len(registered), epoch.settings.quorum_percent)
        return chain.epoch.height if len(peers & registered) < quorum else None

    def _run_recovery_phase(self) -> None:
        simulation = self._simulation
        simulation.hooks.add_note("recovery phase")
        self._cycle.is_active = False
        for cut in list(simulation.network.cuts):
            simulation.network.remove_cut(cut)
        simulation.start_peers(simulation.nodes)
        simulation.wait_for_catch_up(simulation.nodes, CATCH_UP_TIMEOUT_SECONDS)
        rounds = range(1, simulation.last_final_round + 1)
        clients = [simulation.clients[peer] for peer in simulation.registered]
        for client in clients:
            client.cancel_requests()
            for round_number in rounds:
                client.read_round(round_number)
        for round_number in self._retention.list_recoverable_rounds():
            probes = range(simulation.chain.keyring.get_settings(round_number).probe_count)
            self._random.choice(clients).read_tally(round_number, probes)
        simulation.wait_for_answers(READ_TIMEOUT_SECONDS)
        wait_for_shares(simulation, REPAIR_TIMEOUT_SECONDS)
        for round_number in self._retention.list_recoverable_rounds():
            check_round_redundancy(simulation, round_number)
