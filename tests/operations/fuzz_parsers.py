"""Pass altered inputs to the wire and codec parsers under a memory limit. Run it as a program."""

import contextlib
import resource
from random import Random

import msgspec
import numpy as np
import psutil

from tallynet.protocol.messages.frames import decode_messages, encode_messages
from tallynet.tally.codec import MAXIMUM_PROBE_COUNT, VectorCodec
from tallynet.tally.histogram import count_votes
from tallynet.tally.tally_codec import decode_tally, encode_tally
from tallynet.tally.vector import DecodeError
from tests.simulation.support import run_round, start_network

HEADROOM_BYTES = 64 * 2**20
VARIANT_COUNT = 500
PROBE_COUNT = 500
CLASS_COUNT = 32_000
VOTER_COUNT = 8
# MessagePack headers of an array, a map, a string and a byte string of 2**32 - 1 elements.
LARGEST_HEADERS = [bytes([marker]) + b"\xff" * 4 for marker in (0xDD, 0xDF, 0xDB, 0xC6)]


def generate_variants(payload, random):
    for _ in range(VARIANT_COUNT):
        start = random.randrange(len(payload))
        insertion = random.choice([b"", random.randbytes(1), b"\xff" * 8, *LARGEST_HEADERS])
        stop = start + random.choice([0, len(insertion), len(payload)])
        yield payload[:start] + insertion + payload[stop:]


def list_wire_cases():
    """Return (parser, valid payload) for each type of message in a round."""
    simulation, frames = start_network(6, holders_per_cell=3), {}
    simulation.hooks.on_send.append(
        lambda _, __, frame: frames.update({type(m): encode_messages([m]) for m in frame})
    )
    run_round(simulation, range(6))
    return [(decode_messages, frame) for frame in frames.values()]


def list_codec_cases(reference):
    codec = VectorCodec(PROBE_COUNT, CLASS_COUNT, reference)
    votes = np.random.default_rng(0).zipf(1.5, (VOTER_COUNT, PROBE_COUNT)) % CLASS_COUNT
    votes = votes.astype(np.int32)
    large_codec = VectorCodec(MAXIMUM_PROBE_COUNT, CLASS_COUNT, None)

    def parse_vector(payload):
        assert len(codec.decode_labels(payload, 0, PROBE_COUNT)) == PROBE_COUNT

    def parse_slice(payload):
        assert codec.count_slices([payload], 0, PROBE_COUNT).voter_count == 1

    def parse_tally(payload):
        decode_tally(payload, 0, PROBE_COUNT, VOTER_COUNT, codec)

    return [
        (parse_vector, codec.encode_labels(votes[0])),
        (parse_slice, codec.encode_slices(votes[0], 1)[0]),
        # A few bytes that expand to 2,000 times the length that the parser expects.
        (parse_vector, large_codec.encode_labels(np.zeros(MAXIMUM_PROBE_COUNT, np.int32))),
        (parse_tally, encode_tally(count_votes(votes, 0), codec)),
    ]


def main():
    cases = list_wire_cases() + list_codec_cases(None)
    cases += list_codec_cases(np.ones(PROBE_COUNT, np.int32))
    limit_bytes = psutil.Process().memory_info().vms + HEADROOM_BYTES
    resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))
    random = Random(0)
    for parse_payload, payload in cases:
        for variant in (payload, *generate_variants(payload, random)):
            # The driver closes the connection for each of these errors.
            with contextlib.suppress(DecodeError, msgspec.DecodeError, UnicodeDecodeError):
                parse_payload(variant)


if __name__ == "__main__":
    main()
