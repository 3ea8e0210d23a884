"""The neural model's accuracy against its bytes: votes alone, votes with the bridge, and FedAvg.

The exact tally is computed in this process, so sizes are codec payloads without headers. They are
totals over all rounds, for one phone. Prints one JSON object.
"""

import click
import numpy as np
from learning_next_word import (
    ROUND_COUNT,
    Fleet,
    Results,
    create_command_group,
    measure_payload_kilobytes,
    train_federated,
)

from tallynet.learning.bridge import DEFAULT_BUDGET_BYTES, DEFAULT_STRIPE_COUNT
from tallynet.learning.embeddings import Embeddings
from tallynet.learning.evaluation import Predict
from tallynet.learning.neural_model import NeuralModel, create_neural_bridge
from tallynet.learning.next_word import concatenate_examples
from tallynet.learning.synthetic import CLASS_COUNT, LANGUAGE_NAMES, PROBE_COUNT
from tallynet.tally.histogram import count_votes

main = create_command_group(default_phone_count=100)


@main.command("baselines")
@click.pass_obj
def measure_baselines(fleet: Fleet) -> Results:
    """Each phone alone, and with embeddings that were trained on the text of all phones."""
    centralized = NeuralModel(CLASS_COUNT, concatenate_examples(fleet.examples))
    return {
        "local_only": fleet.measure_accuracy(
            lambda i: NeuralModel(CLASS_COUNT, fleet.examples[i]).predict_words
        ),
        "centralized": measure_shared_embeddings(fleet, centralized.embeddings),
    }


@main.command("fedavg")
@click.option("--row-wise", is_flag=True, help="Average each row over the phones that changed it.")
@click.pass_obj
def measure_federated_averaging(fleet: Fleet, row_wise: bool) -> Results:
    """FedAvg of the embeddings."""
    embeddings, kilobytes = train_federated(fleet, row_wise)
    return {
        "accuracy": measure_shared_embeddings(fleet, embeddings),
        "up_and_down_kilobytes": [round(ROUND_COUNT * size) for size in kilobytes],
    }


@main.command("votes")
@click.option("--probes", "probe_count", type=click.IntRange(1, PROBE_COUNT), default=PROBE_COUNT)
@click.option("--probe-language", type=click.Choice(LANGUAGE_NAMES), help="Omit all others.")
@click.option("--bridge-period", "period", type=int, help="Without it, there is no bridge.")
@click.option("--bridge-stripes", "stripe_count", default=DEFAULT_STRIPE_COUNT)
@click.option("--bridge-budget", "budget_bytes", default=DEFAULT_BUDGET_BYTES)
@click.pass_obj
def measure_voting(
    fleet: Fleet, probe_count: int, probe_language: str | None, period: int | None, **options: int
) -> Results:
    """Voting, in the order of the training loop: vote, merge, distill."""
    probes = fleet.create_task().select_probes(1)
    if probe_language is not None:
        languages = fleet.corpus.class_languages[probes[:, 1]]
        probes = probes[languages == LANGUAGE_NAMES.index(probe_language)]
    probes = probes[:probe_count]
    bridge = create_neural_bridge(CLASS_COUNT, period=period, **options) if period else None
    models = [NeuralModel(CLASS_COUNT, examples) for examples in fleet.examples]
    previous, sizes = None, []
    for round_number in range(1, ROUND_COUNT + 1):
        votes = np.stack([model.predict_vote(probes) for model in models])
        if bridge:
            reference = None if previous is None else previous[len(probes) :]
            values = [bridge.create_vote(model, round_number, reference) for model in models]
            votes = np.hstack([votes, values])
        labels = count_votes(votes, 0).compute_labels(len(probes))
        sizes.append(measure_payload_kilobytes(votes, labels, previous))
        previous = labels
        for model in models:
            if bridge:
                bridge.apply_labels(model, round_number, labels[len(probes) :])
            model.distill_labels(probes, labels[: len(probes)])
    return {
        "accuracy": fleet.measure_accuracy(lambda i: models[i].predict_words),
        "up_and_down_kilobytes": np.sum(sizes, axis=0).round().tolist(),
    }


def measure_shared_embeddings(fleet: Fleet, embeddings: Embeddings) -> dict[str, float]:
    """Give each phone `embeddings` beside its private counts, as it has after voting."""

    def get_predict(index: int) -> Predict:
        model = NeuralModel(CLASS_COUNT, fleet.examples[index], private_epoch_count=0)
        model.embeddings = embeddings
        return model.predict_words

    return fleet.measure_accuracy(get_predict)


if __name__ == "__main__":
    main()
