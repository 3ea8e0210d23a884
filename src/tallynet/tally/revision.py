"""A vote as a revision of its voter's earlier vote, the *base*, for one receiver that has that.

The payload is one message of delta.py, with the base in place of the labels. Probes that agree in
both the base and the reference labels tend to have the same context, and change together. They are
adjacent in the order of the probes, so that a change of all of them is one run.

No payload is stored. journal/decisions/late-votes.md has the sizes.
"""

import numpy as np

from tallynet.tally.codec import VectorCodec
from tallynet.tally.delta import decode_delta, encode_delta
from tallynet.tally.reference import sort_indices
from tallynet.tally.vector import ABSTAIN, IntegerArray, Vector

# Of a label in the sort key, which must fit in 63 bits with a class and a probe index.
_LABEL_WIDTH = 16


def encode_revision(codec: VectorCodec, vector: Vector, base: Vector) -> bytes:
    boundaries = np.array([0, len(base)])
    return encode_delta(vector, base, _sort_probes(codec, base), boundaries, codec.ranking)[0]


def decode_revision(codec: VectorCodec, payload: bytes, base: Vector) -> Vector:
    """Invert `encode_revision`. The caller must verify a digest."""
    delta = decode_delta([payload], np.array([0, len(base)]), codec.ranking)
    vector, order = base.copy(), _sort_probes(codec, base)
    vector[order.compress(delta.is_abstention)] = ABSTAIN
    vector[order.take(delta.miss_indices)] = delta.miss_classes
    return vector


def is_closer_than_labels(codec: VectorCodec, vector: Vector, base: Vector) -> bool:
    """Return whether `base` predicts `vector` so much better that a revision is worth trying."""
    labels = codec.get_reference_labels(0, len(vector))
    return bool(2 * np.count_nonzero(vector != base) <= np.count_nonzero(vector != labels))


def _sort_probes(codec: VectorCodec, base: Vector) -> IntegerArray:
    keys = np.left_shift(base - ABSTAIN, _LABEL_WIDTH, dtype=np.int64)
    keys |= codec.get_reference_labels(0, len(base)) & (2**_LABEL_WIDTH - 1)
    return sort_indices(keys, (codec.class_count - ABSTAIN) << _LABEL_WIDTH)
