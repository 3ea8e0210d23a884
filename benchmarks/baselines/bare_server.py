"""Baseline: one bare asyncio server tallies all votes. Plain TCP, no framework, no disk writes."""

import asyncio

import numpy as np

from benchmarks.baselines.coding import compute_labels, decode_vector, encode_vector
from benchmarks.baselines.experiment import PORT, Experiment
from benchmarks.harness.workload import PROBE_COUNT

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def write_frame(writer: asyncio.StreamWriter, payload: bytes) -> None:
    writer.write(len(payload).to_bytes(4) + payload)


async def read_frame(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(int.from_bytes(await reader.readexactly(4)))


async def serve_rounds(experiment: Experiment) -> None:
    accepted: asyncio.Queue[Connection] = asyncio.Queue()
    server = await asyncio.start_server(
        lambda reader, writer: accepted.put_nowait((reader, writer)),
        experiment.network.get_host(experiment.peer_count),
        PORT,
        backlog=experiment.peer_count,
    )
    connections = [await accepted.get() for _ in range(experiment.peer_count)]
    votes = np.empty((experiment.peer_count, PROBE_COUNT), np.uint16)
    labels = experiment.initial_labels

    async def receive_vote(row: int) -> None:
        votes[row] = decode_vector(await read_frame(connections[row][0]), labels)

    for _ in experiment.round_indices:
        await asyncio.gather(*map(receive_vote, range(experiment.peer_count)))
        previous_labels, labels = labels, compute_labels(votes)
        payload = encode_vector(labels, previous_labels)
        for _, writer in connections:
            write_frame(writer, payload)
    await server.serve_forever()


async def submit_votes(experiment: Experiment, index: int) -> None:
    experiment.wait_for_start(0)
    reader, writer = await asyncio.open_connection(
        experiment.network.get_host(experiment.peer_count),
        PORT,
        local_addr=(experiment.network.get_host(index), 0),
    )
    labels = experiment.initial_labels
    for round_index in experiment.round_indices:
        experiment.wait_for_submit(round_index, index)
        vote = experiment.votes[round_index][index]
        write_frame(writer, encode_vector(vote, labels))
        labels = decode_vector(await read_frame(reader), labels)
        experiment.record_labels(round_index, index, labels)
    await asyncio.sleep(experiment.time_limit)  # the harness ends this process


if __name__ == "__main__":
    Experiment(__doc__).run_processes(
        run_client=lambda experiment, index: asyncio.run(submit_votes(experiment, index)),
        run_server=lambda experiment: asyncio.run(serve_rounds(experiment)),
    )
