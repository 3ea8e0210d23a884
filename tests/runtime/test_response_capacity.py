"""api-172: reads that wait for capacity, and readers of equal labels."""

import asyncio
from http.client import HTTPResponse

import pytest

from tallynet.runtime.api import connection
from tests.cluster.support import wait_until
from tests.runtime.processes import format_request, run_round
from tests.runtime.support import run_async

# Every tally is large. Only one row fits, until the file `capacity` exists in the peer's directory.
LIMITED_CAPACITY = """
import asyncio, os, sys, weakref
from tallynet.runtime.api import connection, npz, routes

async def wait_for_capacity(_, byte_count):
    while byte_count > 5_000 and not os.path.exists(sys.argv[-1] + "/capacity"):
        print("no capacity", file=sys.stderr)
        await asyncio.sleep(0.05)

def encode_tally(self, key, wait, class_count, tally, original=npz.NpzEncoder.encode_tally):
    weakref.finalize(tally.pages[0].classes, print, "tally freed", file=sys.stderr)
    return original(self, key, wait, class_count, tally)

connection.ConnectionGroup.wait_for_capacity = wait_for_capacity
npz.NpzEncoder.encode_tally = encode_tally
npz.MAX_SMALL_BODY_BYTES = 0
routes.TALLY_RELEASE_SECONDS = 0.1
"""
# Keeps each tally body. No second body fits, and the first wait for a shared one is delayed.
DELAYED_SHARED_BODY = """
import asyncio
from tallynet.runtime.api import connection, npz

bodies = []

async def wait_for_capacity(_, byte_count, delays=[0.05]):
    if byte_count and bodies:
        await asyncio.Event().wait()
    if bodies and delays:
        await asyncio.sleep(delays.pop())

def encode_npz(*arguments, original=npz._encode_npz):
    bodies.append(original(*arguments))
    return bodies[-1]

connection.ConnectionGroup.wait_for_capacity = wait_for_capacity
npz._encode_npz = encode_npz
npz.MAX_SMALL_BODY_BYTES = 0
"""
# Keeps each body as if it were in transfer, and logs its identity.
RETAINED_BODIES = """
import sys
from tallynet.runtime.api.routes import Routes

async def get_labels(self, request, original=Routes.get_labels, responses=[]):
    responses.append(response := await original(self, request))
    print(len(responses), "responses:", len({id(r.body) for r in responses}), file=sys.stderr)
    return response

Routes.get_labels = get_labels
"""


def start_peer_with_final_round(prepare_network, setup_code):
    _, (peer,) = prepare_network(1)
    peer.start(setup_code)
    peer.wait_for_state()
    run_round([peer], 1)
    return peer


def test_waiting_read_does_not_block_one_that_fits(prepare_network):
    peer = start_peer_with_final_round(prepare_network, LIMITED_CAPACITY)
    with peer.open_socket() as client:
        client.sendall(format_request("GET", "/v1/rounds/1/tally?timeout=600"))
        wait_until(lambda: peer.has_logged("no capacity"))
        assert peer.get_resource("/v1/rounds/1/tally?timeout=30&start=0&stop=1").status == 200


def test_waiting_read_frees_its_tally_and_fetches_it_again(prepare_network):
    peer = start_peer_with_final_round(prepare_network, LIMITED_CAPACITY)
    with peer.open_socket() as client, HTTPResponse(client) as response:
        client.sendall(format_request("GET", "/v1/rounds/1/tally?timeout=600"))
        wait_until(lambda: peer.has_logged("tally freed"))
        (peer.path / "capacity").touch()
        response.begin()
        expected_body = peer.get_resource("/v1/rounds/1/tally?timeout=60").body
        assert (response.status, response.read()) == (200, expected_body)


def test_delayed_read_of_a_shared_body_needs_no_capacity(prepare_network):
    """api-250"""
    peer = start_peer_with_final_round(prepare_network, DELAYED_SHARED_BODY)
    first, second = (peer.get_resource("/v1/rounds/1/tally?timeout=30") for _ in range(2))
    assert (second.status, second.body) == (200, first.body)


def test_readers_of_equal_labels_share_a_body(prepare_network):
    peer = start_peer_with_final_round(prepare_network, RETAINED_BODIES)
    assert peer.get_resource("/v1/rounds/1/labels").status == 200
    wait_until(lambda: peer.has_logged("2 responses:"))
    assert peer.has_logged("2 responses: 1")


@run_async
async def test_concurrent_waits_do_not_shorten_the_stall_timeout(monkeypatch):
    group, sleep_seconds, sleep = connection.ConnectionGroup(), {}, asyncio.sleep

    async def record_sleep(seconds):
        task = asyncio.current_task()
        sleep_seconds[task] = sleep_seconds.get(task, 0) + seconds
        await sleep(0)

    monkeypatch.setattr(asyncio, "sleep", record_sleep)
    group.record_progress(object(), bytes(2**20))
    await asyncio.gather(*map(group.wait_for_capacity, [connection.MAX_TRANSFER_BYTES] * 10))
    assert round(max(sleep_seconds.values())) == connection.STALL_TIMEOUT_SECONDS


async def run_event_loop(iteration_count):
    for _ in range(iteration_count):
        await asyncio.sleep(0)


@pytest.fixture
def group(monkeypatch):
    """A `ConnectionGroup` that polls once per iteration of the event loop."""
    monkeypatch.setattr(asyncio, "sleep", lambda _, sleep=asyncio.sleep: sleep(0))
    monkeypatch.setattr(connection, "MAX_TRANSFER_BYTES", 3 * 2**20)
    return connection.ConnectionGroup()


@pytest.mark.parametrize(("overtaking_bytes", "byte_count"), [(2**20, 2**20), (2**21, 0)])
@run_async
async def test_later_reads_must_fit_beside_the_oldest_wait(group, overtaking_bytes, byte_count):
    """api-210. With `byte_count` 0, all readers share one body."""
    group.record_progress("first", body := bytes(2**21))
    oldest_wait = asyncio.create_task(group.wait_for_capacity(2**21))
    second_wait = asyncio.create_task(group.wait_for_capacity(byte_count))
    await run_event_loop(5)
    assert second_wait.done()
    group.record_progress("second", body[:overtaking_bytes])
    group.release_body("first")
    await group.wait_for_capacity(byte_count)
    assert oldest_wait.done()


@pytest.mark.parametrize("is_released", [False, True])
@run_async
async def test_reservation_lasts_until_its_release_or_timeout(group, is_released):
    async def reserve_capacity():
        await group.wait_for_capacity(2**21)
        if is_released:
            group.release_reservation()
        await asyncio.Event().wait()

    group.record_progress("first", bytes(2**21))
    owner = asyncio.create_task(reserve_capacity())
    later_wait = asyncio.create_task(group.wait_for_capacity(2**21))
    await run_event_loop(5)
    group.release_body("first")
    await run_event_loop(5)
    assert later_wait.done() == is_released
    await run_event_loop(1_000)
    assert later_wait.done()
    owner.cancel()
