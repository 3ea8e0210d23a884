"""A message with invalid content may close its connection, and must not stop the receiver."""

from collections import deque
from random import Random

import msgspec
import numpy as np
import pytest

from tallynet.consensus.peer_set import MAX_PEER_INDEX, PeerSet
from tallynet.protocol.environment.disk import build_initial_batch
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.genesis import Genesis, Member, Settings
from tallynet.protocol.messages.dispersal import CellView
from tallynet.protocol.messages.frames import decode_messages, encode_messages
from tallynet.protocol.peer import Peer
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.roles.voter.voter import Vote
from tallynet.simulation.storage import Storage
from tallynet.tally.vector import compute_vector_digest

PEER_COUNT = 9
SETTINGS = Settings(
    probe_count=60,
    class_count=50,
    straggler_timeout_seconds=2,
    holders_per_cell=4,
    relay_fanout=2,
    relay_chunk_bytes=100,
)
MEMBERS = tuple(Member(index, b"", "", 0, 1_000) for index in range(PEER_COUNT))
STEP_SECONDS = 0.25


def mutate_value(value, random):
    """Change one element of a decoded MessagePack value, mostly to another one of its type."""
    if isinstance(value, list) and value and random.random() < 0.9:
        index = random.randrange(len(value))
        return [*value[:index], mutate_value(value[index], random), *value[index + 1 :]]
    if isinstance(value, list):
        return random.choice([[], value[1:], value + value, [random.randrange(99)]])
    if isinstance(value, dict):
        return value | {random.choice([0, 5, 99, 2**40]): next(iter(value.values()), 1)}
    if isinstance(value, bytes):
        if value and random.random() < 0.5:
            index = random.randrange(len(value))
            return value[:index] + random.randbytes(1) + value[index + 1 :]
        return random.choice([b"", value[:-1], value + b"\1", random.randbytes(len(value))])
    if isinstance(value, bool):
        return not value
    return random.choice([0, 1, 2, 3, random.randrange(60), 2**20, 2**40, 2**62, None])


class MutatingNetwork:
    """Delivers every message, and before some of them an altered copy."""

    def __init__(self, seed):
        self.random = Random(seed)
        self.now = 0.0
        self.rejection_count = self.frame_count = 0
        self.storages = [Storage() for _ in MEMBERS]
        for storage in self.storages:
            storage.apply_batch(build_initial_batch())
        self.peers = [self.start_peer(index) for index in range(PEER_COUNT)]
        self.stopped = set()
        self.queue = deque()

    def start_peer(self, index):
        genesis, seed = Genesis(SETTINGS, b"", MEMBERS), self.random.getrandbits(128)
        timing = Timing(
            repair_delay_seconds=3,
            abort_timeout_seconds=2,
        )
        return Peer(
            genesis,
            MEMBERS[index],
            self.storages[index],
            seed,
            self.now,
            timing,
            derive_tunnel_key=lambda _: bytes(64),
        )

    def apply_effects(self, index):
        effects = self.peers[index].collect_effects()
        self.queue.extend((index, *item) for item in effects.messages)
        if effects.write_batch is not None:
            self.storages[index].apply_batch(effects.write_batch)
            self.peers[index].handle_write_done(self.now)
            self.apply_effects(index)

    def deliver_frame(self, sender, destination, frame):
        self.frame_count += 1
        try:
            for message in decode_messages(frame):
                self.peers[destination].handle_message(sender, message, self.now)
        except (msgspec.DecodeError, RemoteProtocolError):
            self.rejection_count += 1
        self.apply_effects(destination)

    def run_step(self, mutation_probability):
        random = self.random
        self.now += STEP_SECONDS
        if random.random() < 0.05:
            index = random.randrange(PEER_COUNT)
            self.peers[index] = self.start_peer(index)
            self.stopped = set(random.sample(range(PEER_COUNT), random.randrange(4)))
        for index in set(range(PEER_COUNT)) - self.stopped:
            peer = self.peers[index]
            peer.handle_timeout(self.now)
            vector = np.array(random.choices(range(-1, 4), k=SETTINGS.probe_count), np.int32)
            vote = Vote(vector, compute_vector_digest(vector))
            if peer.is_ready and random.random() < 0.3:
                peer.requests.submit_vote(peer.last_final_round + 1, vote, self.now)
                if peer.last_final_round and random.random() < 0.1:
                    peer.requests.read_tally(
                        peer.last_final_round, 0, SETTINGS.probe_count, self.now
                    )
            self.apply_effects(index)
        for _ in range(min(len(self.queue) * 4, 1_000)):
            if not self.queue:
                break
            sender, destination, message = self.queue.popleft()
            if destination in self.stopped or destination >= PEER_COUNT:
                self.peers[sender].handle_connection_failure(destination, self.now)
                continue
            frame = encode_messages([message])
            if random.random() < mutation_probability:
                ((tag, *fields),) = msgspec.msgpack.decode(frame)
                altered = msgspec.msgpack.encode([[tag, *mutate_value(fields, random)]])
                others = [index for index in range(PEER_COUNT + 1) if index != destination]
                self.deliver_frame(
                    random.choice([sender, *others[:1], others[-1]]), destination, altered
                )
            self.deliver_frame(sender, destination, frame)


@pytest.mark.parametrize("seed", range(20))
def test_altered_messages_raise_only_remote_protocol_errors(seed):
    network = MutatingNetwork(seed)
    for step in range(160):
        network.run_step(mutation_probability=0.05 if step > 40 else 0)
    assert 0 < network.rejection_count < network.frame_count


def test_frame_whose_peer_sets_expand_past_the_limit_is_refused():
    full_set = PeerSet((1 << MAX_PEER_INDEX + 1) - 1)
    frame = encode_messages([CellView(2, full_set)] * 400)
    assert len(frame) < 8_000
    with pytest.raises(msgspec.DecodeError, match="peer sets need more than"):
        decode_messages(frame)
