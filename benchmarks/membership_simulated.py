"""Simulate a batch of joins, then one of removals, each during a round that loses its proposer.

The protocol is the real one, with all of the simulator's checks. Links have latency but no rate.
The peers share one verification of each signature. 70% of the joining peers are outbound-only.
"""

import argparse
import contextlib
import functools
import time
from collections import Counter
from collections.abc import Iterator
from unittest import mock

from msgspec.structs import replace

from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.frames import encode_messages
from tallynet.protocol.records import keyring
from tallynet.protocol.records.signatures import verify_change
from tallynet.simulation.node import Process
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation

TIMEOUT_SECONDS = 600  # virtual


def build_certificate(index: int) -> Member:
    member = build_member(index, accepts_inbound=index % 10 < 3)
    return replace(member, public_key=bytes(32), host="device.example")


@contextlib.contextmanager
def measure_step(simulation: Simulation, name: str) -> Iterator[None]:
    sent_bytes: Counter[int] = Counter()
    largest_frame_bytes = 0

    def count_frame(process: Process, _: int, frame: list[Message]) -> None:
        nonlocal largest_frame_bytes
        sent_bytes[process.index] += (size := len(encode_messages(frame)))
        largest_frame_bytes = max(largest_frame_bytes, size)

    start_time, start_cpu_seconds = simulation.scheduler.now, time.process_time()
    start_height = simulation.chain.epoch.height
    simulation.hooks.on_send.append(count_frame)
    yield
    simulation.hooks.on_send.remove(count_frame)
    print(
        f"{name}: {simulation.scheduler.now - start_time:.0f} virtual s, "
        f"{simulation.chain.epoch.height - start_height} decisions, "
        f"{len(simulation.registered)} registered; "
        f"sent KB {sent_bytes.total() / len(sent_bytes) / 1e3:.0f} mean, "
        f"{max(sent_bytes.values()) / 1e3:.0f} max; "
        f"largest frame {largest_frame_bytes / 1e3:.0f} KB; "
        f"{time.process_time() - start_cpu_seconds:.0f} s of CPU in all",
        flush=True,
    )


def list_voters(simulation: Simulation) -> list[int]:
    return [p.index for p in simulation.list_processes() if p.index in simulation.registered]


def submit_votes(simulation: Simulation, peers: list[int]) -> None:
    for peer in peers:
        simulation.clients[peer].submit_vote(simulation.last_final_round + 1)


def run_round(simulation: Simulation) -> None:
    with measure_step(simulation, "round"):
        submit_votes(simulation, voters := list_voters(simulation))
        final_round = simulation.wait_for_round(simulation.last_final_round + 1, TIMEOUT_SECONDS)
        simulation.wait_for_catch_up(voters, TIMEOUT_SECONDS)
    print(f"  {len(final_round.counted)} participants, {len(voters)} running peers")


def start_round_and_stop_proposer(simulation: Simulation) -> None:
    submit_votes(simulation, list_voters(simulation))
    epoch = simulation.chain.epoch
    simulation.stop_peers([next(epoch.layout.iterate_proposers(epoch.height))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=500, help="in the genesis")
    parser.add_argument("--joins", type=int, default=2_000)
    arguments = parser.parse_args()
    members = tuple(map(build_member, range(arguments.peers)))
    genesis = build_genesis(Settings(probe_count=12, class_count=5), members)
    simulation = Simulation(Scenario(seed=0, genesis=genesis, is_encoded=False))
    simulation.start_peers(range(arguments.peers))
    simulation.wait_for_catch_up(range(arguments.peers), TIMEOUT_SECONDS)
    run_round(simulation)

    joiners = range(arguments.peers, arguments.peers + arguments.joins)
    with measure_step(simulation, "joins"):
        start_round_and_stop_proposer(simulation)
        for peer in joiners:
            simulation.add_node(build_certificate(peer)).start_process()
        simulation.wait_for_catch_up(joiners, TIMEOUT_SECONDS)
    run_round(simulation)

    with measure_step(simulation, "removals"):
        start_round_and_stop_proposer(simulation)
        simulation.request_removal(simulation.list_processes()[0], joiners)
        simulation.wait_until(
            lambda: len(simulation.registered) == arguments.peers, TIMEOUT_SECONDS, "the removal"
        )
        simulation.wait_for_catch_up(list_voters(simulation), TIMEOUT_SECONDS)
    simulation.stop_peers(joiners)
    run_round(simulation)


if __name__ == "__main__":
    with mock.patch.object(keyring, "verify_change", functools.cache(verify_change)):
        main()
