"""After the load has ended, read every final round again from each peer of this host."""

import asyncio
import itertools
import random
from pathlib import Path

from benchmarks.hosts.api import (
    TALLYNET_COMMAND,
    RecordingClient,
    build_argument_parser,
    open_clients,
)
from benchmarks.hosts.load import TALLY_ROW_COUNT
from benchmarks.hosts.logs import record_log_errors
from benchmarks.hosts.manifest import get_peer_directory, read_manifest
from benchmarks.hosts.recorder import Recorder

TIMEOUT_SECONDS = 60
CONCURRENT_TALLY_READ_COUNT = 4


async def read_rounds(client: RecordingClient) -> int:
    """Return the peer's last final round, or 0 if it does not answer."""
    status, body, _ = await client.send_request("status")
    last_round = body["last_final_round"] if status == 200 else 0
    for round_number in range(1, last_round + 1):
        await client.send_request("labels", round_number, timeout=TIMEOUT_SECONDS)
        await client.send_request("record", round_number, timeout=TIMEOUT_SECONDS)
    return last_round


async def read_decisions(clients: list[RecordingClient]) -> None:
    """Read the genesis and each decision from two random peers, until neither has the height."""
    for height in itertools.count():
        replies = [
            await client.send_request("decision" if height else "genesis", height)
            for client in random.choices(clients, k=2)
        ]
        if all(reply.status != 200 for reply in replies):
            return


async def read_back(
    share_directory: Path, history_directory: Path, host_index: int = 0, host_count: int = 1
) -> None:
    manifest, recorder = read_manifest(share_directory), Recorder(history_directory, "read_back")
    workload, semaphore = manifest.network.workload, asyncio.Semaphore(CONCURRENT_TALLY_READ_COUNT)
    async with open_clients(manifest, recorder) as clients:
        peers = sorted(clients.keys() - manifest.network.leaving_peers)
        last_rounds = await asyncio.gather(*(read_rounds(clients[peer]) for peer in peers))
        running_peers = [peer for peer, number in zip(peers, last_rounds, strict=True) if number]

        async def read_tally(round_number: int) -> None:
            """Read the first rows, and all rows of every tenth round."""
            stop = TALLY_ROW_COUNT if round_number % 10 else workload.probe_count
            async with semaphore:
                await clients[random.choice(running_peers)].send_request(
                    "tally", round_number, stop=stop, timeout=TIMEOUT_SECONDS
                )

        rounds = range(1 + host_index, max(last_rounds) + 1, host_count)
        await asyncio.gather(*map(read_tally, rounds))
        await read_decisions([clients[peer] for peer in running_peers])
        for peer in clients.keys() & manifest.network.leaving_peers:
            await clients[peer].send_request("status")
    await record_log_errors(share_directory, manifest, recorder)
    directories = [get_peer_directory(share_directory, peer) for peer in running_peers]
    command = [
        *TALLYNET_COMMAND,
        "audit",
        *directories,
        "--round",
        str(max(rounds, default=max(last_rounds))),
    ]
    if status := await (await asyncio.create_subprocess_exec(*command)).wait():
        await recorder.commit_event("exit", role="audit", peer=running_peers[0], status=status)


if __name__ == "__main__":
    parser = build_argument_parser(__doc__)
    parser.add_argument("--host-count", type=int, default=1, help="hosts that share the tallies")
    parser.add_argument("--host-index", type=int, default=0, help="from 0")
    asyncio.run(read_back(**vars(parser.parse_args())))
