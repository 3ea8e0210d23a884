"""What each kind of task computes, and its encoding between peers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.placement.task_graph import Edge, Task, TaskGraph, TaskKind
from tallynet.protocol.records.cell_log import combine_checksums
from tallynet.protocol.records.decision import hash_digests
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import Tally, concatenate_tallies, merge_tallies
from tallynet.tally.labels import (
    Labels,
    concatenate_labels,
    decode_labels,
    elect_labels,
    encode_labels,
)
from tallynet.tally.tally_codec import decode_tally, encode_tally
from tallynet.tally.vector import DecodeError


@dataclass(frozen=True)
class Output:
    """A partial tally or, from LABEL and GATHER tasks, the digest of a tally and its labels."""

    voter_count: int
    closed_set_checksum: int  # names the closed sets whose votes it counts
    tally: Tally | None = None
    labels: Labels | None = None
    digest: bytes = b""

    def select_edge(self, edge: Edge) -> "Output":
        if self.tally is None:
            return self
        return replace(self, tally=self.tally.select_rows(edge.start, edge.stop))


def combine_inputs(
    kind: TaskKind, inputs: Sequence[Output], settings: Settings, is_decided: bool
) -> Output | None:
    """Run a task of `kind`. Once the height `is_decided`, only the digests of tallies are needed.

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
        rule = (settings.first_averaged_probe, settings.minimum_label_votes)
        labels = None if is_decided else elect_labels(tallies[0], *rule)
        return replace(first, labels=labels, digest=tallies[0].compute_digest())
    parts = [item.labels for item in inputs if item.labels is not None]
    labels = concatenate_labels(parts) if len(parts) == len(inputs) else None
    return replace(first, labels=labels, digest=hash_digests([item.digest for item in inputs]))


def assemble_read(
    graph: TaskGraph, outputs: Mapping[Edge, Output], settings: Settings
) -> Output | None:
    """Return the rows in the `outputs` of `list_read_edges`, with the digest of the whole tally."""

    def run_task(task: Task) -> Output | None:
        results = [outputs.get(edge) or run_task(edge.task) for edge in graph.list_inputs(task)]
        if len(inputs := [item for item in results if item is not None]) < len(results):
            return None
        return combine_inputs(graph.get_kind(task), inputs, settings, is_decided=True)

    if (root := run_task(graph.root)) is None:
        return None
    tallies = [item.tally for item in outputs.values() if item.tally is not None]
    return replace(root, tally=concatenate_tallies(tallies))


def encode_output(
    output: Output, edge: Edge, heights: tuple[int, int], codec: VectorCodec
) -> TaskResult:
    page = None
    if (tally := output.tally) is not None:
        payload = encode_tally(tally, codec)
        if (tally.start, tally.stop) != (edge.start, edge.stop):
            page = (tally.start, tally.stop)
    else:
        payload = b"" if output.labels is None else encode_labels(output.labels, codec, edge.start)
    return TaskResult(
        *heights, edge, output.voter_count, output.closed_set_checksum, payload, output.digest, page
    )


def decode_output(
    result: TaskResult, kind: TaskKind, codec: VectorCodec, settings: Settings
) -> Output:
    _, start, stop = result.edge
    output = Output(result.voter_count, result.closed_set_checksum, digest=result.digest)
    try:
        if kind in (TaskKind.LABEL, TaskKind.GATHER):
            if result.subject_height < result.height:
                return output
            labels = decode_labels(result.payload, codec, start, stop, settings.minimum_label_votes)
            return replace(output, labels=labels)
        start, stop = result.page or (start, stop)
        if not result.edge.start <= start < stop <= result.edge.stop:
            raise RemoteProtocolError(f"page {start}:{stop} is not a part of {result.edge}")
        tally = decode_tally(result.payload, start, stop, result.voter_count, codec)
    except DecodeError as error:
        raise RemoteProtocolError(f"invalid output of {result.edge}: {error}") from error
    return replace(output, tally=tally)
