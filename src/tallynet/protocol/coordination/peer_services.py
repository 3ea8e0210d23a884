"""The components that outlive a height, from which each attempt is constructed."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from tallynet.protocol.chain.history import History
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.chain.labels import LabelStore
from tallynet.protocol.chain.peer_versions import PeerVersions
from tallynet.protocol.environment.change_verifier import ChangeVerifier
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.replication.finality import Finality
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.holder.inventory_reporter import InventoryReporter
from tallynet.protocol.roles.maintenance.heartbeats import Heartbeats
from tallynet.protocol.roles.maintenance.repair import Repair
from tallynet.protocol.roles.voter.listed_vote import ListedVote
from tallynet.protocol.services.dispersal.upload_bases import UploadBases
from tallynet.protocol.services.routing.freshness_forwarder import FreshnessForwarder
from tallynet.protocol.services.tallying.fold_driver import FoldDriver
from tallynet.protocol.services.task_files.readiness import TaskReadiness
from tallynet.protocol.services.voter_leases import VoterLeases


@dataclass(frozen=True)
class PeerServices:
    environment: Environment
    detector: FailureDetector
    disk: Disk
    random: Random
    verifier: ChangeVerifier
    history: History
    freshness: Freshness
    finality: Finality
    labels: LabelStore
    folds: FoldDriver
    bases: UploadBases
    leases: VoterLeases
    heartbeats: Heartbeats
    repair: Repair
    forwarder: FreshnessForwarder
    listed_vote: ListedVote
    inventory: InventoryReporter
    tunnel: HolderTunnel
    versions: PeerVersions
    task_readiness: TaskReadiness
    get_measured_uplink: Callable[[], int]
    get_history_source: Callable[[], int | None]
