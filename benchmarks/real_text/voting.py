"""The rounds of a fleet in one process, with the product's voters and its exact tally."""

from collections.abc import Callable, Iterator, Sequence

import numpy as np

from tallynet.learning.keyboard.label_log import read_spellings, select_probes
from tallynet.learning.keyboard.spelling import PrefixTrie
from tallynet.learning.keyboard.task import KeyboardTask
from tallynet.learning.keyboard.voter import Voter
from tallynet.learning.learner import Array, RoundLabels
from tallynet.tally.histogram import count_votes

ROUND_COUNT = 20


def run_rounds(
    task: KeyboardTask,
    voters: Sequence[Voter],
    report_votes: Callable[[int, Array], None] = lambda *_: None,
) -> Iterator[RoundLabels]:
    previous, trie, elected_words = None, PrefixTrie.create_unknown(1), set()
    for number in range(1, ROUND_COUNT + 1):
        probes = select_probes(task, previous)
        votes = np.stack([voter.create_vote(probes, trie, elected_words) for voter in voters])
        report_votes(number, votes)
        tally = count_votes(votes, 0)
        previous = RoundLabels(
            number,
            tally.compute_labels(minimum_votes=task.minimum_label_votes),
            tally.compute_count_exponents(minimum_votes=task.minimum_label_votes),
        )
        trie, words = read_spellings(task, trie, previous)
        elected_words.update(word for word, _ in words)
        yield previous
