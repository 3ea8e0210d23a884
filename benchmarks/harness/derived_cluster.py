"""Creates the peers of one host from a secret that all hosts know, so that nothing is copied.

No command of tallynet does that, so this module uses its code. Whoever knows the secret has every
key of the network.
"""

import hmac
from collections.abc import Sequence
from pathlib import Path

import msgspec

from benchmarks.harness.cluster import Addresses, collect_settings, get_peer_directory
from benchmarks.harness.workload import LATE_START_ACTIONS, Workload
from tallynet.cluster.creation import build_first_settings, build_member, build_peer_config
from tallynet.cluster.roster import RosterEntry
from tallynet.protocol.genesis import Genesis, Settings
from tallynet.runtime.directory import create_peer_directory
from tallynet.runtime.files import stage_directory
from tallynet.runtime.keys import derive_peer_public_key

# The Ed25519 public key of a private key that was discarded.
NO_OPERATOR_KEY = bytes.fromhex("acae8b95277ea2dd9406b3623768bd04ef7191f21c887dfa4610ad4838888b58")


def derive_cluster(
    secret: str, directory: Path, workload: Workload, addresses: Addresses, peers: Sequence[int]
) -> None:
    """The network has no operator, so nothing can be signed."""
    has_changes = workload.list_peers(*LATE_START_ACTIONS, "remove")
    if workload.learner_peers or has_changes or workload.minimum_label_votes > 1:
        raise SystemExit(
            "learners, membership changes and tally permissions need --prepare, not --secret"
        )
    indices = range(workload.peer_count)
    keys = [hmac.digest(secret.encode(), b"%d" % index, "sha256") for index in indices]
    rows = (addresses.build_roster_row(workload, index) for index in indices)
    roster = [msgspec.convert(row, RosterEntry, strict=False) for row in rows]
    members = tuple(build_member(i, derive_peer_public_key(keys[i]), roster[i]) for i in indices)
    settings = msgspec.convert(collect_settings(workload), Settings)
    genesis = Genesis(build_first_settings(settings), NO_OPERATOR_KEY, members)
    with stage_directory(directory) as staging_path:
        get_peer_directory(staging_path, 0).parent.mkdir()
        for peer in peers:
            config = build_peer_config(members[peer], roster[peer].api_port)
            path = get_peer_directory(staging_path, peer)
            create_peer_directory(path, config, keys[peer], genesis)
