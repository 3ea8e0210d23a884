"""Builds batches and the histories that list them."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.batch import Batch
from tallynet.protocol.records.decision import Abort, Bootstrap, Checkpoint, Decision
from tallynet.simulation.scenario import build_genesis, build_member
from tallynet.simulation.storage import Storage


def build_set(*indices):
    return PeerSet.from_indices(indices)


def build_batch(height, *voters):
    return Batch(height, build_set(*voters), {0: height})


def build_recovered(height, voter):
    return Batch(height, build_set(voter), {0: 1}, {voter: bytes(20)})


def build_history():
    """Height 2 is released. Voter 0 is recovered from it, and voter 1 is in the batch of 3."""
    history = History(build_genesis(Settings(), list(map(build_member, range(5)))), Disk(Storage()))
    peers = history.epoch.registry.indices
    for earlier in (
        Bootstrap(),
        Abort(""),
        Checkpoint(build_batch(3, 1), (build_recovered(2, 0),)),
    ):
        history.append_decisions([Decision(*history.epoch.position, earlier, peers)])
    return history
