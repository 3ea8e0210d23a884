"""Builds a phone's requests and verifies their answers. The tests choose servers and repeat."""

from typing import NamedTuple

from msgspec.structs import replace

from tallynet.tally.labels import Labels
from tallynet.tally.vector import compute_vector_digest
from tallynet.voter_protocol.access import Access, encode_authorization
from tallynet.voter_protocol.bodies import Body, Transfer, decode_body, encode_body
from tallynet.voter_protocol.certificates import Signed, verify_certificate, verify_next_list
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.statements import (
    Confirmation,
    DecidedResult,
    FinalResult,
    Freshness,
    Participation,
    Receipt,
    Result,
    ServerList,
    Vote,
)


class Request(NamedTuple):
    route: str
    query: dict
    body: bytes = b""


class Reply(NamedTuple):
    code: str  # the error code, or the status code of a success
    body: Body | None = None
    statement: object = None  # of the verified certificate
    text: str = ""


class Phone:
    def __init__(self, index, key, server_list, task):
        self.index, self.key, self.task = index, key, task
        self.server_list = ServerList.decode_record(Signed.decode_record(server_list).statement)
        self.labels = {}  # by round
        self.results, self.ticket, self.signs_reads = {}, b"", True
        self.server_offset = index  # of the listed server that it asks next

    def build_signed_request(self, name, statement, **sections):
        body = Body(signed=Signed.sign_statement(statement, self.index, self.key), **sections)
        return Request(f"PUT /v1/{name}", self._build_query(), encode_body(body))

    def build_state_request(self, after, is_signed=True, **parameters):
        parameters["authorization"] = (
            self.build_authorization() if is_signed and self.signs_reads else ""
        )
        return Request("GET /v1/state", self._build_query(after=after, **parameters))

    def build_authorization(self, **changes):
        access = Access(
            self.server_list.network_id, self.server_list.sequence, self.index, self.ticket
        )
        return encode_authorization(
            Signed.sign_statement(replace(access, **changes), self.index, self.key)
        )

    def build_vote(self, round_number, vector, start=0, stop=None, **changes):
        """`start` and `stop` select a part of the payload. `changes` apply to the statement."""
        base = self.labels.get(round_number - 1)
        payload = PayloadCodec(self.task, base and base.vector).encode_payload(Labels(vector))
        transfer = Transfer.describe_payload(payload, round_number - 1 if base else 0, start)
        digest, network_id = compute_vector_digest(vector), self.server_list.network_id
        vote = replace(Vote(network_id, round_number, self.index, digest, self.task), **changes)
        return self.build_signed_request(
            "vote", vote, transfer=transfer, payload=payload[start:stop]
        )

    def build_confirmation(self, round_number, decision_hash=None, evidence=None):
        decision_hash = decision_hash or self.results[round_number].decision_hash
        statement = Confirmation(
            self.server_list.network_id, round_number, self.index, decision_hash
        )
        return self.build_signed_request("confirmation", statement, evidence=evidence)

    def read_answer(self, status_code, content):
        if status_code >= 400:
            return Reply(content.decode().partition(":")[0], text=content.decode())
        body, statement = decode_body(content), None
        for signed in body.server_lists:
            if ServerList.decode_record(signed.statement).sequence > self.server_list.sequence:
                self.server_list = verify_next_list(signed, self.server_list)
        if body.signed is not None:
            types = (Receipt, Participation, DecidedResult, FinalResult, Freshness)
            statement = verify_certificate(body.signed, self.server_list, *types)
        if isinstance(statement, Result):
            self.results[statement.round_number] = statement
            if body.payload is not None and not body.transfer.offset:
                base_round = body.transfer.base_round
                base = self.labels[base_round].vector if base_round else None
                labels = PayloadCodec(statement.task, base).decode_result(body.payload, statement)
                self.labels[statement.round_number] = labels
        return Reply(str(status_code), body, statement)

    def _build_query(self, **parameters):
        values = {"list": self.server_list.sequence} | parameters
        return {name: str(value) for name, value in values.items()}
