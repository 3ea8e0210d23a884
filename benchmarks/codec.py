"""Measure the sizes and CPU times of tallynet.tally on the votes of the harness's workloads.

Sizes are payload bytes. Times are medians of CPU time. Before each call the caches are evicted, as
they are in a peer that runs it once a round; --warm omits that.
"""

import argparse
import statistics
import time
from collections.abc import Callable
from itertools import pairwise

import numpy as np

from benchmarks.harness.workload import ALL_PROBES
from benchmarks.workloads import load_workload
from tallynet.tally.codec import VectorCodec
from tallynet.tally.erasure import decode_fragments, encode_fragments
from tallynet.tally.histogram import count_votes, merge_tallies
from tallynet.tally.tally_codec import decode_tally, encode_tally
from tallynet.tally.vector import Vector, split_range

PROBE_COUNT, CLASS_COUNT = 50_000, 32_000
PEER_COUNT, CELL_COUNT = 1_000, 8
SLICE_COUNT, FRAGMENT_COUNT, TALLY_ROW_COUNT = 48, 96, 350
EVICTION_BYTES = 2**26
WORKLOADS = ["keyboard", "trained", "random_votes", "mass_dropout"]


def measure_microseconds(function: Callable[[], object], is_warm: bool) -> float:
    durations, eviction_buffer = [], np.zeros(0 if is_warm else EVICTION_BYTES, np.uint8)
    for _ in range(15):
        eviction_buffer += 1
        start = time.thread_time()
        function()
        durations.append(time.thread_time() - start)
    return statistics.median(durations) * 1e6


def measure_round(
    votes: Vector, labels: Vector, reference: Vector | None, is_warm: bool
) -> dict[str, float]:
    """Check every round trip, and return the figures by name."""

    def build_codec() -> VectorCodec:
        return VectorCodec(PROBE_COUNT, CLASS_COUNT, reference)

    codec = build_codec()
    cells = np.array_split(votes, CELL_COUNT)
    encoded_votes = [codec.encode_slices(vote, SLICE_COUNT) for vote in cells[0]]
    for vote, slices in zip(cells[0], encoded_votes, strict=True):
        assert np.array_equal(codec.decode_slices(slices), vote)
    stop = split_range(0, PROBE_COUNT, SLICE_COUNT)[1]
    fragments = encode_fragments(encoded_votes[0], FRAGMENT_COUNT)
    surviving_fragments = dict(list(enumerate(fragments))[::2])
    assert decode_fragments(surviving_fragments, SLICE_COUNT, FRAGMENT_COUNT) == encoded_votes[0]
    encoded_labels = codec.encode_labels(labels)
    assert np.array_equal(codec.decode_labels(encoded_labels, 0, PROBE_COUNT), labels)
    label_ranges = pairwise(split_range(0, PROBE_COUNT, PROBE_COUNT // TALLY_ROW_COUNT))
    tallies = [count_votes(cell[:, :TALLY_ROW_COUNT], 0) for cell in cells]
    encoded_tally = encode_tally(tallies[0], codec)
    assert decode_tally(encoded_tally, 0, TALLY_ROW_COUNT, len(cells[0]), codec) == tallies[0]

    sizes = {
        "vote, bytes": statistics.mean(sum(map(len, slices)) for slices in encoded_votes),
        "parity, bytes": statistics.mean(
            sum(map(len, encode_fragments(slices, FRAGMENT_COUNT)[SLICE_COUNT:]))
            for slices in encoded_votes
        ),
        "labels, bytes": len(encoded_labels),
        "labels in parts, bytes": sum(
            len(codec.encode_labels(labels[first:last], first)) for first, last in label_ranges
        ),
        "label keyframe, bytes": len(
            VectorCodec(PROBE_COUNT, CLASS_COUNT, None).encode_labels(labels)
        ),
        "cell tally, bytes": statistics.mean(len(encode_tally(t, codec)) for t in tallies),
        "fleet tally, bytes": len(encode_tally(merge_tallies(tallies), codec)),
    }
    operations: dict[str, Callable[[], object]] = {
        "build codec, encode vote": lambda: build_codec().encode_slices(votes[0], SLICE_COUNT),
        "encode fragments": lambda: encode_fragments(encoded_votes[0], FRAGMENT_COUNT),
        "decode fragments": lambda: decode_fragments(
            surviving_fragments, SLICE_COUNT, FRAGMENT_COUNT
        ),
        "count 125 slices": lambda: codec.count_slices([s[0] for s in encoded_votes], 0, stop),
        "encode cell tally": lambda: encode_tally(tallies[0], codec),
        "decode cell tally": lambda: decode_tally(
            encoded_tally, 0, TALLY_ROW_COUNT, len(cells[0]), codec
        ),
        "merge 8 tallies": lambda: merge_tallies(tallies),
        "encode labels": lambda: codec.encode_labels(labels),
        "decode labels": lambda: codec.decode_labels(encoded_labels, 0, PROBE_COUNT),
    }
    return sizes | {
        f"{name}, us": measure_microseconds(run, is_warm) for name, run in operations.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--rounds", nargs="+", type=int, default=[1, 2, 5])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--warm", action="store_true")
    arguments = parser.parse_args()

    columns = {}
    for name in arguments.workloads:
        workload, reference = load_workload(name, PEER_COUNT, arguments.seed), None
        for round_number in range(1, max(arguments.rounds) + 1):
            votes = workload.generate_votes(round_number, range(PEER_COUNT), ALL_PROBES)
            parts = np.array_split(votes, SLICE_COUNT, axis=1)
            labels = np.concatenate([count_votes(part, 0).compute_labels() for part in parts])
            if round_number in arguments.rounds:
                columns[f"{name} {round_number}"] = measure_round(
                    votes, labels, reference, arguments.warm
                )
            reference = labels
    print("| |", " | ".join(columns), "|")
    print("| --- " * (len(columns) + 1) + "|")
    for figure in next(iter(columns.values())):
        print(f"| {figure} |", " | ".join(f"{c[figure]:,.0f}" for c in columns.values()), "|")


if __name__ == "__main__":
    main()
