"""`is_delta_longer` saves the delta coding of an incompressible vote, and changes no payload."""

import numpy as np
import pytest

from tallynet.tally import codec as codec_module
from tallynet.tally.codec import VectorCodec
from tallynet.tally.delta import encode_delta, is_delta_longer
from tallynet.tally.vector import ABSTAIN, split_range


@pytest.mark.parametrize("has_reference", [False, True])
def test_incompressible_vote_is_not_delta_coded(
    has_reference: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    generator = np.random.default_rng(0)
    reference, vote = generator.integers(32_000, size=(2, 50_000), dtype=np.int32)
    vote[generator.random(50_000) < 0.02] = ABSTAIN
    codec = VectorCodec(50_000, 32_000, reference if has_reference else None)
    with monkeypatch.context() as patch:
        patch.setattr(codec_module, "is_delta_longer", lambda *_: False)
        expected_slices = codec.encode_slices(vote, 48)
    monkeypatch.delattr(codec_module, "encode_delta")
    assert codec.encode_slices(vote, 48) == expected_slices


@pytest.mark.parametrize("seed", range(200))
def test_bound_never_exceeds_the_size_of_a_message(seed: int) -> None:
    generator = np.random.default_rng(seed)
    probe_count = int(generator.choice([40, 600, 3_000]))
    class_count = int(generator.choice([2_000, 20_000, 2**20]))
    draws = generator.random((2, probe_count)) ** generator.choice([1, 1.5, 3])
    reference, vote = (draws * class_count).astype(np.int32)
    repeats = (generator.random(probe_count) < generator.choice([0, 0.05, 0.2])).nonzero()[0]
    vote[repeats] = vote[repeats - 1]
    vote = np.where(generator.random(probe_count) < generator.choice([0, 0.1]), reference, vote)
    vote[generator.random(probe_count) < generator.choice([0, 0.05])] = ABSTAIN
    codec = VectorCodec(probe_count, class_count, reference if seed % 2 else None)
    labels, ranking = codec.get_reference_labels(0, probe_count), codec.ranking
    boundaries = split_range(0, probe_count, part_count := int(generator.choice([1, 2, 5])))
    order = ranking.sort_probes(labels, boundaries)
    for index, message in enumerate(
        encode_delta(vote, labels, order, np.array(boundaries), ranking)
    ):
        sizes = [len(message) + 1 if other == index else 0 for other in range(part_count)]
        assert not is_delta_longer(vote, labels, np.array(boundaries), ranking, sizes)
