"""A gateway's worker processes: they are replaced, grow with the load, and end with their peer."""

import asyncio
import contextlib
import operator
import os
import time
import types
from unittest import mock

import psutil
import pytest

from tallynet.cluster.gateway_authority import GatewayAuthority
from tallynet.protocol.interface import Job
from tallynet.runtime.gateway import worker_pool
from tests.cluster.support import HANG_TIMEOUT_SECONDS, submit_votes, wait_until
from tests.gateway.processes import (
    create_network,
    finish_round,
    submit_phone_votes,
    write_tls_files,
)


def wait_for_workers(network, index):
    wait_until(lambda: network.get_process(index).children())
    return network.get_process(index).children()


def has_ended(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def test_round_is_exact_although_every_worker_is_killed(tmp_path):
    with create_network(tmp_path, server_count=3, phone_count=8) as network:
        network.start_servers(network.servers)
        submit_phone_votes(network.phones[:4], 1)
        for index in network.servers:
            for worker in wait_for_workers(network, index):
                worker.kill()
        submit_phone_votes(network.phones[4:], 1)
        submit_votes(network.clients, 1)
        finish_round(network.phones, 1, range(11))
        wait_until(lambda: "tallynet_gateway_workers 0" not in network.clients[0].get_metrics())

        workers = [*wait_for_workers(network, 0), *wait_for_workers(network, 1)]
        network.kill_server(0)
        network.get_process(1).terminate()
        wait_until(lambda: all(map(has_ended, workers)))


def test_gateway_of_a_network_without_phones_starts_no_worker(tmp_path):
    with create_network(tmp_path, server_count=3, phone_count=0, has_own_ports=False) as network:
        network.start_servers(network.servers)
        submit_votes(network.clients, 1)
        assert "tallynet_gateway_workers 0" in network.clients[0].get_metrics()
        assert network.get_process(0).children() == []


@pytest.fixture
def run_with_pool(tmp_path):
    write_tls_files(tmp_path, GatewayAuthority(tmp_path))

    async def serve_test(run_test):
        async def run_job(function, shared=(), arguments=()):
            future = asyncio.get_running_loop().create_future()
            while True:
                if pool.start_job(Job(function, shared, arguments), future.set_result):
                    return await future
                await asyncio.sleep(0.02)

        with contextlib.closing(pool := worker_pool.WorkerPool(tmp_path, None)):
            pool.start()
            run_job.pool = pool
            await asyncio.wait_for(run_test(run_job), HANG_TIMEOUT_SECONDS)

    return lambda run_test: asyncio.run(serve_test(run_test))


def test_job_of_a_dead_or_hung_worker_fails_and_the_next_one_runs(run_with_pool, monkeypatch):
    async def run_test(run_job):
        pids = [await run_job(os.getpid)]
        assert await run_job(operator.truediv, arguments=(1, 0)) is None
        assert await run_job(os.getpid) == pids[0]  # an exception ends only its job
        assert await run_job(os._exit, arguments=(1,)) is None
        pids.append(await run_job(os.getpid))
        with monkeypatch.context() as patch:
            patch.setattr(worker_pool, "MAX_SILENT_CHECK_COUNT", 1)
            assert await run_job(time.sleep, arguments=(10 * HANG_TIMEOUT_SECONDS,)) is None
        pids.append(await run_job(os.getpid))
        assert len({*pids, os.getpid()}) == 4
        assert not any(map(psutil.pid_exists, pids[:2]))

    run_with_pool(run_test)


def test_blocked_peer_takes_no_worker_for_hung(run_with_pool, monkeypatch):
    async def run_test(run_job):
        pid = await run_job(os.getpid)
        job = asyncio.ensure_future(run_job(time.sleep, arguments=(1.5,)))
        await asyncio.sleep(0.1)
        read_time = time.monotonic
        clock = types.SimpleNamespace(monotonic=lambda: read_time() + 3_600)
        monkeypatch.setattr(worker_pool, "time", clock)
        await job
        assert await run_job(os.getpid) == pid

    run_with_pool(run_test)


def test_optional_job_is_declined_while_the_workers_are_busy(run_with_pool, monkeypatch):
    monkeypatch.setattr(worker_pool, "MAX_OPTIONAL_JOB_COUNT", 1)
    monkeypatch.setattr(worker_pool, "MIN_PARALLEL_WORKER_COUNT", 1)

    async def run_test(run_job):
        await run_job(os.getpid)
        large = bytes(5_000_000)  # many reads and writes of the channel
        job, future = Job(bytes, (), (large,), is_optional=True), asyncio.Future()
        assert run_job.pool.start_job(Job(os.getpid, (), ()), lambda _: None)  # it does not count
        assert run_job.pool.start_job(job, future.set_result)
        assert not run_job.pool.start_job(job, future.set_result)
        assert await future == large

    run_with_pool(run_test)


def test_shared_object_is_sent_once_and_again_after_its_eviction(run_with_pool):
    async def run_test(run_job):
        values = iter(range(10))  # the worker advances its copy
        assert [await run_job(next, (values,)) for _ in range(3)] == [0, 1, 2]
        for number in range(worker_pool.MAX_SHARED_OBJECT_COUNT):
            assert await run_job(operator.add, ([number],), ([1],)) == [number, 1]
        assert await run_job(next, (values,)) == 0

    run_with_pool(run_test)


def test_busy_workers_grow_to_the_number_of_cores(run_with_pool, monkeypatch):
    monkeypatch.setattr(worker_pool, "count_usable_cores", lambda: 2)
    monkeypatch.setattr(worker_pool, "MAX_UTILIZATION", 0.01)
    monkeypatch.setattr(worker_pool, "CHECK_INTERVAL_SECONDS", 0.05)
    start_process = mock.Mock(wraps=worker_pool.start_worker_process)
    monkeypatch.setattr(worker_pool, "start_worker_process", start_process)

    async def run_test(run_job):
        pids, stop_time = set(), float("inf")
        while time.monotonic() < stop_time:
            await run_job(sum, arguments=(range(100_000),))
            pids.update(await asyncio.gather(run_job(os.getpid), run_job(os.getpid)))
            if len(pids) == 2:
                stop_time = min(stop_time, time.monotonic() + 1)
        assert start_process.call_count == 2

    run_with_pool(run_test)
