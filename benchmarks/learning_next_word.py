"""Next-word accuracy on the synthetic corpus, with the exact tally computed in this process.

No peer runs, so vote sizes are codec payloads without headers. Prints one JSON object.
"""

import json
from collections.abc import Callable, Sequence

import click
import numpy as np

from tallynet.learning.count_model import CountModel
from tallynet.learning.embeddings import DIMENSION, Embeddings
from tallynet.learning.evaluation import (
    PhoneEvaluator,
    Predict,
    average_accuracies,
    generate_global_test,
)
from tallynet.learning.learner import Array, Learner
from tallynet.learning.next_word import concatenate_examples
from tallynet.learning.synthetic import (
    CLASS_COUNT,
    LANGUAGE_NAMES,
    SyntheticCorpus,
    assign_language,
)
from tallynet.learning.task import Task
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import count_votes

ROUND_COUNT = 10
SLICE_COUNT = 32
SIZE_SAMPLE_COUNT = 40
Results = dict[str, object]


class Fleet:
    def __init__(self, seed: int, phone_count: int) -> None:
        self.corpus = SyntheticCorpus(seed)
        self.examples = [self.corpus.generate_private_examples(i) for i in range(phone_count)]
        self.global_test = generate_global_test(self.corpus, phone_count)
        self.indices = range(phone_count)

    def create_task(self, rotation_percent: int = 0) -> Task:
        return self.corpus.create_task(len(self.indices), ROUND_COUNT, rotation_percent)

    def measure_accuracy(
        self, get_predict: Callable[[int], Predict], indices: Sequence[int] = ()
    ) -> dict[str, float]:
        """Return percentages by test and by language."""
        accuracy = average_accuracies(
            {
                i: PhoneEvaluator(self.corpus, i, self.global_test).measure_accuracy(get_predict(i))
                for i in indices or self.indices
            }
        )
        return accuracy.convert_to_percent()

    def measure_distilled_accuracy(
        self, distiller: CountModel, indices: Sequence[int] = ()
    ) -> dict[str, float]:
        """A count model's state depends on the labels alone, so all phones share `distiller`'s."""

        def get_predict(index: int) -> Predict:
            model = CountModel(CLASS_COUNT, self.examples[index])
            model.set_state(distiller.get_state())
            return model.predict_words

        return self.measure_accuracy(get_predict, indices)


def collect_votes(models: Sequence[Learner], probes: Array) -> tuple[Array, Array]:
    """Return the votes and their labels."""
    votes = np.stack([model.predict_vote(probes) for model in models])
    return votes, count_votes(votes, 0).compute_labels()


def measure_payload_kilobytes(votes: Array, labels: Array, previous: Array | None) -> list[float]:
    """Return the mean size of a vote and the size of the labels."""
    codec = VectorCodec(len(labels), CLASS_COUNT, previous)
    sample = votes[:SIZE_SAMPLE_COUNT]
    vote_size = np.mean([sum(map(len, codec.encode_slices(v, SLICE_COUNT))) for v in sample])
    return [round(vote_size / 1000, 1), round(len(codec.encode_labels(labels)) / 1000, 1)]


def train_federated(fleet: Fleet, row_wise: bool) -> tuple[Embeddings, list[float]]:
    """Run FedAvg, 2 epochs a round. Return the model and a phone's mean KB up and down per round.

    Only changed rows are sent, as float16 and without their indices.
    """
    model = Embeddings(CLASS_COUNT)
    total_weight = sum(len(examples.targets) for examples in fleet.examples)
    uploaded_counts, downloaded_counts = [], []
    for _ in range(ROUND_COUNT):
        start = {name: array.copy() for name, array in model.get_state().items()}
        update_sums = np.zeros_like(model.parameters)
        row_weights = np.zeros((len(update_sums), 1), np.float32)
        for examples in fleet.examples:
            model.set_state(start | {"is_seen": model.is_seen})
            for _ in range(2):
                model.train_epoch(examples)
            rows = np.flatnonzero(model.get_state()["squared_gradients"])
            update = (model.parameters[rows] - start["parameters"][rows]).astype(np.float16)
            update_sums[rows] += len(examples.targets) * update.astype(np.float32)
            row_weights[rows] += len(examples.targets)
            uploaded_counts.append(len(rows))
        downloaded_counts.append(np.count_nonzero(row_weights))
        mean_update = update_sums / (row_weights.clip(min=1) if row_wise else total_weight)
        model.set_state(
            dict(model.get_state())
            | {"parameters": start["parameters"] + mean_update}
            | {"squared_gradients": start["squared_gradients"]}
        )
    row_counts = (np.mean(uploaded_counts), np.mean(downloaded_counts))
    return model, [round(count * 2 * DIMENSION / 1000, 1) for count in row_counts]


def create_command_group(default_phone_count: int) -> click.Group:
    """Return a group whose commands receive a `Fleet`, and whose results are printed as JSON."""

    @click.group()
    @click.option("--seed", default=11)
    @click.option("--phones", "phone_count", default=default_phone_count)
    @click.pass_context
    def group(context: click.Context, seed: int, phone_count: int) -> None:
        context.obj = Fleet(seed, phone_count)

    @group.result_callback()
    def print_results(results: Results, seed: int, phone_count: int) -> None:
        click.echo(json.dumps({"seed": seed, "phone_count": phone_count} | results))

    return group


main = create_command_group(default_phone_count=1000)


@main.command("baselines")
@click.pass_obj
def measure_baselines(fleet: Fleet) -> Results:
    """The count model on each phone's own text, and on the text of all phones."""
    centralized = CountModel(CLASS_COUNT, concatenate_examples(fleet.examples))
    return {
        "local_only": fleet.measure_accuracy(
            lambda i: CountModel(CLASS_COUNT, fleet.examples[i]).predict_local_words
        ),
        "centralized": fleet.measure_accuracy(lambda _: centralized.predict_local_words),
    }


@main.command("count")
@click.option("--rotation-percent", default=0)
@click.option("--vote-on-every-probe", "votes_on_every_probe", is_flag=True)
@click.pass_obj
def measure_count_model(fleet: Fleet, rotation_percent: int, votes_on_every_probe: bool) -> Results:
    """Voting with the count model. Without rotation, rounds 3 to 10 would repeat round 2."""
    task = fleet.create_task(rotation_percent)
    models = [
        CountModel(CLASS_COUNT, examples, votes_on_every_probe=votes_on_every_probe)
        for examples in fleet.examples
    ]
    previous, sizes = None, []
    for round_number in range(1, (ROUND_COUNT if rotation_percent else 2) + 1):
        probes = task.select_probes(round_number)
        votes, labels = collect_votes(models, probes)
        models[0].distill_labels(probes, labels)
        sizes.append(measure_payload_kilobytes(votes, labels, previous))
        previous = labels
    return {
        "rotation_percent": rotation_percent,
        "votes_on_every_probe": votes_on_every_probe,
        "voting": fleet.measure_distilled_accuracy(models[0]),
        "vote_and_label_kilobytes": sizes,
    }


@main.command("absent")
@click.option("--language", type=click.Choice(LANGUAGE_NAMES), default=LANGUAGE_NAMES[-1])
@click.pass_obj
def measure_absent_language(fleet: Fleet, language: str) -> Results:
    """All phones of one first language miss three rounds, then distill them and vote again."""
    language_index = LANGUAGE_NAMES.index(language)
    absent = [i for i in fleet.indices if assign_language(i) == language_index]
    models = [CountModel(CLASS_COUNT, examples) for examples in fleet.examples]
    present_models = [model for i, model in enumerate(models) if i not in absent]
    probes = fleet.create_task().select_probes(1)
    is_affected = fleet.corpus.class_languages[probes[:, 1]] == language_index
    results: Results = {"language": language}
    for phase, voters, round_count in (
        ("before", models, 1),
        ("absent", present_models, 3),
        ("returned", models, 1),
    ):
        for _ in range(round_count):
            _, labels = collect_votes(voters, probes)
            models[0].distill_labels(probes, labels)
        cast_labels = labels[is_affected & (labels >= 0)]
        label_languages = fleet.corpus.class_languages[cast_labels]
        results[phase] = {
            "accuracy": fleet.measure_distilled_accuracy(models[0], absent)[language],
            "labelled_percent": round(100 * len(cast_labels) / is_affected.sum(), 1),
            "foreign_label_count": int((~np.isin(label_languages, (language_index, -1))).sum()),
        }
    return results


@main.command("fedavg")
@click.option("--row-wise", is_flag=True, help="Average each row over the phones that changed it.")
@click.pass_obj
def measure_federated_averaging(fleet: Fleet, row_wise: bool) -> Results:
    """FedAvg of the neural model's embeddings."""
    model, (upload_kilobytes, _) = train_federated(fleet, row_wise)
    return {
        "row_wise": row_wise,
        "fedavg": fleet.measure_accuracy(lambda _: model.predict_words),
        "upload_kilobytes": round(upload_kilobytes),
    }


if __name__ == "__main__":
    main()
