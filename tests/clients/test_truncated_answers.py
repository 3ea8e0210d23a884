"""An answer that ends early counts as a failure, never as an empty one."""

import pytest
from msgspec.structs import replace

from tallynet.voter_protocol.bodies import encode_body
from tests.clients.mock_network import RawAnswer


@pytest.mark.parametrize("has_whole_length", [True, False])
def test_answer_that_ends_before_its_labels_does_not_skip_them(network, phone, has_whole_length):
    """outside-10."""

    def truncate_answer(_, build_answer):
        content = encode_body(body := build_answer())
        kept_size = len(encode_body(replace(body, transfer=None, payload=None)))
        if not has_whole_length:
            return RawAnswer(200, content[:kept_size])
        return RawAnswer(200, content, (), len(content) - kept_size)

    network.decide_round(1, is_final=True)
    network.intercept_answers("state", truncate_answer)

    assert phone.run_visit(backlog=1) == ["labels 1 7", "NOT_VOTED"]


def test_answer_to_a_put_must_be_complete(network, phone):
    network.intercept_answers("enrollment", lambda *_: RawAnswer(200, bytes(50), (), 50))

    assert phone.run_visit() == ["NOT_VOTED"]
    assert len(network.list_requests("enrollment")) == 2
