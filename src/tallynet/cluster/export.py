"""Export the bundle of one host from a cluster directory."""

import shutil
from pathlib import Path

from tallynet.cluster.locks import lock_stopped_peer
from tallynet.cluster.manifest import Cluster, load_cluster, write_manifest
from tallynet.cluster.processes import require_stopped
from tallynet.cluster.space import GenesisWriter, require_space
from tallynet.errors import OperatorError
from tallynet.runtime.directory import GENESIS_NAME
from tallynet.runtime.files import stage_directory


def export_cluster(cluster: Cluster, output_directory: Path) -> Cluster:
    """Copy the stopped peers of `cluster` to a new cluster directory without the operator key."""
    require_stopped(cluster)
    writer = GenesisWriter(b"")

    def copy_file(source: str, destination: str) -> None:
        nonlocal writer
        if Path(source).name != GENESIS_NAME:
            shutil.copy2(source, destination)
            return
        if (content := Path(source).read_bytes()) != writer.content:
            writer = GenesisWriter(content)
        writer.write_copy(Path(destination))

    with stage_directory(output_directory) as staging_path:
        for position, peer in enumerate(cluster.peers):
            source, path = cluster.get_peer_directory(peer), staging_path / peer.directory
            if staging_path.is_relative_to(source.resolve()):
                raise OperatorError(f"{output_directory} is inside the peer directory {source}")
            if not path.resolve().is_relative_to(staging_path):
                raise OperatorError(f"{source} is outside {cluster.directory}; copy it separately")
            try:
                with lock_stopped_peer(cluster, peer):
                    shutil.copytree(source, path, copy_function=copy_file, dirs_exist_ok=True)
            except shutil.Error as error:
                failed_path, _, reason = error.args[0][0]
                raise OperatorError(f"cannot copy {failed_path}: {reason}") from error
            if position == 0:
                require_space(path, len(cluster.peers) - 1, output_directory)
        write_manifest(staging_path, cluster.peers)
    return load_cluster(output_directory)
