"""What each kind of task computes, and its encoding between peers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import msgspec

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.tallying import TaskResult
from tallynet.protocol.placement.task_graph import FOLD_KINDS, Edge, Task, TaskGraph, TaskKind
from tallynet.protocol.records.cell_log import combine_checksums
from tallynet.protocol.records.decision import hash_digests
from tallynet.protocol.records.manifest import TallyPart
from tallynet.protocol.records.serialization import RemoteProtocolError, decode_value, encode_value
from tallynet.protocol.services.tallying.stored_sums import encode_parts
from tallynet.tally.accumulator import Accumulator, sum_tallies
from tallynet.tally.codec import VectorCodec
from tallynet.tally.labels import (
    Labels,
    concatenate_labels,
    decode_labels,
    encode_labels,
)
from tallynet.tally.paged_tally import PagedTally
from tallynet.tally.steps import Steps
from tallynet.tally.tally_codec import decode_tally, encode_tally
from tallynet.tally.vector import DecodeError

DIGEST_BYTES = 32


@dataclass(frozen=True)
class Output:
    """A tally or, from the tasks that follow it, its digest with its labels or stored parts."""

    voter_count: int
    # Names the closed sets of the task's height whose votes it counts. The height itself
    # determines those that a SUM task adds.
    closed_set_checksum: int
    tally: PagedTally | None = None
    labels: Labels | None = None
    digest: bytes = b""  # in a fold, that of each part of the tally stage, concatenated
    parts: tuple[TallyPart, ...] = ()

    def select_edge(self, edge: Edge) -> "Output":
        if self.tally is None:
            return self
        return replace(self, tally=self.tally.select_rows(edge.start, edge.stop))


def combine_inputs(
    kind: TaskKind, inputs: Sequence[Output], settings: Settings, is_decided: bool
) -> Steps[Output | None]:
    """Run a MERGE, LABEL, GATHER or MANIFEST task. If the height `is_decided`, omit labels."""
    tallies = [item.tally for item in inputs if item.tally is not None]
    if kind is TaskKind.MERGE:
        accumulator = Accumulator(tallies[0].start, tallies[0].stop)
        for tally, item in zip(tallies, inputs, strict=True):
            yield from accumulator.add_tally(tally, item.closed_set_checksum)
        merged = yield from accumulator.compute_total()
        return Output(merged.voter_count, combine_checksums([accumulator.checksum]), merged)
    if (first := _find_common_votes(inputs)) is None:
        return None
    if kind is TaskKind.LABEL:
        rule = (settings.first_averaged_probe, settings.minimum_label_votes)
        labels = None if is_decided else (yield from tallies[0].elect_labels(*rule))
        return replace(first, labels=labels, digest=(yield from tallies[0].compute_digest()))
    parts = [item.labels for item in inputs if item.labels is not None]
    labels = concatenate_labels(parts) if len(parts) == len(inputs) else None
    digests = [item.digest for item in inputs]
    digest = b"".join(digests) if kind is TaskKind.MANIFEST else hash_digests(digests)
    stored_parts = tuple(part for item in inputs for part in item.parts)
    return replace(first, labels=labels, digest=digest, parts=stored_parts)


def encode_blobs(inputs: Sequence[Output], writer: int) -> Steps[tuple[Output | None, list[bytes]]]:
    """Run a STORE task. Its output is valid once the blobs are stored."""
    if (output := join_tallies(inputs)) is None or output.tally is None:
        return None, []
    digest = b""
    for tally in (item.tally for item in inputs if item.tally is not None):
        digest += yield from tally.compute_digest()
    parts, blobs = yield from encode_parts(output.tally, writer)
    return replace(output, tally=None, digest=digest, parts=parts), blobs


def compute_root_digest(fold_output: Output, radix: int) -> bytes:
    """Return what the GATHER tasks compute from the digests that a fold has concatenated."""
    data = fold_output.digest
    digests = [data[start : start + DIGEST_BYTES] for start in range(0, len(data), DIGEST_BYTES)]
    while True:
        starts = range(0, len(digests), radix)
        digests = [hash_digests(digests[start : start + radix]) for start in starts]
        if len(digests) <= 1:
            return b"".join(digests)


def join_tallies(inputs: Sequence[Output]) -> Output | None:
    """Return the tally of the adjacent ranges of `inputs`."""
    if (first := _find_common_votes(inputs)) is None:
        return None
    tallies = [item.tally for item in inputs if item.tally is not None]
    return replace(first, tally=PagedTally.from_parts(tallies))


def add_ledger_tally(inputs: Sequence[Output], ledger_tally: PagedTally) -> Steps[Output | None]:
    """Run a SUM task. That of an open round's fold has no `inputs`."""
    if not inputs:
        return Output(ledger_tally.voter_count, 0, ledger_tally)
    if (output := join_tallies(inputs)) is None or output.tally is None:
        return None
    total = yield from sum_tallies([ledger_tally, output.tally])
    return Output(total.voter_count, output.closed_set_checksum, total)


def assemble_read(
    graph: TaskGraph, outputs: Mapping[Edge, Output], settings: Settings
) -> Steps[Output | None]:
    """Return the rows in the `outputs` of `list_read_edges`, with the digest of the whole tally."""

    def run_task(task: Task) -> Steps[Output | None]:
        inputs = []
        for edge in graph.list_inputs(task):
            if (item := outputs.get(edge) or (yield from run_task(edge.task))) is None:
                return None
            inputs.append(item)
        return (yield from combine_inputs(graph.get_kind(task), inputs, settings, is_decided=True))

    if (root := (yield from run_task(graph.root))) is None:
        return None
    tallies = [item.tally for item in outputs.values() if item.tally is not None]
    return replace(root, tally=PagedTally.from_parts(tallies))


def _find_common_votes(inputs: Sequence[Output]) -> Output | None:
    """Return None if ranges that must cover the same votes do not.

    That takes faults beyond the bounds of docs/guarantees.md, and the only safe reaction is to
    produce nothing.
    """
    if len({(item.voter_count, item.closed_set_checksum) for item in inputs}) > 1:
        return None
    return Output(inputs[0].voter_count, inputs[0].closed_set_checksum)


def encode_output(
    output: Output, edge: Edge, heights: tuple[int, int], codec: VectorCodec
) -> TaskResult:
    """A tally in `output` must be one page; see tally_pages.py."""
    page = None
    if (tally := output.tally) is not None:
        payload = encode_tally(tally.join_pages(), codec)
        if (tally.start, tally.stop) != (edge.start, edge.stop):
            page = (tally.start, tally.stop)
    elif output.parts:
        payload = encode_value(output.parts)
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
        if kind in FOLD_KINDS:
            return replace(output, parts=_decode_parts(result.payload, start, stop))
        if kind in (TaskKind.LABEL, TaskKind.GATHER):
            if result.subject_height < result.height:
                return output
            labels = decode_labels(result.payload, codec, start, stop, settings.minimum_label_votes)
            return replace(output, labels=labels)
        start, stop = result.page or (start, stop)
        if not result.edge.start <= start < stop <= result.edge.stop:
            raise RemoteProtocolError(f"page {start}:{stop} is not a part of {result.edge}")
        tally = decode_tally(result.payload, start, stop, result.voter_count, codec)
    except (DecodeError, msgspec.DecodeError) as error:
        raise RemoteProtocolError(f"invalid output of {result.edge}: {error}") from error
    return replace(output, tally=PagedTally.from_tally(tally))


def _decode_parts(payload: bytes, start: int, stop: int) -> tuple[TallyPart, ...]:
    parts = decode_value(payload, tuple[TallyPart, ...])
    is_adjacent = [*(part.start for part in parts), stop] == [start, *(part.stop for part in parts)]
    if not (is_adjacent and all(part.start < part.stop and part.blob_hashes for part in parts)):
        raise RemoteProtocolError(f"the stored parts do not cover the probes {start}:{stop}")
    return parts
