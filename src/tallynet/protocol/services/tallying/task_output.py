"""What each kind of task computes, and its encoding between peers."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.placement.task_graph import Edge, TaskKind
from tallynet.protocol.records.cell_log import combine_checksums
from tallynet.protocol.records.decision import hash_digests
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import Tally, concatenate_tallies, merge_tallies
from tallynet.tally.tally_codec import decode_tally, encode_tally
from tallynet.tally.vector import DecodeError, Vector


@dataclass(frozen=True)
class Output:
    """A partial tally or, from LABEL and GATHER tasks, labels with the digest of their tally."""

    voter_count: int
    closed_set_checksum: int  # names the closed sets whose votes it counts
    tally: Tally | None = None
    labels: Vector | None = None
    digest: bytes = b""

    def select_edge(self, edge: Edge) -> "Output":
        if self.tally is None:
            return self
        return replace(self, tally=self.tally.select_rows(edge.start, edge.stop))


def combine_inputs(
    kind: TaskKind | None, inputs: Sequence[Output], settings: Settings
) -> Output | None:
    """Run a task of `kind`; None stands for a client's read of tally rows.

    Return None if ranges that must cover the same votes do not. That takes faults beyond the
    bounds of docs/guarantees.md, and the only safe reaction is to produce nothing.
    """
    tallies = [item.tally for item in inputs if item.tally is not None]
    if kind is TaskKind.MERGE:
        merged = merge_tallies(tallies)
        checksum = combine_checksums(item.closed_set_checksum for item in inputs)
        return Output(merged.voter_count, checksum, merged)
    if len({(item.voter_count, item.closed_set_checksum) for item in inputs}) > 1:
        return None
    first = Output(inputs[0].voter_count, inputs[0].closed_set_checksum)
    if kind is TaskKind.LABEL:
        labels = tallies[0].compute_labels(settings.first_averaged_probe)
        return replace(first, labels=labels, digest=tallies[0].compute_digest())
    if kind is TaskKind.GATHER:
        labels = np.concatenate([item.labels for item in inputs if item.labels is not None])
        return replace(first, labels=labels, digest=hash_digests([item.digest for item in inputs]))
    return replace(first, tally=concatenate_tallies(tallies))


def encode_output(
    output: Output, edge: Edge, heights: tuple[int, int], codec: VectorCodec
) -> TaskResult:
    if output.tally is not None:
        payload = encode_tally(output.tally, codec)
    else:
        assert output.labels is not None
        payload = codec.encode_labels(output.labels, edge.start)
    return TaskResult(
        *heights, edge, output.voter_count, output.closed_set_checksum, payload, output.digest
    )


def decode_output(result: TaskResult, kind: TaskKind, codec: VectorCodec) -> Output:
    _, start, stop = result.edge
    output = Output(result.voter_count, result.closed_set_checksum, digest=result.digest)
    try:
        if kind in (TaskKind.LABEL, TaskKind.GATHER):
            return replace(output, labels=codec.decode_labels(result.payload, start, stop))
        tally = decode_tally(result.payload, start, stop, result.voter_count, codec)
    except DecodeError as error:
        raise RemoteProtocolError(f"invalid output of {result.edge}: {error}") from error
    return replace(output, tally=tally)
