"""A simulated network with gateways. The simulator checks each round against the phones' votes."""

import hashlib
import itertools

import msgspec
import numpy as np
from msgspec.structs import replace

from tallynet.consensus.quorum import count_decision_quorum
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Member, Settings
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.phone_changes import MAX_BATCH_PHONE_COUNT, PhoneBatch
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.protocol.versions import NEWEST_VERSION
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.server_lists import derive_simulated_key
from tallynet.simulation.simulation import Simulation
from tallynet.tally.vector import compute_vector_digest
from tallynet.voter_protocol.certificates import OPERATOR_SIGNER, Signed
from tallynet.voter_protocol.keys import derive_signing_key
from tallynet.voter_protocol.statements import (
    FinalResult,
    Receipt,
    Result,
    Server,
    ServerList,
    Task,
    Ticket,
)
from tests.gateway.phone import Phone, Reply
from tests.simulation.support import PROBE_COUNT, TIMEOUT_SECONDS, start_peers

NETWORK_ID, LIST_KEY = bytes(range(32)), derive_signing_key(b"lists")
TASK = Task(PROBE_COUNT, 5, "words")
CLIENT_TIMEOUT_SECONDS = 12
ABSENT_KEY = bytes(65)


def sign_list(sequence, indices, first_replaced_round=0, lineage=None):
    servers = tuple(Server(i, derive_simulated_key(i).public_key, f"https://s{i}") for i in indices)
    quorum = count_decision_quorum(len(servers), 60)
    content = ServerList(
        NETWORK_ID, sequence, LIST_KEY.public_key, first_replaced_round, quorum, servers, b""
    )
    content = replace(content, lineage=lineage)
    return Signed.sign_statement(content, OPERATOR_SIGNER, LIST_KEY).encode_record()


def sign_certificate(statement, signers):
    parts = [Signed.sign_statement(statement, i, derive_simulated_key(i)) for i in signers]
    return Signed(parts[0].statement, tuple(part.signatures[0] for part in parts))


def build_phone_member(index):
    return build_member(index, accepts_inbound=False, is_intermittent=True)


def generate_vector(round_number, voter, variant=0):
    generator = np.random.default_rng([round_number, voter, variant])
    return generator.integers(-1, TASK.class_count, PROBE_COUNT, np.int32)


class _Simulation(Simulation):
    def add_node(self, member):
        """An absent phone is registered, and has no node."""
        return None if member.signing_key == ABSENT_KEY else super().add_node(member)


class Fleet:
    def __init__(
        self,
        server_count=7,
        phone_count=20,
        listed=None,
        seed=0,
        absent_count=0,
        cluster_version=NEWEST_VERSION,
        **settings,
    ):
        self.servers = list(range(server_count))
        self.listed = list(listed or self.servers)
        self.first_list = sign_list(1, self.listed)
        first_phone = server_count + absent_count
        indices = range(first_phone, first_phone + phone_count)
        absent = (
            Member(
                i, b"", "", 0, accepts_inbound=False, is_intermittent=True, signing_key=ABSENT_KEY
            )
            for i in range(server_count, first_phone)
        )
        members = [*map(build_member, self.servers), *absent, *map(build_phone_member, indices)]
        settings = Settings(
            probe_count=PROBE_COUNT, class_count=5, task_digest=TASK.task_digest, **settings
        )
        genesis = build_genesis(settings, members, cluster_version=cluster_version)
        genesis = replace(genesis, server_list=self.first_list)
        self.simulation = _Simulation(Scenario(seed=seed, genesis=genesis, timing=Timing()))
        self.phones = [self.create_phone(index) for index in indices]
        self.advance_time = self.simulation.scheduler.advance_time
        self._order_sequences = itertools.count(1)
        start_peers(self.simulation, self.servers)
        self.advance_time(3)

    def create_phone(self, index):
        return Phone(index, derive_simulated_key(index), self.first_list, TASK)

    def get_peer(self, server):
        return self.simulation.nodes[server].process.peer

    def wait_until(self, condition, timeout=TIMEOUT_SECONDS):
        self.simulation.wait_until(condition, timeout, "the condition")

    def start_request(self, server, request):
        """Return the list to which the answer is appended."""
        answers = []
        if (process := self.simulation.nodes[server].process) is not None:
            process.add_event(
                "phone", process.peer.gateway.handle_request, *request, answers.append
            )
        return answers

    def send_requests(self, requests):
        """Send each (phone, server, request) at once, and return the replies."""
        pending = [self.start_request(server, request) for _, server, request in requests]
        deadline = self.simulation.scheduler.now + CLIENT_TIMEOUT_SECONDS
        self.wait_until(lambda: all(pending) or self.simulation.scheduler.now > deadline)
        return [
            self.read_answer(item[0], answers)
            for item, answers in zip(requests, pending, strict=True)
        ]

    def send_request(self, phone, server, request):
        return self.send_requests([(phone, server, request)])[0]

    def read_answer(self, phone, answers):
        if not answers:
            return Reply("no_answer")
        ((status_code, content, retry_after_seconds, _),) = answers
        assert (retry_after_seconds is not None) == (status_code in (429, 503))
        reply, simulation = phone.read_answer(status_code, content), self.simulation
        if isinstance(statement := reply.statement, Receipt):
            simulation.promises.check_phone_receipt(statement)
        elif isinstance(statement, Result):
            final_round = simulation.promises.rounds[statement.round_number]
            assert statement.decision_hash == final_round.decision.compute_hash()
            assert statement.labels_digest == compute_vector_digest(final_round.labels.vector)
            if isinstance(statement, FinalResult):
                assert statement.round_number <= simulation.confirmations.last_confirmed_round
            simulation.confirmations.record_phone(phone.index, final_round.decision.height)
        return reply

    def send_with_failover(self, phones, build_request, servers=None):
        """Each phone begins at another server. Return the first reply that is no 5xx."""
        servers, replies = servers or self.listed, {}
        for step in range(60):
            remaining = [phone for phone in phones if phone not in replies]
            batch = [
                (p, servers[(p.index + step) % len(servers)], build_request(p)) for p in remaining
            ]
            for phone, reply in zip(remaining, self.send_requests(batch), strict=True):
                if reply.code not in ("no_answer", "unavailable", "round_not_open"):
                    replies[phone] = reply
            if len(replies) == len(phones):
                return [replies[phone] for phone in phones]
            self.advance_time(1)
        raise AssertionError(f"no server has answered; the last reply is {reply}")

    def build_vote(self, phone, round_number, variant=0, **options):
        vector = generate_vector(round_number, phone.index, variant)
        vote = Vote(vector, compute_vector_digest(vector))
        self.simulation.promises.record_phone_vote(round_number, phone.index, vote)
        return phone.build_vote(round_number, vector, **options)

    def submit_votes(self, phones, round_number, servers=None):
        replies = self.send_with_failover(
            phones, lambda p: self.build_vote(p, round_number), servers
        )
        for phone, reply in zip(phones, replies, strict=True):
            digest = compute_vector_digest(generate_vector(round_number, phone.index))
            assert reply.code == "200", reply
            receipt = reply.statement
            assert (receipt.round_number, receipt.voter) == (round_number, phone.index)
            assert receipt.vote_id == digest[:20]
        return [reply.statement for reply in replies]

    def fetch_results(self, phones, round_number, servers=None):
        def build_request(phone):
            return phone.build_state_request(
                round_number - 1, base=int(round_number - 1 in phone.labels)
            )

        return [
            reply.statement for reply in self.send_with_failover(phones, build_request, servers)
        ]

    def confirm_result(self, phones, round_number, servers=None):
        self.fetch_results(phones, round_number, servers)
        replies = self.send_with_failover(
            phones, lambda p: p.build_confirmation(round_number), servers
        )
        assert {reply.code for reply in replies} == {"200"}
        return [reply.statement for reply in replies]

    def wait_for_decision(self, round_number):
        final_round = self.simulation.wait_for_round(round_number, 5 * TIMEOUT_SECONDS)
        self.advance_time(2)
        return final_round

    def run_round(self, round_number, phones=None, servers=None):
        """Return the simulator's reference of the round, once it is final."""
        phones = phones or self.phones
        self.submit_votes(phones, round_number, servers)
        final_round = self.wait_for_decision(round_number)
        self.confirm_result(phones, round_number, servers)
        self.wait_until(lambda: self.simulation.confirmations.last_confirmed_round == round_number)
        self.advance_time(2)
        return final_round

    def publish_list(self, encoded, server=0):
        digest, sequence = hashlib.sha256(encoded).digest(), next(self._order_sequences)
        order = self.simulation.sign_change(
            KeyOrder(sequence, "publish", digest, server_list=encoded)
        )
        process = self.simulation.nodes[server].process
        process.add_event("order", process.peer.requests.submit_key_orders, [order])
        self.wait_until(lambda: process.peer.keyring.sequence == sequence, 2 * TIMEOUT_SECONDS)
        self.advance_time(2)

    def import_phones(self, count, cohort="", server=0):
        """Register them with the next indices. `create_phone` has the keys of only the last 300."""
        process = self.simulation.nodes[server].process
        start = process.peer.registry.indices.index_limit
        for first_index in range(start, start + count, MAX_BATCH_PHONE_COUNT):
            indices = range(first_index, min(first_index + MAX_BATCH_PHONE_COUNT, start + count))
            keys = (
                ABSENT_KEY
                if index < start + count - 300
                else derive_simulated_key(index).public_key
                for index in indices
            )
            batch = self.simulation.sign_change(PhoneBatch(first_index, b"".join(keys), cohort))
            process.add_event("phones", process.peer.requests.submit_phone_batch, batch)
            self.wait_until(lambda index=first_index: index in process.peer.registry.members)
        self.advance_time(3)
        return range(start, start + count)

    def build_ticket(self, index):
        member = self.simulation.sign_change(build_phone_member(index))
        return Ticket(NETWORK_ID, index, member.signing_key, msgspec.msgpack.encode(member))
