"""A device whose disk is from another chain, as if all other peers were restored from a backup."""

import msgspec
from msgspec.structs import replace

from tallynet.protocol.interface import Key, Table, VoteState, WriteBatch
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Decision
from tallynet.simulation.client import build_vote
from tallynet.simulation.node import Environment, Hooks, Node, Process
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.storage import Storage
from tallynet.simulation.violation import ViolationError

_POLL_INTERVAL_SECONDS = 1.0


def fork_storage(storage: Storage, fork_height: int, salt: int) -> Storage:
    """Return a copy whose decisions mean the same, but have other hashes from `fork_height` on."""
    rows, previous_hash = {}, None
    for height in range(fork_height, storage.get_height()):
        data = storage.read_row(key := Key(Table.DECISION, height)) or b""
        if previous_hash is None:  # a decoder ignores a further field
            fields = msgspec.msgpack.decode(Decision.decode_record(data).encoded)
            decision = Decision.decode_record(msgspec.msgpack.encode([*fields, salt]))
        else:
            decision = replace(Decision.decode_record(data), previous_hash=previous_hash)
        rows[key], previous_hash = decision.encoded, decision.compute_hash()
    fork = storage.copy_contents()
    fork.apply_batch(WriteBatch(rows, {}))
    return fork


def start_diverged_process(simulation: Simulation, peer: int) -> Process:
    """Run the stopped `peer` from a fork of its disk, until `peer` itself is started again.

    No check observes the process, so any vote of it that counts is one that nobody submitted.
    """
    node, hooks = simulation.nodes[peer], Hooks()
    assert node.process is None
    environment = Environment(simulation.scenario, simulation.scheduler, simulation.random, hooks)
    fork = Node(environment, node.member, node.host, list(node.contacts.values()))
    fork.is_diverged = True
    fork.storage = fork_storage(node.storage, BOOTSTRAP_HEIGHT, simulation.random.getrandbits(60))
    simulation.network.attach_hooks(hooks)
    fork.start_process()
    assert fork.process is not None
    _submit_vote(simulation, fork.process)
    return fork.process


def _submit_vote(simulation: Simulation, process: Process) -> None:
    if not process.is_running:
        return
    peer, vote = process.peer, build_vote([0] * simulation.scenario.genesis.settings.probe_count)
    result = process.call_peer(peer.requests.submit_vote, peer.last_final_round + 1, vote)
    if result.state is not VoteState.CATCHING_UP:
        raise ViolationError("divergence", f"peer {process.index} is ready on another chain")
    simulation.scheduler.call_later(_POLL_INTERVAL_SECONDS, _submit_vote, simulation, process)
