"""Drives a sleeping fleet: the genesis, each device's sessions, and a last round with all of them.

An offline device drops every packet, as does the port of an outbound-only one: neither answers a
SYN with a reset.
"""

import asyncio
import shutil
import signal
import sys

from benchmarks.harness.driver import Driver
from benchmarks.harness.sleeping.application import Application
from benchmarks.harness.sleeping.fleet import Session

GENESIS_TIMEOUT_SECONDS = 30.0
SIGTERM_TIMEOUT_SECONDS = 5.0
SILENT_KILL_DELAY_SECONDS = 2.0
LINGER_SECONDS = 1.0  # from a process's exit until its packets are dropped, so that its FINs arrive
REPEAT_DELAY_SECONDS = 30.0
# A visit's times depend on how soon its client notices that the peer is ready.
RETRY_DELAY_FACTOR = 1.05


class FleetDriver(Driver):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self._fleet = self._workload.fleet
        self._processes.retry_delay_factor = RETRY_DELAY_FACTOR
        self._application = Application(
            self._workload, self._processes, self._client, self._auditor
        )
        self._groups = [peer + 1 for peer in self._processes.peers]  # of the emulator; 0 is online
        self._start_time = 0.0

    async def _run_rounds(self) -> int | None:
        self._network.enable_firewall()
        self._recorder.mark_fault("begin", "down", self._processes.peers)
        start_time = self._recorder.get_time()
        peers = [i for i, device in enumerate(self._fleet.devices) if device.is_started_at_genesis]
        await self._run_all([self._start_devices(peers)], self._schedule.time_limit)
        is_ready = await self._wait_until_ready(peers, GENESIS_TIMEOUT_SECONDS)
        self._start_time = self._recorder.get_time()  # also after a timeout, which is no violation
        self._recorder.add_event("schedule", genesis_start_time=start_time, is_ready=is_ready)
        reporter = self._start_task(self._report_progress())
        await asyncio.gather(*map(self._run_device, self._processes.peers))
        reporter.cancel()
        await self._finish_open_round()
        return self._application.last_final_round

    async def _run_device(self, peer: int) -> None:
        for session in self._fleet.devices[peer].sessions:
            await self._sleep_until(self._start_time + session.start)
            await self._run_session(peer, session)
        await self._sleep_until(self._start_time + self._fleet.duration_seconds)

    async def _run_session(self, peer: int, session: Session) -> None:
        fleet, recorder = self._fleet, self._recorder
        if session.is_wiped:
            await asyncio.to_thread(
                shutil.rmtree, self._processes.entries[peer].directory / "state"
            )
            self._application.replace_submitted_votes(peer)
            for edge in ("begin", "end"):
                recorder.mark_fault(edge, "wipe", [peer])
        start_counters, start_time = self._network.read_counters(), recorder.get_time()
        self._start_task(self._start_devices([peer]))
        requests = self._application.run_session(
            peer, session, fleet.devices[peer].training_seconds
        )
        timeout = self._start_time + min(session.end, fleet.duration_seconds) - start_time
        is_answered = await self._run_all([requests], max(0, timeout))
        end_time, ending = recorder.get_time(), None
        if is_answered or session.end < fleet.duration_seconds:  # otherwise the process runs on
            await self._stop_device(peer, ending := session.ending)
        counters = self._network.read_counters()
        recorder.add_event(
            "session",
            peer=peer,
            is_visit=session.is_visit,
            start_time=start_time,
            start_delay=start_time - self._start_time - session.start,
            end_time=end_time,
            ending=ending,
            exit_status=self._processes.peers[peer].exit_status,
            **{
                name: int(counters[name][peer] - start_counters[name][peer])
                for name in ("sent_bytes", "received_bytes")
            },
        )

    async def _start_devices(self, peers: list[int]) -> None:
        stopped_peers = [peer for peer in peers if self._processes.peers[peer].pid is None]
        for peer in stopped_peers:
            self._set_online(peer, True)
        await self._processes.start_peers(stopped_peers)

    async def _stop_device(self, peer: int, ending: str) -> None:
        processes, process = self._processes, self._processes.peers[peer]
        if ending == "silent":
            self._set_online(peer, False)
            await asyncio.sleep(SILENT_KILL_DELAY_SECONDS)
        processes.reap_process(process)  # an exit before the signal is a failure
        if ending == "sigterm":
            processes.kill_process(process, signal.SIGTERM)
            await self._run_all([processes.wait_for_exit(process)], SIGTERM_TIMEOUT_SECONDS)
        processes.kill_peers([peer])
        await processes.wait_for_exit(process)
        await asyncio.sleep(LINGER_SECONDS)
        self._set_online(peer, False)

    def _set_online(self, peer: int, is_online: bool) -> None:
        self._groups[peer] = 0 if is_online else peer + 1
        self._network.set_partition(self._groups)

    async def _wait_until_ready(self, peers: list[int], timeout: float) -> bool:
        return await self._run_all((self._auditor.wait_until_ready(p, 0) for p in peers), timeout)

    async def _finish_open_round(self) -> None:
        """Start every device and finish the last round, so that its votes can be checked.

        A device with an acknowledgement repeats its PUT only `REPEAT_DELAY_SECONDS` after the
        straggler timeout: an earlier repeat would hide the loss of the acknowledged vote.
        """
        application, time_limit = self._application, self._schedule.time_limit
        number, pending_peers = application.last_voted_round, list(self._processes.peers)
        print(f"starting every device to finish round {number}", file=sys.stderr)
        start_time = self._recorder.get_time()
        self._start_task(self._start_devices(list(pending_peers)))
        if await self._wait_until_ready(pending_peers, time_limit):
            self._recorder.add_event("ready", host=0, start_time=start_time)

        async def finish_round(peer: int) -> None:
            delay = self._fleet.straggler_timeout_seconds + REPEAT_DELAY_SECONDS
            has_voted = peer in application.acknowledged_peers[number]
            await application.vote_and_read_labels(peer, number, delay * has_voted)
            pending_peers.remove(peer)

        await self._run_all(map(finish_round, pending_peers), time_limit)
        self._record_round(number, start_time, not pending_peers, [], pending_peers)

    async def _report_progress(self) -> None:
        ideal_times = self._workload.compute_ideal_final_times()
        while True:
            await asyncio.sleep(max(10.0, self._fleet.duration_seconds / 24))
            seconds = self._recorder.get_time() - self._start_time
            print(
                f"{seconds:.0f} of {self._fleet.duration_seconds:g} s: "
                f"{self._groups.count(0)} online, "
                f"{self._application.last_final_round} final rounds; the ideal server has "
                f"{sum(time <= seconds for time in ideal_times)}",
                file=sys.stderr,
            )
