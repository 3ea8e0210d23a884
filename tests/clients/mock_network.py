"""Gateways for one phone, on one loopback port. A test decides the rounds and alters answers."""

import contextlib
import hashlib
import http.server
import ssl
import threading
import urllib.parse
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives import serialization
from msgspec.structs import replace

from tallynet.cluster.gateway_authority import GatewayAuthority
from tallynet.cluster.server_lists import build_lineage
from tallynet.protocol.records.server_lists import extend_lists
from tallynet.protocol.roles.gateway.answers import RefusalError
from tallynet.protocol.roles.gateway.list_comparison import select_substitute_lists
from tallynet.protocol.roles.gateway.parameters import parse_parameters
from tallynet.tally.labels import Labels
from tallynet.tally.vector import compute_vector_digest
from tallynet.voter_protocol import statements as s
from tallynet.voter_protocol.access import Access, decode_authorization
from tallynet.voter_protocol.bodies import (
    Admission,
    Body,
    Status,
    Transfer,
    decode_body,
    encode_body,
)
from tallynet.voter_protocol.certificates import Signature, Signed
from tallynet.voter_protocol.codec import PayloadCodec
from tallynet.voter_protocol.keys import derive_signing_key

TASK = s.Task(30_000, 1_000, "")  # a random vote has several parts
NETWORK_ID, VOTER, SERVER_COUNT, QUORUM = bytes(range(32)), 9, 4, 3
OPERATOR_KEY = derive_signing_key(b"operator")
SERVER_KEYS = [derive_signing_key(bytes([index])) for index in range(SERVER_COUNT)]


class Request(NamedTuple):
    server: int
    route: str
    query: dict
    body: Body
    authorization: str = ""
    client_port: int = 0  # it identifies the connection


class RawAnswer(NamedTuple):
    status: int
    content: bytes
    headers: tuple = ()
    missing_size: int = 0  # the connection ends this many bytes before the declared length


def build_error(status, code, *headers):
    return RawAnswer(status, f"{code}: a message".encode(), headers)


def interrupt_answer(body, payload_size):
    """The connection ends after that many bytes of the payload."""
    return RawAnswer(200, encode_body(body), (), max(0, len(body.payload) - payload_size))


def generate_vector(seed):
    """Vectors differ in one probe of 100, so that a base makes their payloads smaller."""
    vector = np.random.default_rng(0).integers(-1, TASK.class_count, TASK.probe_count, np.int32)
    vector[seed % 100 :: 100] = seed % TASK.class_count
    return vector


def sign_certificate(statement, signers=range(QUORUM), keys=SERVER_KEYS):
    data = statement.encode_record()
    return Signed(data, tuple(Signature(i, keys[i].create_signature(data)) for i in signers))


class MockNetwork:
    def __init__(self, port, tls_root):
        servers = tuple(
            s.Server(index, key.public_key, f"https://127.0.0.1:{port}/{index}")
            for index, key in enumerate(SERVER_KEYS)
        )
        self.server_list = s.ServerList(
            NETWORK_ID, 1, OPERATOR_KEY.public_key, 0, QUORUM, servers, tls_root, 3
        )
        self.lists = [Signed.sign_statement(self.server_list, 0, OPERATOR_KEY)]
        self.results, self.labels, self.votes, self.vote_ids = {}, {}, {}, {}
        self.last_final_round, self.attempt, self.renewal_height = 0, 1, None
        self.requests, self.is_closed = [], threading.Event()
        self._interceptors, self._uploads, self._phone_key = [], {}, None

    def enroll_phone(self, phone):
        self._phone_key = phone.public_key
        ticket = s.Ticket(NETWORK_ID, VOTER, phone.public_key, b"")
        (phone.directory / "ticket.bin").write_bytes(ticket.encode_record())
        (phone.directory / "server_list.bin").write_bytes(self.lists[0].encode_record())

    def publish_list(self, **changes):
        changes = {"sequence": len(self.lists) + 1, "first_replaced_round": 0} | changes
        self.server_list = replace(self.server_list, **{"lineage": None} | changes)
        self.lists.append(Signed.sign_statement(self.server_list, 0, OPERATOR_KEY))

    def issue_list(self, issue_time, first_replaced_round=0):
        """Publish a list with a lineage, as the operator's commands do."""
        previous = [s.ServerList.decode_record(item.statement) for item in self.lists]
        lineage = build_lineage(previous, issue_time, first_replaced_round)
        self.publish_list(first_replaced_round=first_replaced_round, lineage=lineage)

    def restore_lists(self, list_count):
        del self.lists[list_count:]
        self.server_list = s.ServerList.decode_record(self.lists[-1].statement)

    def decide_round(self, round_number, is_final, seed=0):
        vector = generate_vector(round_number + seed)
        labels = self.labels[round_number] = Labels(vector, np.minimum(vector, 3).astype(np.int8))
        previous = self.results.get(round_number - 1)
        self.results = {r: result for r, result in self.results.items() if r < round_number}
        self.results[round_number] = s.DecidedResult(
            NETWORK_ID,
            1,
            round_number,
            self.attempt,
            hashlib.sha256(vector).digest(),
            previous.decision_hash if previous else s.NO_DIGEST,
            compute_vector_digest(vector),
            labels.compute_exponents_digest(),
            7,
            10,
            TASK,
        )
        self.last_final_round = round_number - (not is_final)

    def intercept_answers(self, route, alter, count=1):
        """`alter(request, build_answer)` answers the next `count` requests of `route`."""
        self._interceptors += [(route, alter)] * count

    def clear_interceptors(self):
        self._interceptors.clear()

    def list_requests(self, route):
        return [request for request in self.requests if request.route == route]

    def get_result(self, round_number):
        kind = s.FinalResult if round_number <= self.last_final_round else s.DecidedResult
        result = replace(self.results[round_number], list_sequence=len(self.lists))
        return kind(*(getattr(result, name) for name in result.__struct_fields__))

    def handle_request(self, request):
        self.requests.append(request)

        def build_answer():
            signed = request.body.signed or decode_authorization(request.authorization)
            assert signed.is_signed_by(VOTER, self._phone_key)
            if request.body.signed is None:
                access = Access.decode_record(signed.statement)
                assert access.list_sequence == int(request.query["list"])
                assert s.Ticket.decode_record(access.ticket).voter == access.voter == VOTER
            published = extend_lists((), (item.encode_record() for item in self.lists))
            try:
                if lists := select_substitute_lists(published, parse_parameters(request.query)):
                    return Body(server_lists=lists, repeat=b"")
            except RefusalError as error:
                return RawAnswer(error.answer.status_code, error.answer.body)
            lists = tuple(self.lists[int(request.query["list"]) :][:8])
            body = Body() if len(lists) == 8 else getattr(self, f"_answer_{request.route}")(request)
            return replace(body, server_lists=lists)

        entry = next((item for item in self._interceptors if item[0] == request.route), None)
        if entry is not None:
            self._interceptors.remove(entry)
        answer = entry[1](request, build_answer) if entry else build_answer()
        if isinstance(answer, RawAnswer):
            return answer
        is_partial = request.route == "vote" and answer.transfer is not None
        return RawAnswer(202 if is_partial else 200, encode_body(answer))

    def _answer_enrollment(self, _):
        return Body()

    def _answer_state(self, request):
        query, after = request.query, int(request.query["after"])
        status = Status(
            self.last_final_round, len(self.results), self.attempt, TASK, self.renewal_height
        )
        body = Body(status=status)
        served = max(after + 1, self.last_final_round - int(query.get("backlog", 10**6)) + 1)
        if after in self.results:
            body = replace(body, held_hash=self.results[after].decision_hash)
        if served not in self.results:
            return body
        body = replace(body, signed=sign_certificate(self.get_result(served)))
        if served == after + 1 and query.get("decided") == "1":
            return body
        base_round = after if served == after + 1 and query.get("base") == "1" else 0
        payload = self.create_codec(base_round).encode_payload(self.labels[served])
        transfer = Transfer.describe_payload(payload, base_round)
        if query.get("payload") == transfer.payload_digest.hex():
            transfer = replace(transfer, offset=int(query["offset"]))
        return replace(body, transfer=transfer, payload=payload[transfer.offset :])

    def _answer_confirmation(self, request):
        confirmation = s.Confirmation.decode_record(request.body.signed.statement)
        round_number, digest = confirmation.round_number, confirmation.decision_hash
        vote_id = self.vote_ids.get(round_number)
        fields = round_number, VOTER, digest, vote_id is not None, vote_id or s.NO_VOTE_ID
        return Body(signed=sign_certificate(s.Participation(NETWORK_ID, len(self.lists), *fields)))

    def _answer_presence(self, request):
        """Only a nonce makes a gateway ask the others, so without one it may lack the vote."""
        presence = s.Presence.decode_record(request.body.signed.statement)
        number = len(self.results) + 1
        is_known = number in self.votes and presence.nonce != s.NO_DIGEST
        status = Status(self.last_final_round, len(self.results), self.attempt, TASK)
        return Body(status=status, admission=Admission(number, self.attempt) if is_known else None)

    def _answer_vote(self, request):
        vote, transfer = s.Vote.decode_record(request.body.signed.statement), request.body.transfer
        payload = self._uploads.setdefault(transfer.payload_digest, bytearray())
        if transfer.offset == len(payload):
            payload += request.body.payload
        if len(payload) < transfer.size:
            return Body(transfer=replace(transfer, offset=len(payload)))
        vector = self.create_codec(transfer.base_round).decode_payload(bytes(payload)).vector
        assert (compute_vector_digest(vector), vote.task) == (vote.vote_digest, TASK)
        self.votes.setdefault(vote.round_number, vector)
        vote_id = self.vote_ids.setdefault(vote.round_number, vote.vote_id)
        fields = len(self.lists), vote.round_number, self.attempt, VOTER, vote_id
        return Body(signed=sign_certificate(s.Receipt(NETWORK_ID, *fields)))

    def create_codec(self, base_round):
        return PayloadCodec(TASK, self.labels[base_round].vector if base_round else None)


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        _, server, _, route = url.path.split("/")
        body = decode_body(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        query = dict(urllib.parse.parse_qsl(url.query))
        authorization, port = self.headers.get("Authorization", ""), self.client_address[1]
        answer = self.server.network.handle_request(
            Request(int(server), route, query, body, authorization, port)
        )
        self.close_connection = answer.missing_size > 0
        with contextlib.suppress(OSError):  # the phone has stopped reading
            self.send_response(answer.status)
            for name, value in (("Content-Length", len(answer.content)), *answer.headers):
                self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(answer.content[: len(answer.content) - answer.missing_size])

    do_PUT = do_GET  # noqa: N815 - the base class calls this name

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serve_mock_network(directory, certified_host="127.0.0.1"):
    authority, key = GatewayAuthority(directory), derive_signing_key(b"TLS").private_key
    pem = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    (directory / "tls.pem").write_bytes(
        authority.issue_certificate(certified_host, key.public_key())
        + key.private_bytes(*pem, serialization.NoEncryption())
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "tls.pem")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.socket = context.wrap_socket(
            server.socket, server_side=True, do_handshake_on_connect=False
        )
        server.network = MockNetwork(server.server_port, authority.tls_root)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield server.network
        finally:
            server.network.is_closed.set()
            server.shutdown()
