"""Vote in every round through each running peer of this host, and read the results."""

import argparse
import asyncio
import random

from benchmarks.hosts.api import (
    NO_REPLY,
    RETRY_DELAY_SECONDS,
    RecordingClient,
    build_argument_parser,
    open_clients,
)
from benchmarks.hosts.manifest import Network, read_manifest
from benchmarks.hosts.recorder import Recorder
from benchmarks.hosts.votes import Workload

VOTED_VARIANTS, CONFLICTING_VARIANT = (0, 2, 3), 1
EXTRA_REQUEST_PROBABILITY = 0.05  # of each kind, per peer and round
PREPARATION_SECONDS = 5.0
TALLY_ROW_COUNT = 300


class PeerLoad:
    def __init__(
        self, client: RecordingClient, workload: Workload, options: argparse.Namespace
    ) -> None:
        self._client = client
        self._workload = workload
        self._options = options
        self._timeout = options.request_timeout

    async def run_rounds(self) -> None:
        while (round_number := await self._wait_until_ready() + 1) <= self._options.last_round:
            generator = random.Random(f"{self._workload.seed} {round_number} {self._client.peer}")
            if await self._vote_until_final(round_number, generator):
                await self._read_results(round_number, generator)

    async def _wait_until_ready(self) -> int:
        """Return the peer's last final round."""
        while True:
            status, body, _ = await self._client.send_request("status")
            if status == 200 and body["state"] == "ready":
                return body["last_final_round"]
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _vote_until_final(self, round_number: int, generator: random.Random) -> bool:
        """Return False if the peer has stopped. Its next process may get a different vector."""
        options, client, variant = self._options, self._client, random.choice(VOTED_VARIANTS)
        start_time = options.start_time + (round_number - 1) * options.round_interval
        await self._sleep_until(start_time - PREPARATION_SECONDS)
        await client.send_request("metrics", round_number)
        vote = self._generate_vote(round_number, variant)
        await self._sleep_until(start_time)
        await asyncio.sleep(generator.uniform(0, options.vote_spread))
        if generator.random() < EXTRA_REQUEST_PROBABILITY:
            await self._submit_conflicting_vote(round_number + 1)
            await client.send_request("labels", round_number + 1)
        if random.random() < EXTRA_REQUEST_PROBABILITY:
            await self._submit_invalid_votes(round_number)
        should_repeat = generator.random() < EXTRA_REQUEST_PROBABILITY
        while True:
            status, *_ = await client.send_request(
                "vote", round_number, vote=vote, variant=variant, timeout=self._timeout
            )
            if status == 200 and generator.random() < EXTRA_REQUEST_PROBABILITY:
                await self._submit_conflicting_vote(round_number)
            if status == 200 and should_repeat:
                should_repeat = False
                continue
            timeout = self._timeout if status in (200, 409) else 0
            status, *_ = await client.send_request("labels", round_number, timeout=timeout)
            if status == 200:
                return True
            if NO_REPLY in (status, (await client.send_request("status")).status):
                return False
            if status == 503:
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _submit_conflicting_vote(self, round_number: int) -> None:
        vote = self._generate_vote(round_number, CONFLICTING_VARIANT)
        await self._client.send_request(
            "vote", round_number, vote=vote, variant=CONFLICTING_VARIANT, timeout=0
        )

    async def _submit_invalid_votes(self, round_number: int) -> None:
        """The slot is still empty, so a request that had an effect would change the tally."""
        vote = self._generate_vote(round_number, CONFLICTING_VARIANT)
        invalid_class = self._workload.class_count.to_bytes(4, "little")
        for operation, body, token in (
            ("vote_with_wrong_token", vote, "wrong"),
            ("vote_with_wrong_length", vote[:-4], None),
            ("vote_with_invalid_class", vote[:-4] + invalid_class, None),
        ):
            await self._client.send_request(operation, round_number, vote=body, token=token)

    async def _read_results(self, round_number: int, generator: random.Random) -> None:
        client = self._client
        await client.send_request("record", round_number)
        await client.send_request("metrics", round_number)
        if generator.random() < EXTRA_REQUEST_PROBABILITY:
            earlier_round = generator.randint(1, round_number)
            await client.send_request("labels", earlier_round)
            await client.send_request("record", earlier_round)
        if generator.random() < self._options.tally_probability:
            probe_count = self._workload.probe_count
            start = generator.choice([0, generator.randrange(probe_count)])
            stop = min(start + TALLY_ROW_COUNT, probe_count)
            await client.send_request("tally", round_number, start=start, stop=stop)

    def _generate_vote(self, round_number: int, variant: int) -> bytes:
        return self._workload.generate_vote(round_number, self._client.peer, variant).tobytes()

    async def _sleep_until(self, unix_time: float) -> None:
        await asyncio.sleep(max(0, unix_time - self._client.recorder.get_time()))


async def run_clients(
    network: Network, clients: dict[int, RecordingClient], options: argparse.Namespace
) -> None:
    peers = clients.keys() - network.learner_peers
    await asyncio.gather(
        *(PeerLoad(clients[p], network.workload, options).run_rounds() for p in peers)
    )


async def run_load(options: argparse.Namespace) -> None:
    manifest = read_manifest(options.share_directory)
    async with open_clients(manifest, Recorder(options.history_directory, "load")) as clients:
        await run_clients(manifest.network, clients, options)


def build_load_parser(description: str | None) -> argparse.ArgumentParser:
    parser = build_argument_parser(description)
    add = parser.add_argument
    add("--last-round", type=int, default=10**9, help="stop voting once this round is final")
    add("--vote-spread", type=float, default=3.0, help="longest random delay of a vote, seconds")
    add("--start-time", type=float, default=0.0, help="Unix time of the first vote of round 1")
    add("--round-interval", type=float, default=0.0, help="seconds between starts of rounds")
    add("--request-timeout", type=float, default=10.0, help="`timeout` of votes and label reads")
    add("--tally-probability", type=float, default=0.02, help="of a read, per peer and round")
    return parser


if __name__ == "__main__":
    asyncio.run(run_load(build_load_parser(__doc__).parse_args()))
