"""Starts a simulated fleet and runs its rounds."""

import gc
from collections.abc import Callable
from random import Random

from tallynet.protocol.genesis import Genesis
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation.sizing import schedule
from tallynet.simulation.sizing.checks import check_round
from tallynet.simulation.sizing.cpu import CpuMeter
from tallynet.simulation.sizing.device import ClientRound, Device, Environment
from tallynet.simulation.sizing.injector import Injector
from tallynet.simulation.sizing.link import Link
from tallynet.simulation.sizing.model import FleetModel, VoteGenerator
from tallynet.simulation.sizing.report import Observation, RoundReport, build_report
from tallynet.simulation.sizing.scheduler import BucketScheduler
from tallynet.simulation.sizing.sharing import share_results
from tallynet.simulation.sizing.trace import Tracer
from tallynet.simulation.sizing.transport import Wire
from tallynet.simulation.violation import ViolationError
from tallynet.tally.vector import compute_vector_digest

# The time between two rounds. Its traffic prepares the next round, and counts for the earlier one.
IDLE_SECONDS = 5.0
TIMEOUT_SECONDS = 600.0
_CONDITION_INTERVAL_SECONDS = 0.1


def simulate_fleet(
    model: FleetModel,
    generate_vote: VoteGenerator,
    on_report: Callable[[RoundReport], None],
    tracer: Tracer | None = None,
) -> None:
    """Call `on_report` after each round. Raise `ViolationError` if a round is wrong or stalls."""
    meter, was_collecting = CpuMeter(), gc.isenabled()
    gc.disable()  # a collection traverses all peers, and would be charged to the one that runs
    try:
        with share_results(meter):
            fleet = _Fleet(model, meter, generate_vote, tracer)
            for round_number in range(1, model.round_count + 1):
                on_report(fleet.run_round(round_number))
    finally:
        if was_collecting:
            gc.enable()


class _Fleet:
    def __init__(
        self,
        model: FleetModel,
        meter: CpuMeter,
        generate_vote: VoteGenerator,
        tracer: Tracer | None,
    ) -> None:
        self._model = model
        self._generate_vote = generate_vote
        # The schedule has its own generator, so that it is the same for any protocol.
        self._random = random = Random(model.seed)
        self._scheduler = BucketScheduler()
        wire = Wire(self._scheduler, Random(f"wire {model.seed}"), model.packet_loss_percent / 100)
        links = schedule.assign_links(model, random)
        genesis = Genesis(model.settings, b"", schedule.build_members(model, links, random))
        self._environment = Environment(model, genesis, wire, meter, self._count_answer, tracer)
        self._devices = [
            Device(self._environment, member, Link(link), random.getrandbits(128))
            for member, link in zip(genesis.members, links, strict=True)
        ]
        wire.transports = [device.transport for device in self._devices]
        self._injector = Injector(self._scheduler, self._devices)
        self._offline_peers: set[int] = set()
        self._clients: dict[int, ClientRound] = {}
        self._unanswered: set[int] = set()
        self._acknowledged_count = 0
        self._wait_for_devices(lambda device: device.peer.is_ready, "the start-up")
        self._scheduler.advance_time(IDLE_SECONDS)

    def run_round(self, round_number: int) -> RoundReport:
        model, injector, scheduler = self._model, self._injector, self._scheduler
        self._release_memory()
        for device in self._devices:
            device.cpu_seconds = 0.0
            device.transport.reset_counters()
        scheduler.advance_time(dict(model.round_delays).get(round_number, 0.0))
        self._apply_churn(round_number)
        start_time = scheduler.now
        self._start_round(round_number)
        clients = self._clients
        self._wait_for_devices(
            lambda device: clients[device.index].labels is not None,
            f"round {round_number}",
            TIMEOUT_SECONDS + model.voting_seconds,
        )
        injector.trigger_faults(100)
        observation = Observation(
            start_time,
            scheduler.now,
            injector.last_recovery_time,
            clients,
            set(injector.disturbed),
            injector.affected | injector.isolated,
        )
        scheduler.advance_time(IDLE_SECONDS)

        reader = next(peer for peer, client in clients.items() if client.labels is not None)
        record = self._devices[reader].peer.get_record(round_number)
        assert record is not None
        check_round(clients, record.participants, record.attempt)
        present = [self._devices[peer] for peer in clients if peer not in injector.lost]
        milestones = self._environment.milestones.get_times(round_number, record.height)
        return build_report(record, observation, present, milestones)

    def _start_round(self, round_number: int) -> None:
        model, injector, now = self._model, self._injector, self._scheduler.now
        pool_size = min(model.vote_pool_size, model.peer_count)
        vectors = [self._generate_vote(round_number, index) for index in range(pool_size)]
        votes = [Vote(vector, compute_vector_digest(vector)) for vector in vectors]
        voters = sorted(set(range(model.peer_count)) - self._offline_peers - injector.lost)
        times = schedule.draw_submit_times(model, voters, self._random)
        faults = schedule.draw_faults(model, round_number, times, injector.isolated, self._random)
        injector.start_round(faults)
        self._clients = {
            peer: ClientRound(round_number, votes[peer % pool_size], now + offset)
            for peer, offset in times.items()
        }
        self._unanswered, self._acknowledged_count = set(voters), 0
        if (tracer := self._environment.tracer) is not None:
            tracer.round_number, tracer.origin_time = round_number, now + model.voting_seconds
        for peer, client in self._clients.items():
            self._devices[peer].start_round(client)

    def _apply_churn(self, round_number: int) -> None:
        """Exchange the sleeping devices, and wait until the others have caught up."""
        if count := int(self._model.peer_count * self._model.churn_percent / 100):
            candidates = sorted(set(range(self._model.peer_count)) - self._injector.affected)
            previous = self._offline_peers
            self._offline_peers = set(self._random.sample(candidates, count))
            for peer in sorted(self._offline_peers - previous):
                self._devices[peer].stop_process(self._model.is_churn_silent)
            for peer in sorted(previous - self._offline_peers):
                self._devices[peer].resume_process()
            self._wait_for_devices(
                lambda device: device.peer.last_final_round == round_number - 1, "the catch-up"
            )
            self._scheduler.advance_time(IDLE_SECONDS)

    def _count_answer(self, peer: int, client: ClientRound) -> None:
        """100% is reached once every peer without a fault has an answer."""
        if self._clients.get(peer) is client:
            self._unanswered.discard(peer)
            self._acknowledged_count += client.acknowledgement_time is not None
            is_complete = self._unanswered <= self._injector.affected
            percent = 100 * self._acknowledged_count / len(self._clients)
            self._injector.trigger_faults(100 if is_complete else percent)

    def _wait_for_devices(
        self, is_done: Callable[[Device], bool], description: str, timeout: float = TIMEOUT_SECONDS
    ) -> None:
        """Run until some device is done, and every one that is awake and has no fault."""
        deadline = self._scheduler.now + timeout
        absent = self._offline_peers | self._injector.lost
        pending = [device for device in self._devices if device.index not in absent]
        device_count = len(pending)
        while True:
            self._scheduler.advance_time(_CONDITION_INTERVAL_SECONDS)
            pending = [device for device in pending if not is_done(device)]
            late = next((d for d in pending if d.index not in self._injector.affected), None)
            if late is None and len(pending) < device_count:
                return
            if self._scheduler.now >= deadline:
                late = late or pending[0]
                raise ViolationError(
                    "liveness",
                    f"{description} has not ended after {timeout:g} simulated seconds;"
                    f" peer {late.index}: {late.peer.get_status().progress.reason}",
                )

    def _release_memory(self) -> None:
        self._environment.shared_rows.clear()
        self._environment.meter.clear_round_caches()
        gc.collect()
