"""What a phone's `Read`, and a phone's permission, can do to a server."""

import asyncio
import types

import pytest

from tallynet.consensus.peer_set import MAX_PEER_INDEX
from tallynet.protocol.interface import Job
from tallynet.protocol.records.permission import TallyPermission
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.runtime.driver import Driver
from tallynet.runtime.gateway import reads
from tallynet.voter_protocol.statements import Read
from tests.gateway.simulated import NETWORK_ID, Fleet


def create_reads(monkeypatch, handle_request):
    monkeypatch.setattr(reads, "list_routes", lambda _: [])
    monkeypatch.setattr(reads.RouteTable, "handle_request", handle_request)
    return reads.PhoneReads(None)


def test_permission_of_a_phone_serves_only_that_phone():
    fleet = Fleet(server_count=4, phone_count=12, minimum_label_votes=3)
    fleet.run_round(1)
    requests = fleet.get_peer(0).requests
    own, of_phone = (fleet.simulation.sign_change(TallyPermission(1, index)) for index in (0, 4))

    assert requests.is_tally_permitted(1, own)
    assert not requests.is_tally_permitted(1, of_phone)
    assert requests.is_tally_permitted(1, of_phone, phone=4)
    assert not requests.is_tally_permitted(1, of_phone, phone=5)
    assert not requests.is_tally_permitted(1, own, phone=4)


def test_permission_can_name_every_index():
    permission = TallyPermission(1, MAX_PEER_INDEX, bytes(64))
    assert TallyPermission.parse_text(permission.format_text()) == permission
    with pytest.raises(ValueError, match="round permit"):
        TallyPermission.parse_text(f"1.{MAX_PEER_INDEX + 1}.{bytes(64).hex()}")


def test_exception_of_a_read_gives_503(monkeypatch):
    async def raise_error(_, request):
        raise KeyError(request.phone)

    async def run_test():
        future = asyncio.get_running_loop().create_future()
        phone_reads = create_reads(monkeypatch, raise_error)
        phone_reads.handle_read(Read(NETWORK_ID, 4, "/v1/status"), lambda *x: future.set_result(x))
        await asyncio.gather(*phone_reads._tasks)
        return future.result()[0].status_code

    assert asyncio.run(run_test()) == 503


def test_one_phone_cannot_take_all_large_reads(monkeypatch):
    async def run_test():
        phone_reads = create_reads(monkeypatch, lambda *_: asyncio.Event().wait())
        with pytest.raises(RefusalError, match="overloaded"):
            for _ in range(reads.MAX_LARGE_READ_COUNT):
                phone_reads.handle_read(Read(NETWORK_ID, 4, "/v1/members"), print)
        phone_reads.handle_read(Read(NETWORK_ID, 5, "/v1/members"), print)
        phone_reads.cancel_reads()

    asyncio.run(run_test())


def test_exception_of_a_job_without_a_worker_fails_only_that_job():
    async def run_test():
        loop, results = asyncio.get_running_loop(), []
        driver = types.SimpleNamespace(
            admission=None,
            stopped=loop.create_future(),
            peer=types.SimpleNamespace(handle_job_result=lambda callback, result: callback(result)),
            _loop=loop,
            _report_event=lambda handle_event: handle_event(),
        )
        Driver._start_job(driver, Job(divmod, (), (1, 0)), results.append)
        await asyncio.sleep(0)
        return results

    assert asyncio.run(run_test()) == [None]
