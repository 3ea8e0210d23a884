"""The learner process of one phone: the only process that holds this phone's private text."""

import sys
from pathlib import Path

import msgspec
import numpy as np

from tallynet.client import Client
from tallynet.demo.events import Event, RoundCompleted, VoteAcknowledged
from tallynet.demo.scenario import Scenario
from tallynet.errors import OperatorError
from tallynet.learning.count_model import CountModel
from tallynet.learning.evaluation import PhoneEvaluator
from tallynet.learning.next_word import Examples
from tallynet.learning.synthetic import CLASS_COUNT, PROBE_COUNT, SyntheticCorpus
from tallynet.learning.task import Task
from tallynet.learning.training_loop import TrainingLoop
from tallynet.tally.vector import compute_vector_digest

TIMEOUT_SECONDS = 900.0


class PhoneConfig(msgspec.Struct, frozen=True):
    scenario: Scenario
    phone_index: int
    peer_directory: str
    public_data_path: str
    checkpoint_path: str
    gated_rounds: list[int]  # each one starts once a line arrives on the standard input


def write_public_data(path: Path, task: Task, global_test: Examples) -> None:
    contexts, targets = global_test
    np.savez(
        path, pool=task.probe_pool, rotation=task.rotation_count, contexts=contexts, targets=targets
    )


def _read_public_data(path: str) -> tuple[Task, Examples]:
    with np.load(path) as arrays:
        task = Task(arrays["pool"], CLASS_COUNT, PROBE_COUNT, int(arrays["rotation"]))
        return task, Examples(arrays["contexts"], arrays["targets"])


def _emit_event(event: Event) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(event) + b"\n")
    sys.stdout.buffer.flush()


def run_phone(config: PhoneConfig) -> None:
    scenario, index = config.scenario, config.phone_index
    task, global_test = _read_public_data(config.public_data_path)
    corpus = SyntheticCorpus(scenario.seed)
    examples = corpus.generate_private_examples(index)
    evaluator = PhoneEvaluator(corpus, index, global_test)
    model = CountModel(CLASS_COUNT, examples, votes_on_every_probe=scenario.votes_on_every_probe)
    client = Client.from_peer_directory(config.peer_directory)
    loop = TrainingLoop(
        model,
        task,
        client,
        config.checkpoint_path,
        timeout_seconds=TIMEOUT_SECONDS,
        report_acknowledgement=lambda vote: _emit_event(VoteAcknowledged(vote)),
    )
    while (round_number := loop.completed_round + 1) <= scenario.round_count:
        if round_number in config.gated_rounds:
            sys.stdin.readline()
        model.set_examples(scenario.select_typed_examples(examples, round_number))
        outcome = loop.run_round()
        _emit_event(
            RoundCompleted(
                phone_index=index,
                round=round_number,
                labels_digest=compute_vector_digest(outcome.labels).hex(),
                seconds_to_labels=outcome.seconds_to_labels,
                local_accuracy=evaluator.measure_accuracy(model.predict_local_words),
                voting_accuracy=evaluator.measure_accuracy(model.predict_words),
            )
        )


if __name__ == "__main__":
    try:
        run_phone(msgspec.json.decode(sys.argv[1], type=PhoneConfig))
    except (OperatorError, OSError) as error:
        sys.exit(str(error))
