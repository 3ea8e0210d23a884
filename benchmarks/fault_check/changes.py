"""The operator, who changes the network with the real commands while the faults go on."""

import asyncio
import csv
import hashlib
import itertools
import shutil
import signal
from collections.abc import Callable, Coroutine
from pathlib import Path

import aiohttp

from benchmarks.fault_check.fleet import NEXT_RELEASE, RETAINED_ROUND_COUNTS, Fleet
from benchmarks.fault_check.java_phones import JavaPhone, compile_classes
from benchmarks.fault_check.phones import Phone
from benchmarks.fault_check.voter_protocol import read_ticket_voter
from benchmarks.harness.cluster import get_peer_directory

MEAN_INTERVAL_SECONDS = 2


class Operator:
    def __init__(
        self,
        fleet: Fleet,
        sessions: list[aiohttp.ClientSession],
        start_task: Callable[[Coroutine], asyncio.Task],
    ) -> None:
        self._fleet, self._sessions, self._start_task = fleet, sessions, start_task
        self._random, self._serials = fleet.create_random("operator"), itertools.count(1)
        self._directory = fleet.cluster_directory
        self._spare_servers = list(fleet.scenario.spare_servers)
        self._restarts: asyncio.Task | None = None
        self._removals: dict[int, Path] = {}
        self._tasks: list[tuple[Path, int, int]] = []
        self.phones: list[int] = []
        self.java_phones: list[int] = []
        self.is_stopping = False

    async def run_changes(self) -> None:
        """Each kind of change has its turn, in a random order."""
        names = self._fleet.scenario.changes
        for name in itertools.cycle(self._random.sample(names, len(names))):
            await asyncio.sleep(self._random.uniform(0, 2 * MEAN_INTERVAL_SECONDS))
            if self.is_stopping:
                break
            await getattr(self, name)()
        if self._restarts:
            await self._restarts

    async def finish_removals(self) -> None:
        while self._list_pending_removals():
            await self._submit_removals()
            await asyncio.sleep(1)

    async def set_settings(self) -> None:
        """A unique straggler timeout identifies the order."""
        random, seconds = self._random, 1.5 + next(self._serials) / 1024
        choices = {
            "--retained-rounds": random.choice(RETAINED_ROUND_COUNTS),
            "--quorum-percent": random.choice([60, 60, 65]),
            "--expire-after-rounds": random.choice([1, 2, 3]),
        }
        options = itertools.chain(*random.sample(list(choices.items()), random.randint(0, 2)))
        order = ["straggler_timeout_seconds", seconds]
        await self._run_order("settings set", "--straggler-timeout", seconds, *options, order=order)

    async def publish_task(self) -> None:
        """A quarter of the orders return to an earlier task."""
        random, scenario = self._random, self._fleet.scenario
        if not self._tasks or random.random() < 0.75:
            path = self._fleet.directory / f"task-{next(self._serials)}"
            path.write_bytes(random.randbytes(random.choice([20, 5_000, 400_000])))
            probe_count = int(scenario.probe_count * random.choice([1, 0.5, 1.2]))
            class_count = random.choice(
                [scenario.class_count, 70_000, max(256, scenario.phone_count)]
            )
            self._tasks.append((path, probe_count, class_count))
        else:
            self._tasks.append(random.choice(self._tasks))
        path, probe_count, class_count = self._tasks[-1]
        order = ["task_file_digest", hashlib.sha256(path.read_bytes()).hexdigest()]
        sizes = "--probes", probe_count, "--classes", class_count
        await self._run_order("task publish", path, *sizes, order=order)

    async def publish_list(self) -> None:
        await self._run_order("gateway publish")

    async def upgrade(self) -> None:
        """Begin the restarts with the next release; after them, raise the cluster version."""
        chain = self._fleet.chain
        self._restarts = self._restarts or self._start_task(self._restart_with_next_release())
        orders = [order for order in chain.orders.values() if "cluster_version" in order.changes]
        if self._restarts.done() and all(order.state == "refused" for order in orders):
            order = ["cluster_version", chain.first_settings["cluster_version"] + 1]
            await self._run_order("cluster upgrade", release=NEXT_RELEASE, order=order)

    async def replace_server(self) -> None:
        """Start a spare server. Once it has joined, remove any other."""
        fleet = self._fleet
        if self._list_pending_removals():
            await self._submit_removals()
        elif len(servers := fleet.list_servers()) > fleet.scenario.server_count:
            await self._remove_peer(self._random.choice(servers))
        elif self._spare_servers:
            async with fleet.hold_peers([self._spare_servers.pop(0)]) as peers:
                for peer in peers:
                    await self._renew_certificate(peer)
                await fleet.start_peers(peers)

    async def rotate_key(self) -> None:
        """It would void pending joins and removals. Afterwards, the old key must remove nobody."""
        fleet, directory = self._fleet, self._directory
        joined = fleet.chain.registered.union(
            *(d.joined | d.registered for d in fleet.chain.decisions)
        )
        voters = {*fleet.started_peers, *self.phones, *self.java_phones}
        if self._list_pending_removals() or not voters <= joined:
            return
        old_directory = fleet.directory / f"operator-{next(self._serials)}"
        shutil.copytree(directory, old_directory, ignore=shutil.ignore_patterns("peers"))
        path = old_directory.with_suffix(".json")
        if not await fleet.run_command("keys", "rotate", directory, "--output", path):
            return
        options = path, "--timeout", 10
        while not await fleet.run_command("keys", "submit", self._select_server(), *options):
            if "network has applied" in fleet.last_output:  # it fails for a withdrawn order too
                break
            await asyncio.sleep(1)
        peer = self._random.choice(fleet.list_servers())
        if await fleet.run_command("membership", "revoke", old_directory, peer, "--output", path):
            await fleet.run_command("membership", "submit", self._select_server(), *options)

    async def start_java_phones(self) -> None:
        async def issue_ticket(public_key: str) -> bytes:
            while not (ticket := await self._sign_ticket(public_key)):
                await asyncio.sleep(1)
            self.java_phones.append(read_ticket_voter(ticket))
            self._fleet.recorder.add_event("new_phone", voter=self.java_phones[-1])
            return ticket

        await compile_classes(self._fleet)
        for index in range(self._fleet.scenario.java_phone_count):
            phone = JavaPhone(self._fleet, index, issue_ticket)
            self._start_task(phone.run_processes())
            await phone.has_ticket.wait()

    async def import_phones(self, count: int = 2) -> None:
        """Repeat the command until it succeeds."""
        phones = [Phone(self._fleet, self._sessions) for _ in range(count)]
        keys, output = self._fleet.directory / "keys.txt", self._fleet.directory / "voters.csv"
        keys.write_text("".join(f"{phone.public_key}\n" for phone in phones))
        while not await self._run_order("gateway import", keys, "--output", output):
            await asyncio.sleep(1)
        rows = csv.DictReader(output.read_text().splitlines())
        voters = {row["public_key"]: int(row["voter"]) for row in rows}
        self._fleet.recorder.add_event("import", voters=list(voters.values()))
        for phone in phones:
            self._start_phone(phone, voters[phone.public_key])

    async def issue_ticket(self) -> None:
        phone = Phone(self._fleet, self._sessions)
        if ticket := await self._sign_ticket(phone.public_key):
            self._start_phone(phone, read_ticket_voter(ticket), ticket)

    async def remove_phone(self) -> None:
        if self._list_pending_removals():
            await self._submit_removals()
        elif phones := sorted(self._fleet.chain.registered.intersection(self.phones)):
            await self._remove_peer(self._random.choice(phones))

    async def _sign_ticket(self, public_key: str) -> bytes | None:
        path = self._fleet.directory / "ticket.bin"
        arguments = self._directory, public_key, "--output", path
        is_signed = await self._fleet.run_command("gateway", "ticket", *arguments)
        return path.read_bytes() if is_signed else None

    async def _renew_certificate(self, peer: int) -> None:
        """A rotation may have voided the one that the spare server has."""
        fleet, path = self._fleet, self._fleet.directory / "certificate.json"
        request = (peer_path := fleet.volumes[peer].path) / "request.json"
        await fleet.run_command("membership", "sign", self._directory, request, "--output", path)
        await fleet.run_command("membership", "install", peer_path, path)

    async def _restart_with_next_release(self) -> None:
        fleet = self._fleet
        old_peers = sorted(fleet.volumes.keys() - set(fleet.scenario.running_phones))
        while old_peers:
            fleet.set_release(peer := old_peers.pop(0), NEXT_RELEASE)
            if peer in fleet.started_peers:
                async with fleet.maintenance_lock, fleet.hold_peers([peer]) as held:
                    await fleet.stop_peers(held, signal.SIGTERM, spares_workers=True)
                    await fleet.start_peers(held)
                old_peers += [] if held else [peer]
                await asyncio.sleep(1)

    def _start_phone(self, phone: Phone, voter: int, ticket: bytes = b"") -> None:
        self.phones.append(voter)
        self._fleet.recorder.add_event("new_phone", voter=voter)
        self._start_task(phone.run_visits(voter, ticket))

    async def _remove_peer(self, peer: int) -> None:
        path = self._fleet.directory / f"removal-{peer}.json"
        arguments = self._directory, peer, "--output", path, "--peer", self._select_server()
        if await self._fleet.run_command("membership", "revoke", *arguments, removed_peer=peer):
            self._removals[peer] = path
            if peer in self.phones:
                self.phones.remove(peer)
            await self._submit_removals()

    def _list_pending_removals(self) -> list[Path]:
        removed = set().union(*(decision.removed for decision in self._fleet.chain.decisions))
        return [path for peer, path in self._removals.items() if peer not in removed]

    async def _submit_removals(self) -> None:
        for path in self._list_pending_removals():
            arguments = self._select_server(), path, "--timeout", 10
            await self._fleet.run_command("membership", "submit", *arguments)

    async def _run_order(self, command: str, *arguments: object, **fields: object) -> bool:
        """The timeout is often short, so that many orders outlive their command."""
        options = *arguments, "--timeout", self._random.choice([1, 10, 20])
        directories = self._directory, self._select_server()
        return await self._fleet.run_command(*command.split(), *directories, *options, **fields)

    def _select_server(self) -> Path:
        peer = self._fleet.select_running_peer(self._random, self._fleet.list_servers())
        return get_peer_directory(self._directory, peer)
