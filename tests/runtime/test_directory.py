"""The peer directory and the operator's signatures."""

import pytest
from msgspec.structs import replace

from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Member, Removal
from tallynet.protocol.records.signatures import sign_change, verify_change
from tallynet.runtime.directory import load_peer_directory
from tallynet.runtime.keys import generate_operator_key


def test_directory_round_trip_and_file_modes(prepare_network):
    network, [peer] = prepare_network(1)
    directory = load_peer_directory(peer.path)
    assert (directory.config, directory.genesis) == (peer.config, network.genesis)
    assert directory.private_key == network.private_keys[0]
    for name in ("peer.json", "peer.key", "state", "state/peer.sqlite"):
        assert (peer.path / name).stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    ("name", "edit", "expected_message"),
    [
        ("peer.json", lambda _: b'{"format_version": 2}', "format_version is 2"),
        ("peer.json", lambda content: content[:20], "peer.json"),
        ("peer.json", lambda content: content.replace(b"127.0.0.1", b"127.0.0.2"), "nor signed"),
        ("peer.key", lambda content: content[::-1], "not the private key of peer 0"),
        ("peer.key", lambda _: b"", "peer.key"),
        ("genesis.msgpack", lambda content: content[:-1], "genesis.msgpack"),
    ],
)
def test_invalid_file_is_named(prepare_network, name, edit, expected_message):
    _, [peer] = prepare_network(1)
    (peer.path / name).write_bytes(edit((peer.path / name).read_bytes()))
    with pytest.raises(OperatorError, match=expected_message):
        load_peer_directory(peer.path)


def test_edited_configuration_may_have_a_byte_order_mark_and_crlf(prepare_network):
    _, [peer] = prepare_network(1)
    path = peer.path / "peer.json"
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert load_peer_directory(peer.path).config == peer.config


def test_missing_directory_is_named(tmp_path):
    with pytest.raises(OperatorError, match=r"cannot read .*peer\.json"):
        load_peer_directory(tmp_path / "missing")


@pytest.mark.parametrize("change", [Member(1, bytes(32), "host", 7_000), Removal(1)])
def test_signature_is_bound_to_content_operator_and_network(change):
    key, digest = generate_operator_key(), b"a" * 32
    signed = sign_change(change, key.private_key, digest)
    assert verify_change(signed, key.public_key, digest)
    assert not verify_change(change, key.public_key, digest)
    assert not verify_change(replace(signed, index=2), key.public_key, digest)
    assert not verify_change(signed, generate_operator_key().public_key, digest)
    assert not verify_change(signed, key.public_key, b"b" * 32)
