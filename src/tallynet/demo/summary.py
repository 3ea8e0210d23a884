"""Turns the phones' reports into the demo's report, and adds the centralized baseline."""

from collections.abc import Mapping, Sequence

from tallynet.demo.events import RoundCompleted
from tallynet.demo.scenario import Scenario
from tallynet.errors import OperatorError
from tallynet.learning.count_model import CountModel
from tallynet.learning.evaluation import (
    FleetAccuracy,
    PhoneEvaluator,
    average_accuracies,
    generate_global_test,
)
from tallynet.learning.next_word import concatenate_examples
from tallynet.learning.synthetic import CLASS_COUNT, SyntheticCorpus
from tallynet.protocol.interface import RoundRecord
from tallynet.report.results import Accuracies, Method, RoundSummary

# By round, then by phone index.
Completions = Mapping[int, Mapping[int, RoundCompleted]]


class CentralizedBaseline:
    """One model on the text of all phones, which it regenerates from the seed."""

    def __init__(self, scenario: Scenario) -> None:
        corpus, indices = SyntheticCorpus(scenario.seed), range(scenario.peer_count)
        global_test = generate_global_test(corpus, scenario.peer_count)
        self._scenario = scenario
        self._examples = [corpus.generate_private_examples(index) for index in indices]
        self._evaluators = [PhoneEvaluator(corpus, index, global_test) for index in indices]

    def measure_accuracy(self, round_number: int) -> FleetAccuracy:
        typed = (self._scenario.select_typed_examples(e, round_number) for e in self._examples)
        predict = CountModel(CLASS_COUNT, concatenate_examples(typed)).predict_local_words
        accuracies = (evaluator.measure_accuracy(predict) for evaluator in self._evaluators)
        return average_accuracies(dict(enumerate(accuracies)))


def summarize_rounds(
    scenario: Scenario, records: Sequence[RoundRecord], completions: Completions
) -> tuple[list[RoundSummary], Accuracies]:
    """Return the summary of each round, and the accuracy by language after the last one."""
    baseline = CentralizedBaseline(scenario)
    summaries = []
    for record in records:
        phones = completions[record.round]
        for index, phone in phones.items():
            if phone.labels_digest != record.labels_digest:
                raise OperatorError(
                    f"phone {index} received labels with digest {phone.labels_digest} in round "
                    f"{record.round}; the record has {record.labels_digest}"
                )
        accuracies: dict[Method, FleetAccuracy] = {
            "local_only": average_accuracies({i: p.local_accuracy for i, p in phones.items()}),
            "voting": average_accuracies({i: p.voting_accuracy for i, p in phones.items()}),
            "centralized": baseline.measure_accuracy(record.round),
        }
        durations = [phone.seconds_to_labels for phone in phones.values()]
        summaries.append(
            RoundSummary(
                round=record.round,
                participant_count=len(record.participants),
                aborted_attempt_count=len(record.aborted_attempts),
                labels_digest=phones[0].labels_digest,
                accuracy={method: accuracy.tests for method, accuracy in accuracies.items()},
                seconds_to_labels=[seconds for seconds in durations if seconds is not None],
            )
        )
    return summaries, {method: accuracy.languages for method, accuracy in accuracies.items()}
