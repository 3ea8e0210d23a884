"""A device whose disk is from another chain, as if all other peers were restored from a backup."""

import dataclasses

import msgspec
from msgspec.structs import replace

from tallynet.phone.state import HeldResult
from tallynet.protocol.interface import Key, Table, VoteState, WriteBatch
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Decision
from tallynet.simulation.client import build_vote
from tallynet.simulation.node import Hooks, Node, Process
from tallynet.simulation.phone_peer import read_phone_state, write_phone_state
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


def fork_phone_storage(storage: Storage, salt: int) -> Storage:
    """Return a copy whose results have other hashes.

    Their signatures are then invalid. Valid ones would be evidence, which stops every signer.
    """

    def fork_result(held: HeldResult | None) -> HeldResult | None:
        if held is None:
            return None
        statement = replace(held.statement, decision_hash=salt.to_bytes(32)).encode_record()
        return replace(held, certificate=replace(held.certificate, statement=statement))

    fork, state = storage.copy_contents(), read_phone_state(storage)
    assert state is not None
    state.final_result = fork_result(state.final_result)
    state.decided_result = fork_result(state.decided_result)
    write_phone_state(fork, state)
    return fork


def has_chain(node: Node) -> bool:
    """Return whether the disk has a decision or a result, of which a fork can differ."""
    if not node.member.is_intermittent:
        return node.storage.get_height() > BOOTSTRAP_HEIGHT
    state = read_phone_state(node.storage)
    return state is not None and bool(state.final_result or state.decided_result)


def start_diverged_process(simulation: Simulation, peer: int) -> Process:
    """Run the stopped `peer` from a fork of its disk, until `peer` itself is started again.

    No check observes the process, so any vote of it that counts is one that nobody submitted.
    """
    node, hooks = simulation.nodes[peer], Hooks()
    assert node.process is None
    environment = dataclasses.replace(node.environment, hooks=hooks, read_cpu_time=None)
    fork = Node(environment, node.member, node.host, list(node.contacts.values()))
    fork.is_diverged = True
    salt = simulation.random.getrandbits(60)
    if node.member.is_intermittent:
        fork.storage = fork_phone_storage(node.storage, salt)
    else:
        fork.storage = fork_storage(node.storage, BOOTSTRAP_HEIGHT, salt)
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
