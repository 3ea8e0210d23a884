"""PyTorch perceptrons on the digits split of learning_tabular.py, with and without a bridge."""

import click
import numpy as np

from benchmarks.learning_tabular import ROUND_COUNT, create_torch_learner, split_digits
from tallynet.learning import Bridge
from tallynet.learning.evidence import DEFAULT_EVIDENCE_RADIUS
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import count_votes


def measure_run(seed: int, probe_count: int, has_bridge: bool) -> tuple[float, float, float]:
    """Return the mean test accuracy, and the total KB of one peer's votes and of the labels."""
    features, targets, private_rows, probe_rows, test_rows = split_digits(seed)
    probes = features[probe_rows[:probe_count]]
    learners = [
        create_torch_learner(features[rows], targets[rows], DEFAULT_EVIDENCE_RADIUS)
        for rows in private_rows
    ]
    bridge = Bridge(learners[0].describe_architecture(), stripe_count=1) if has_bridge else None
    labels, vote_bytes, label_bytes = None, 0, 0
    for round_number in range(1, ROUND_COUNT + 1):
        votes = np.stack([learner.predict_vote(probes) for learner in learners], dtype=np.int32)
        if bridge:
            reference = None if labels is None else labels[len(probes) :]
            values = [bridge.create_vote(x, round_number, reference) for x in learners]
            votes = np.hstack([votes, values])
        codec = VectorCodec(votes.shape[1], bridge.class_count if bridge else 10, labels)
        labels = count_votes(votes, 0).compute_labels(len(probes))
        vote_bytes += np.mean([len(codec.encode_slices(vote, 1)[0]) for vote in votes])
        label_bytes += len(codec.encode_labels(labels))
        for learner in learners:
            if bridge:
                bridge.apply_labels(learner, round_number, labels[len(probes) :])
            learner.distill_labels(probes, labels[: len(probes)])
    predictions = [learner.predict_classes(features[test_rows]) for learner in learners]
    return np.mean(predictions == targets[test_rows]), vote_bytes / 1000, label_bytes / 1000


@click.command()
@click.option("--first-seed", default=100)
@click.option("--seeds", "seed_count", default=5)
@click.option("--probes", "probe_counts", multiple=True, default=[20, 700])
def main(first_seed: int, seed_count: int, probe_counts: tuple[int, ...]) -> None:
    seeds = range(first_seed, first_seed + seed_count)
    for probe_count in probe_counts:
        for has_bridge in (False, True):
            runs = np.array([measure_run(seed, probe_count, has_bridge) for seed in seeds])
            accuracy, vote_kilobytes, label_kilobytes = runs.mean(axis=0)
            click.echo(
                f"{probe_count} probes, bridge {'on' if has_bridge else 'off'}: {accuracy:.3f} "
                f"{runs[:, 0].round(3)}; {vote_kilobytes:.1f} KB up, {label_kilobytes:.1f} KB down"
            )


if __name__ == "__main__":
    main()
