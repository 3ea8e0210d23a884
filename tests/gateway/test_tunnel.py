"""An intermediary between listed servers can delay or drop their messages, and nothing more."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tallynet.protocol.messages.gateway import (
    PhoneAdmissions,
    SignatureReply,
    SignatureRequest,
    TunneledMessage,
)
from tallynet.protocol.records.serialization import encode_value
from tests.simulation.support import (
    count_sent_messages,
    cut_links,
    deliver_message,
    run_round,
    start_fleet,
    start_peers,
)

INTERMEDIARY = 4


def capture_request():
    """Return an idle simulation, and a message that server 0 has tunneled to server 2."""
    simulation, _, (phone,) = start_fleet(4, 1, outbound_only_count=6)
    captured = []
    simulation.hooks.on_send.append(
        lambda _, __, frame: captured.extend(m for m in frame if type(m) is TunneledMessage)
    )
    cut_links(simulation, [0, 1], [2, 3])
    cut_links(simulation, [2, 3], [0, 1])
    cut_links(simulation, [phone], [1, 2, 3])
    simulation.stop_peers([phone])
    start_peers(simulation, [phone])
    simulation.stop_peers([phone])
    simulation.scheduler.advance_time(15)
    return simulation, next(m for m in captured if (m.source, m.destination) == (0, 2))


def count_replies(simulation, message):
    counts = count_sent_messages(simulation)
    deliver_message(simulation, INTERMEDIARY, 2, message)
    simulation.scheduler.advance_time(2)
    return counts[SignatureReply]


@pytest.mark.parametrize("field", ["content", "source"])
def test_altered_message_is_not_handled(field):
    simulation, message = capture_request()
    admissions = PhoneAdmissions(message.height, 0, {10: b"v" * 20})
    value = {"content": encode_value(admissions), "source": 1}[field]

    assert count_replies(simulation, replace(message, **{field: value})) == 0
    assert count_replies(simulation, message) == 1


def test_message_for_another_server_is_neither_handled_nor_forwarded_twice():
    simulation, message = capture_request()
    counts = count_sent_messages(simulation)

    for destination in (2, 3):
        deliver_message(simulation, INTERMEDIARY, 3, replace(message, destination=destination))
    simulation.scheduler.advance_time(2)

    assert counts[TunneledMessage] == counts[SignatureReply] == 0


def test_admission_of_another_chain_is_not_signed(monkeypatch):
    """The intermediary is before the fork, so its own message has a tag that both accept."""
    simulation, _ = capture_request()
    source = simulation.nodes[0].process.peer
    tunnel, history = source.gateway.signer._tunnel, source._history
    sent = []
    monkeypatch.setattr(
        tunnel, "_outbox", SimpleNamespace(send_message=lambda _, m: sent.append(m))
    )
    admissions = PhoneAdmissions(history.height, 0, {10: b"v" * 20})
    tunnel.send_message(2, admissions)
    with monkeypatch.context() as patch:
        patch.setattr(history, "get_chain_tag", lambda _: 1)
        tunnel.send_message(2, admissions)
    same_chain, other_chain = sent

    assert count_replies(simulation, other_chain) == 0
    assert count_replies(simulation, same_chain) == 1


def test_nothing_is_tunneled_while_a_gateway_reaches_the_quorum():
    simulation, servers, phones = start_fleet(7, 7, outbound_only_count=4)
    simulation.stop_peers(servers[5:])
    counts = count_sent_messages(simulation)

    run_round(simulation, [*servers[:5], *range(7, 11), *phones])

    assert counts[SignatureRequest] and not counts[TunneledMessage]
