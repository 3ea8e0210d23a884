"""Whether the fsynced disks can rebuild the blobs of a sum."""

from collections import defaultdict
from collections.abc import Iterable

from tallynet.protocol.interface import Table
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import (
    BLOB_HASH_BYTES,
    DATA_FRAGMENT_COUNT,
    WHOLE,
    rebuild_blob,
    split_share,
)
from tallynet.protocol.records.manifest import Manifest
from tallynet.protocol.records.serialization import decode_value
from tallynet.simulation.node import Node


def read_sum_indices(nodes: Iterable[Node], stored: Sum) -> list[dict[int, set[int]]] | None:
    """Return the fragment indices by peer, for each blob. None if a blob cannot be rebuilt.

    A whole copy counts as the data fragments.
    """
    fragments: dict[bytes, dict[int, bytes]] = defaultdict(dict)
    indices: dict[bytes, dict[int, set[int]]] = defaultdict(lambda: defaultdict(set))
    for node in nodes:
        rows = node.storage.read_rows(Table.BLOB, stored.round_number)
        for name, data in rows.items():
            blob_hash, share = name[:BLOB_HASH_BYTES], name[BLOB_HASH_BYTES:]
            fragments[blob_hash] |= split_share(data, share)
            indices[blob_hash][node.index].update(
                range(DATA_FRAGMENT_COUNT) if share == WHOLE else share
            )
    if (encoded := rebuild_blob(stored.manifest_hash, fragments[stored.manifest_hash])) is None:
        return None
    hashes = [item for part in decode_value(encoded, Manifest).parts for item in part.blob_hashes]
    if any(rebuild_blob(item, fragments[item]) is None for item in hashes):
        return None
    return [indices[item] for item in (stored.manifest_hash, *hashes)]
