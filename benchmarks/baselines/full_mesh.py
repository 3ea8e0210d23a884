"""Baseline: every peer sends its vote to every other peer over plain TCP and tallies locally."""

import asyncio

import numpy as np

from benchmarks.baselines.bare_server import Connection, read_frame, write_frame
from benchmarks.baselines.coding import compute_labels, decode_vector, encode_vector
from benchmarks.baselines.experiment import PORT, Experiment


async def connect_mesh(experiment: Experiment, index: int) -> list[Connection]:
    """Return one connection to each other peer; the peer with the higher index connects."""
    get_host = experiment.network.get_host
    accepted: asyncio.Queue[Connection] = asyncio.Queue()
    server = await asyncio.start_server(
        lambda reader, writer: accepted.put_nowait((reader, writer)), get_host(index), PORT
    )
    await asyncio.to_thread(experiment.wait_for_start, 0)
    connections = await asyncio.gather(
        *(
            asyncio.open_connection(get_host(other), PORT, local_addr=(get_host(index), 0))
            for other in range(index)
        )
    )
    connections += [await accepted.get() for _ in range(index + 1, experiment.peer_count)]
    server.close()
    return connections


async def exchange_votes(experiment: Experiment, index: int) -> None:
    connections = await connect_mesh(experiment, index)
    labels = experiment.initial_labels
    for round_index in experiment.round_indices:
        await asyncio.to_thread(experiment.wait_for_submit, round_index, index)
        vote = experiment.votes[round_index][index]
        own_payload = encode_vector(vote, labels)
        for _, writer in connections:
            write_frame(writer, own_payload)
        payloads = await asyncio.gather(*(read_frame(reader) for reader, _ in connections))
        other_votes = [decode_vector(payload, labels) for payload in payloads]
        labels = compute_labels(np.stack([vote, *other_votes]))
        experiment.record_labels(round_index, index, labels)
    await asyncio.sleep(experiment.time_limit)  # the harness ends this process


if __name__ == "__main__":
    Experiment(__doc__, has_server=False).run_processes(
        lambda experiment, index: asyncio.run(exchange_votes(experiment, index))
    )
