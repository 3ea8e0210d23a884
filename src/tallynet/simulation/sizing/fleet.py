"""Starts a simulated fleet and runs its rounds."""

import gc
from collections.abc import Callable
from random import Random

import numpy as np

from tallynet.protocol.genesis import Genesis
from tallynet.protocol.interface import Table, WriteBatch
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation.scenario import build_member
from tallynet.simulation.sizing.checks import check_round
from tallynet.simulation.sizing.cpu import CpuMeter
from tallynet.simulation.sizing.device import Device, Environment
from tallynet.simulation.sizing.link import Link
from tallynet.simulation.sizing.model import FleetModel, LinkClass, VoteGenerator
from tallynet.simulation.sizing.report import RoundReport, build_report
from tallynet.simulation.sizing.scheduler import BucketScheduler
from tallynet.simulation.sizing.sharing import share_results
from tallynet.simulation.sizing.transport import Wire
from tallynet.simulation.violation import ViolationError
from tallynet.tally.vector import compute_vector_digest

# The time between two rounds. Its traffic prepares the next round, and counts for the earlier one.
IDLE_SECONDS = 5.0
TIMEOUT_SECONDS = 600.0
_CONDITION_INTERVAL_SECONDS = 0.1


def simulate_fleet(
    model: FleetModel, generate_vote: VoteGenerator, on_report: Callable[[RoundReport], None]
) -> None:
    """Call `on_report` after each round. Raise `ViolationError` if a round is wrong or stalls."""
    meter, was_collecting = CpuMeter(), gc.isenabled()
    gc.disable()  # a collection traverses all peers, and would be charged to the one that runs
    try:
        with share_results(meter):
            fleet = _Fleet(model, meter, generate_vote)
            for round_number in range(1, model.round_count + 1):
                on_report(fleet.run_round(round_number, lost_count=0))
            if model.loss_percent:
                lost_count = model.peer_count * model.loss_percent // 100
                on_report(fleet.run_round(model.round_count + 1, lost_count))
    finally:
        if was_collecting:
            gc.enable()


def assign_links(model: FleetModel, random: Random) -> list[LinkClass]:
    """Return each peer's link, with the classes in proportion to their weights."""
    bounds = np.cumsum([link.weight for link in model.links])
    quantiles = (np.arange(model.peer_count) + 0.5) / model.peer_count
    links = [model.links[index] for index in bounds.searchsorted(quantiles * bounds[-1])]
    random.shuffle(links)
    return links


class _Fleet:
    def __init__(self, model: FleetModel, meter: CpuMeter, generate_vote: VoteGenerator) -> None:
        self._model = model
        self._generate_vote = generate_vote
        self._random = random = Random(model.seed)
        self._scheduler = BucketScheduler()
        self._wire = Wire(self._scheduler, model.is_loss_silent)
        self._acknowledged_count = self._voter_count = 0
        self._victims: list[Device] = []  # still to be lost in this round
        links = assign_links(model, random)
        members = tuple(build_member(index, link.uplink_kbps) for index, link in enumerate(links))
        genesis = Genesis(model.settings, b"", members)
        self._environment = Environment(model, genesis, self._wire, meter, self._count_vote)
        self._devices = [
            Device(self._environment, member, Link(link), random.getrandbits(128))
            for member, link in zip(members, links, strict=True)
        ]
        self._wire.transports = [device.transport for device in self._devices]
        self._wait_for_devices(lambda device: device.peer.is_ready, "the start-up")

    def run_round(self, round_number: int, lost_count: int) -> RoundReport:
        self._release_memory(round_number)
        pool_size = min(self._model.vote_pool_size, self._model.peer_count)
        vectors = [self._generate_vote(round_number, index) for index in range(pool_size)]
        votes = [Vote(vector, compute_vector_digest(vector)) for vector in vectors]
        self._wire.traffic.clear()
        for device in self._devices:
            device.cpu_seconds = 0.0
            device.transport.reset_counters()
        voters = self._apply_churn(round_number)
        self._victims = self._random.sample(voters, lost_count)
        self._acknowledged_count, self._voter_count = 0, len(voters)
        start_time = self._scheduler.now
        clients = {
            device: device.submit_vote(round_number, votes[device.index % pool_size])
            for device in voters
        }
        self._wait_for_devices(lambda d: clients[d].labels is not None, f"round {round_number}")

        survivors = {d: client for d, client in clients.items() if d.transport.is_running}
        record = next(iter(survivors)).peer.get_record(round_number)
        assert record is not None
        check_round({d.index: client for d, client in clients.items()}, record.participants)
        return build_report(record, survivors, self._wire.traffic, start_time)

    def _apply_churn(self, round_number: int) -> list[Device]:
        """Exchange the sleeping devices, and return the others once they have caught up."""
        if count := int(self._model.peer_count * self._model.churn_percent / 100):
            offline_devices = set(self._random.sample(self._devices, count))
            for device in self._devices:
                if device in offline_devices and device.transport.is_running:
                    device.transport.stop()
                elif device not in offline_devices and not device.transport.is_running:
                    device.resume()
            self._wait_for_devices(
                lambda device: device.peer.last_final_round == round_number - 1, "the catch-up"
            )
        return [device for device in self._devices if device.transport.is_running]

    def _count_vote(self) -> None:
        self._acknowledged_count += 1
        percent = self._model.loss_acknowledged_percent
        if 100 * self._acknowledged_count >= percent * self._voter_count:
            while self._victims:
                self._victims.pop().transport.stop()

    def _wait_for_devices(self, is_done: Callable[[Device], bool], description: str) -> None:
        """Run until every running device is done, and then for `IDLE_SECONDS`."""
        deadline = self._scheduler.now + TIMEOUT_SECONDS
        for device in self._devices:
            while device.transport.is_running and not is_done(device):
                if self._scheduler.now >= deadline:
                    raise ViolationError(
                        "liveness",
                        f"{description} has not ended after {TIMEOUT_SECONDS:g} simulated seconds;"
                        f" peer {device.index}: {device.peer.get_status().progress.reason}",
                    )
                self._scheduler.advance_time(_CONDITION_INTERVAL_SECONDS)
        self._scheduler.advance_time(IDLE_SECONDS)

    def _release_memory(self, round_number: int) -> None:
        """Drop what only a read of an old tally needs, and the earlier rounds' shared results."""
        for device in self._devices:
            truncations = {Table.FRAGMENT: device.storage.get_height(), Table.VOTE: round_number}
            device.storage.apply_batch(WriteBatch({}, truncations))
        self._environment.shared_rows.clear()
        self._environment.meter.clear_round_caches()
        gc.collect()
