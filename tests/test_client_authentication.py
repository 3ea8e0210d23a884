"""A server that lacks the token receives neither it nor a vote, and its answers are not used."""

import time

import pytest

from tallynet import client as api
from tallynet.runtime.api.proof import build_proof
from tallynet.runtime.api.tokens import derive_read_token
from tests.proof_server import LISTENING_SECONDS, TOKEN, create_valid_proof, run_server


def create_read_only_proof(challenge):
    return build_proof([derive_read_token(TOKEN).encode()], challenge, LISTENING_SECONDS)


def create_forwarded_proof(challenge):
    """The peer has started after this server accepted the connection."""
    time.sleep(0.02)
    return build_proof([TOKEN.encode()], challenge, 0.01)


@pytest.mark.parametrize(
    ("create_proof", "error_type"),
    [
        (lambda _: None, api.InvalidResponseError),
        (lambda _: "x \xe9", api.UnauthorizedError),
        (lambda _: create_valid_proof(b"an earlier challenge"), api.UnauthorizedError),
        (lambda challenge: "9" + create_forwarded_proof(challenge), api.UnauthorizedError),
        (create_read_only_proof, api.UnauthorizedError),
        (create_forwarded_proof, api.PeerUnreachableError),
    ],
)
def test_server_without_a_valid_proof_gets_no_request(create_proof, error_type):
    with run_server(create_proof) as (client, requests):
        with pytest.raises(error_type):
            client.submit_vote(1, [1, 2, 3])
        with pytest.raises(error_type):
            client.get_labels(1)
    assert set(requests) == {("HEAD", None)}


def test_request_uses_the_connection_of_its_proof():
    with run_server(create_valid_proof) as (client, requests):
        client.get_labels(1)
    assert requests == [("HEAD", None), ("GET", f"Bearer {TOKEN}")]
    with (
        run_server(create_valid_proof, is_keeping_connection=False) as (client, requests),
        pytest.raises(api.PeerUnreachableError),
    ):
        client.get_labels(1)
    assert requests == [("HEAD", None)]
