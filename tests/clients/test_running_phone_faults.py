"""A running phone on real servers, with faults of its link and of its disk."""

import contextlib
import errno
import json
import threading
import time

import numpy as np
import pytest
from msgspec.structs import replace

from tallynet.client import AlreadyVotedError, ApiError, CatchingUpError, VotePendingError
from tallynet.embedding import EmbeddedPeer
from tallynet.phone import api, running_phone
from tallynet.phone.directory import PhoneDirectory
from tallynet.phone.platform import ServerError
from tallynet.phone.registration import KeyRegistration
from tallynet.phone.state import VoteRecord, read_state
from tallynet.phone.transport import HttpsTransport
from tallynet.voter_protocol.bodies import decode_body, encode_body
from tests.cluster.support import HANG_TIMEOUT_SECONDS, PROBE_COUNT, wait_until
from tests.gateway.processes import create_network

VOTE = np.ones(PROBE_COUNT, int)


@pytest.fixture
def servers(tmp_path, free_ports):
    with create_network(tmp_path / "network", 1, 1, phone_api_port=free_ports[0]) as network:
        network.start_servers([0])
        yield network


@pytest.fixture
def client(servers):
    """Yield the client of a phone that holds round 1."""
    with EmbeddedPeer(servers.get_path(1)) as phone:
        for voter in (servers.clients[0], phone.client):
            voter.submit_vote(1, VOTE, HANG_TIMEOUT_SECONDS)
        phone.client.get_labels(1, HANG_TIMEOUT_SECONDS)
        yield phone.client


def test_read_without_its_payload_is_repeated(servers, client, monkeypatch):
    """clients-9."""
    send_request, altered_answers = HttpsTransport.send_request, []

    def omit_first_payload(transport, request):
        status, content = send_request(transport, request)
        if b"/v1/settings" in (request.body or b"") and not altered_answers:
            altered_answers.append(
                content := encode_body(replace(decode_body(content), payload=None))
            )
        return status, content

    monkeypatch.setattr(HttpsTransport, "send_request", omit_first_payload)

    assert client.get_settings(1) == servers.clients[0].get_settings(1)
    assert altered_answers


def test_labels_that_have_returned_are_served(servers, client, monkeypatch):
    """clients-10. The loss is found by a fetch that outlives its request."""
    refusals = []

    async def refuse_fetch(session, *_):
        await session.platform.sleep(0.5)
        refusals.append(error := ServerError("labels_lost", "no server has them"))
        raise error

    (servers.get_path(1) / "state/labels/1.npz").unlink()
    with monkeypatch.context() as patch:
        patch.setattr(running_phone, "fetch_old_labels", refuse_fetch)
        with pytest.raises(ApiError, match="no server has the labels"):
            client.get_labels(1, HANG_TIMEOUT_SECONDS)
        patch.setattr(api, "MINIMUM_FETCH_SECONDS", 0)
        refusal_count = len(refusals)

        def is_refused_again():
            with contextlib.suppress(ApiError):
                client.get_labels(1, timeout=0)
            time.sleep(1)
            return len(refusals) > refusal_count

        wait_until(is_refused_again)

    assert client.get_labels(1, HANG_TIMEOUT_SECONDS).tolist() == VOTE.tolist()


def test_retry_after_of_old_labels_delays_no_vote(servers, client, monkeypatch):
    send_request, refused = HttpsTransport.send_request, threading.Event()

    def refuse_old_labels(transport, request):
        if request.route == "state" and request.query["after"] == 0:
            refused.set()
            raise ServerError("overloaded", "too many reads of old rounds", 3_000)
        return send_request(transport, request)

    (servers.get_path(1) / "state/labels/1.npz").unlink()
    monkeypatch.setattr(api, "MINIMUM_FETCH_SECONDS", 0)
    monkeypatch.setattr(HttpsTransport, "send_request", refuse_old_labels)
    with pytest.raises(ApiError, match="being fetched"):
        client.get_labels(1, timeout=1)
    assert refused.wait(HANG_TIMEOUT_SECONDS)

    assert client.submit_vote(2, VOTE, HANG_TIMEOUT_SECONDS).round == 2


def test_phone_that_cannot_write_serves_its_labels_and_keeps_a_vote(client, monkeypatch):
    """clients-13."""

    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(PhoneDirectory, "write_state", fail_write)
        for _ in range(2):
            with pytest.raises(VotePendingError):
                client.submit_vote(2, VOTE, timeout=0)
            wait_until(lambda: client.get_status().cause == "storage_failing")
        assert client.get_labels(1, timeout=0).tolist() == VOTE.tolist()

    wait_until(lambda: client.get_status().vote == "admitted")


def test_handshake_that_outlives_the_phone_writes_nothing(servers, monkeypatch):
    """clients-16."""
    send_key, threads, is_stopped = KeyRegistration.send_key, [], threading.Event()

    def delay_handshake(registration, timeout_seconds):
        threads.append(threading.current_thread())
        is_stopped.wait()
        return send_key(registration, timeout_seconds)

    (servers.get_path(1) / "ticket.bin").unlink()
    monkeypatch.setattr(KeyRegistration, "send_key", delay_handshake)
    with EmbeddedPeer(servers.get_path(1)):
        wait_until(lambda: threads)
    is_stopped.set()
    threads[0].join(HANG_TIMEOUT_SECONDS)

    assert not (servers.get_path(1) / "state/phone.bin").exists()


def test_download_of_a_record_outlives_its_request_and_is_not_repeated(
    servers, client, monkeypatch
):
    """devices-1."""
    send_request, records, is_delivered = HttpsTransport.send_request, [], threading.Event()

    def delay_record(transport, request):
        is_record = b"/v1/rounds/1" in (request.body or b"")
        if is_record and not is_delivered.wait(request.timeout_seconds):
            raise ServerError("no_answer", "the request timed out")
        status, content = send_request(transport, request)
        if is_record:
            records.append(json.loads(decode_body(content).payload))
        return status, content

    monkeypatch.setattr(api, "MINIMUM_FETCH_SECONDS", 0.1)
    monkeypatch.setattr(HttpsTransport, "send_request", delay_record)
    with pytest.raises(CatchingUpError):
        client.get_record(1)
    is_delivered.set()
    wait_until(lambda: records)

    expected = servers.clients[0].get_record(1)
    assert client.get_record(1, HANG_TIMEOUT_SECONDS) == client.get_record(1) == expected
    assert [record["participants"] for record in records] == [[]]  # the decision has a bitmap


@pytest.mark.parametrize("is_aborted", [False, True])
def test_refused_vector_stays_refused_until_the_participation_arrives(
    servers, client, monkeypatch, is_aborted
):
    """record-2. After an abort, the phone lacks a receipt of the result's attempt."""
    send_request = HttpsTransport.send_request

    def drop_confirmations(transport, request):
        if request.route == "confirmation":
            raise ServerError("no_answer", "the request timed out")
        return send_request(transport, request)

    monkeypatch.setattr(HttpsTransport, "send_request", drop_confirmations)
    client.submit_vote(2, VOTE, HANG_TIMEOUT_SECONDS)
    with pytest.raises(AlreadyVotedError):
        client.submit_vote(2, 0 * VOTE, HANG_TIMEOUT_SECONDS)
    if is_aborted:
        monkeypatch.setattr(VoteRecord, "is_complete", False)
    servers.clients[0].submit_vote(2, VOTE, HANG_TIMEOUT_SECONDS)
    wait_until(lambda: read_state(servers.get_path(1) / "state/phone.bin").decided_result)

    for vector in [0 * VOTE] if is_aborted else [0 * VOTE, -VOTE]:
        with pytest.raises(AlreadyVotedError):
            client.submit_vote(2, vector, timeout=0)


@pytest.mark.parametrize("is_backing_off", [False, True])
def test_first_ready_status_is_that_of_a_gateway(servers, monkeypatch, is_backing_off):
    """phones-10. A read from before the phone's registration has failed, and backs off."""
    read_target, has_read = api.read_target, threading.Event()
    is_ready = running_phone.RunningPhone.is_ready.fget

    async def read_late(target, session, *arguments):
        is_first = not has_read.is_set()
        has_read.set()
        await session.platform.sleep(HANG_TIMEOUT_SECONDS if is_first and is_backing_off else 0.5)
        return await read_target(target, session, *arguments[:1])

    monkeypatch.setattr(api, "STATUS_TIMEOUT_SECONDS", 2 if is_backing_off else 0.1)
    monkeypatch.setattr(api, "read_target", read_late)
    if is_backing_off:
        is_ready_later = property(lambda phone: has_read.is_set() and is_ready(phone))
        monkeypatch.setattr(running_phone.RunningPhone, "is_ready", is_ready_later)

    with EmbeddedPeer(servers.get_path(1)) as phone:
        assert phone.wait_until_ready(HANG_TIMEOUT_SECONDS).proposer == 0


def test_first_status_does_not_wait_for_the_whole_search_of_a_gateway(servers, monkeypatch):
    """retest11-1: `cluster status` has a shorter timeout than that search."""

    async def read_never(target, session, *arguments):
        await session.platform.sleep(10 * HANG_TIMEOUT_SECONDS)

    monkeypatch.setattr(api, "MINIMUM_FETCH_SECONDS", 10 * HANG_TIMEOUT_SECONDS)
    monkeypatch.setattr(api, "read_target", read_never)

    with EmbeddedPeer(servers.get_path(1)) as phone:
        assert phone.wait_until_ready(HANG_TIMEOUT_SECONDS).state == "ready"
