"""Simulate phones that are online for a part of each day, and print the final rounds per day.

The protocol is the real one, in the simulator, with all of its checks. Servers are always online
and vote. Phones are outbound-only. Each night, a phone's process starts at a normally distributed
time and runs for a fixed time. A device votes after it has trained on the newest labels.
"""

import argparse
import functools
from random import Random

from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.decision import Abort
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation

HOUR_SECONDS = 3_600
DAY_SECONDS = 24 * HOUR_SECONDS
POLL_INTERVAL_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--phones", type=int, default=16)
    parser.add_argument("--online-hours", type=float, default=8, help="of a phone, each day")
    parser.add_argument("--deviation-hours", type=float, default=1, help="of its start time")
    parser.add_argument("--zones", type=int, default=1, help="evenly spaced time zones")
    parser.add_argument("--training-minutes", type=float, default=10)
    parser.add_argument("--days", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    peers = range(arguments.servers + arguments.phones)
    members = tuple(build_member(p, accepts_inbound=p < arguments.servers) for p in peers)
    genesis = build_genesis(Settings(probe_count=12, class_count=5), members)
    simulation = Simulation(Scenario(seed=arguments.seed, genesis=genesis, is_encoded=False))
    simulation.start_peers(peers)
    simulation.wait_for_catch_up(peers, HOUR_SECONDS)

    @functools.cache
    def draw_start_time(peer: int, day: int) -> float:
        mean_hours = 24 * day + 8 + 24 * (peer % arguments.zones) / arguments.zones
        random = Random(f"{arguments.seed} {peer} {day}")
        return random.gauss(mean_hours, arguments.deviation_hours) * HOUR_SECONDS

    def is_online(peer: int, time: float) -> bool:
        today = int(time // DAY_SECONDS)
        return peer < arguments.servers or any(
            0 <= time - draw_start_time(peer, day) < arguments.online_hours * HOUR_SECONDS
            for day in range(today - 2, today + 2)
        )

    quorum = simulation.chain.epoch.registry.compute_quorum(genesis.settings)
    quorum_seconds = 0
    vote_times: dict[tuple[int, int, int], float] = {}  # by peer, process start and round
    for time in range(0, arguments.days * DAY_SECONDS, POLL_INTERVAL_SECONDS):
        online_peers = {peer for peer in peers if is_online(peer, time)}
        quorum_seconds += POLL_INTERVAL_SECONDS * (len(online_peers) >= quorum)
        simulation.stop_peers(peer for peer in peers if peer not in online_peers)
        simulation.start_peers(sorted(online_peers))
        for process in simulation.list_processes():
            if process.peer.is_ready:
                round_number = process.peer.last_final_round + 1
                key = (process.index, process.start_count, round_number)
                if time >= vote_times.setdefault(key, time + arguments.training_minutes * 60):
                    vote_times[key] = float("inf")
                    simulation.clients[process.index].submit_vote(round_number)
        simulation.scheduler.advance_time(POLL_INTERVAL_SECONDS)

    abort_count = sum(isinstance(d.outcome, Abort) for d in simulation.chain.decisions)
    print(
        f"Simulated, per day: {simulation.last_final_round / arguments.days:.1f} final rounds, "
        f"{abort_count / arguments.days:.1f} aborts, "
        f"{quorum_seconds / HOUR_SECONDS / arguments.days:.1f} hours with a quorum online"
    )


if __name__ == "__main__":
    main()
