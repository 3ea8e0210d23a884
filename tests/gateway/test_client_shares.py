"""No client can keep another from a rate that they share."""

import contextlib
from collections import Counter

import pytest
from msgspec.structs import replace

from tallynet.protocol.roles.gateway import results
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.client_shares import SharedRateLimiter
from tests.gateway import simulated
from tests.gateway.simulated import Fleet


def add_address(request, address):
    return request._replace(query=request.query | {"address": address})


@pytest.mark.parametrize("greedy_count", [1, 7])
def test_client_that_asks_rarely_gets_its_share(greedy_count):
    limiter, counts = SharedRateLimiter("reads", rate=4, burst=8), Counter()
    for step in range(12_000):  # 120 s
        clients = [*range(greedy_count), *["phone"] * (step >= 6_000 and step % 100 == 37)]
        for client in clients:
            with contextlib.suppress(RefusalError):
                limiter.take_token(client, step / 100)
                counts[client] += 1

    assert counts["phone"] >= 0.8 * min(60, 60 * 4 / (greedy_count + 1))
    assert 4 * 120 <= counts.total() <= 4 * 120 + 2 * 8


def test_reader_of_old_rounds_leaves_tokens_for_another_address(monkeypatch):
    monkeypatch.setattr(results, "COLD_READS_PER_SECOND", 0.001)
    monkeypatch.setattr(results, "COLD_READ_BURST", 2)
    fleet = Fleet(server_count=4, phone_count=12, straggler_timeout_seconds=1)
    monkeypatch.setattr(results, "CACHED_ROUND_COUNT", 1)
    for round_number in range(1, 6):
        fleet.run_round(round_number)
    phone = fleet.phones[0]

    def read_round(round_number, address):
        request = phone.build_state_request(round_number - 1, is_signed=False, decided=1)
        return fleet.send_request(phone, 0, add_address(request, address)).code

    assert [read_round(number, "a") for number in (1, 2, 3)] == ["200", "200", "overloaded"]
    assert read_round(3, "b") == "200"


def test_thin_uplink_is_shared_with_a_client_that_was_refused(monkeypatch):
    build_member = simulated.build_member
    monkeypatch.setattr(
        simulated, "build_member", lambda *a, **k: replace(build_member(*a, **k), uplink_kbps=256)
    )
    fleet = Fleet(server_count=4, phone_count=4)
    peer, counts = fleet.get_peer(0), Counter()
    pacer, start_time = peer.gateway.routes._pacer, peer._clock.now
    for step in range(6_000):  # 60 s
        peer._clock.advance_time(start_time + step / 100)
        for client in ["greedy", *["phone"] * (step % 300 == 37)]:
            counts[client] += pacer.reserve_uplink(24_000, client) is None

    assert counts["phone"] >= 10
