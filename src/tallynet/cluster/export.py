"""Export the share of one host from a cluster directory."""

import shutil
from pathlib import Path

from tallynet.cluster.manifest import Cluster, load_cluster, write_manifest
from tallynet.cluster.processes import require_stopped
from tallynet.runtime.files import stage_directory


def export_cluster(cluster: Cluster, output_directory: Path) -> Cluster:
    """Copy the stopped peers of `cluster` to a new cluster directory without the operator key."""
    require_stopped(cluster)
    with stage_directory(output_directory) as staging_path:
        for peer in cluster.peers:
            source = cluster.get_peer_directory(peer)
            shutil.copytree(source, staging_path / peer.directory, dirs_exist_ok=True)
        write_manifest(staging_path, cluster.peers)
    return load_cluster(output_directory)
