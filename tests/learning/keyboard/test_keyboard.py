import numpy as np
import pytest

from tallynet.errors import OperatorError
from tallynet.learning.keyboard.label_log import LabelLog
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.neural import NeuralKeyboard, create_embedding_bridge
from tallynet.learning.keyboard.predictor import Predictor, WordFrequencies
from tallynet.learning.keyboard.private_text import read_private_text
from tallynet.learning.keyboard.tokens import encode_lines, find_word_positions
from tallynet.learning.learner import RoundLabels
from tallynet.tally.histogram import count_votes
from tests.learning.keyboard.support import (
    create_keyboards,
    create_task,
    generate_text,
    run_rounds,
    suggest_words,
    write_file,
)


@pytest.mark.parametrize(("phone_count", "expected_word"), [(2, "long"), (3, "swordfish")])
def test_a_word_reaches_a_phone_without_text_only_from_three_others(
    tmp_path, phone_count, expected_word
):
    texts = ["", *["my password is swordfish\n" * 9] * phone_count]
    keyboards = create_keyboards(tmp_path, create_task(tmp_path), texts)
    run_rounds(keyboards, 2)
    assert suggest_words(keyboards[0], "my password is") == [expected_word]


def test_own_words_are_suggested_and_frequent_ones_reach_the_fleet(tmp_path):
    shared = "that was lol\n" * 2 + "oncey pin1234 pin1234\n"
    texts = ["", shared + "see you l8r 🎉\n" * 2, shared + "lowkey lowkey", shared]
    keyboards = create_keyboards(tmp_path, create_task(tmp_path), texts)
    assert suggest_words(keyboards[1], "see you l8r") == ["🎉"]
    assert suggest_words(keyboards[0], "that was", 5, prefix="lo") == ["long"]
    run_rounds(keyboards, 3)
    assert keyboards[0].get_state()["spellings"].tolist() == ["lol"]
    assert suggest_words(keyboards[0], "that was", 5, prefix="lo") == ["lol", "long"]


@pytest.fixture
def task(tmp_path):
    # The public text has every word, and another grammar than the phones.
    return create_task(tmp_path, generate_text(0, 600, grammar_seed=1), probe_count=3000)


def test_labels_improve_each_phone_and_a_late_one_gets_the_same_model(tmp_path, task):
    keyboards = create_keyboards(tmp_path, task, [generate_text(i, 120) for i in range(8)])
    results = run_rounds(keyboards, 3)
    test_path = write_file(tmp_path, "test.txt", generate_text(99, 100))
    for keyboard in keyboards:
        baseline, metrics = keyboard.compare_models(test_path)
        assert metrics.top_1 > baseline.top_1 + 0.03
        assert metrics.perplexity < 0.8 * baseline.perplexity

    late, restarted = (Keyboard(task, tmp_path / "0.txt") for _ in range(2))
    late.learn_rounds(None, results)
    restarted.set_state(keyboards[0].get_state())
    assert restarted.compare_models(test_path) == keyboards[0].compare_models(test_path)
    for name in LabelLog._fields:
        np.testing.assert_array_equal(late.get_state()[name], restarted.get_state()[name])


def test_phone_keeps_its_model_if_the_labels_are_worse_on_its_text(tmp_path, task):
    texts = [generate_text(9, 300, grammar_seed=1), *(generate_text(i, 120) for i in range(6))]
    keyboards = create_keyboards(tmp_path, task, texts)
    (first,) = run_rounds(keyboards, 1)
    baseline, metrics = keyboards[0].compare_models()
    assert (keyboards[0].label_round, keyboards[1].label_round, metrics) == (0, 1, baseline)

    write_file(tmp_path, "1.txt", texts[0])  # labels that helped the old text harm the new one
    run_rounds(keyboards, 1, first)
    assert keyboards[1].label_round == 0
    assert 2 in {keyboard.label_round for keyboard in keyboards[2:]}


def test_rollback_returns_to_the_previous_model_once(tmp_path):
    keyboards = create_keyboards(tmp_path, create_task(tmp_path), ["", *["see you at dinner"] * 3])
    run_rounds(keyboards, 1)
    assert suggest_words(keyboards[0], "you at") == ["dinner"]
    keyboards[0].roll_back()
    assert (keyboards[0].label_round, suggest_words(keyboards[0], "you at")) == (0, ["home"])
    with pytest.raises(OperatorError, match="no earlier model"):
        keyboards[0].roll_back()


def test_new_text_is_read_and_an_unreadable_file_abstains(tmp_path, caplog):
    task = create_task(tmp_path)
    (keyboard,) = create_keyboards(tmp_path, task, [""])
    assert (keyboard.create_vote(None) == -1).all()
    path = write_file(tmp_path, "0.txt", "see you")
    vote = keyboard.create_vote(None)
    assert {task.words[index] for index in vote[vote >= 0]} == {"see", "you"}
    path.write_bytes("see caf\u00e9".encode()[:-1])
    assert (keyboard.create_vote(None) == -1).all()
    assert "using no private text" in caplog.text
    write_file(tmp_path, "0.txt", "see you")
    np.testing.assert_array_equal(keyboard.create_vote(None), vote)


def test_losses_and_ranks_are_those_of_the_suggested_distribution(tmp_path, task):
    keyboards = create_keyboards(tmp_path, task, [generate_text(i, 60, 330) for i in range(6)])
    fleet = LabelLog().append_rounds(task, None, run_rounds(keyboards, 2)).count_votes(task, 2)
    text = read_private_text(task, tmp_path / "0.txt").whole
    predictor = Predictor(task, text, fleet, WordFrequencies(task))
    lines = generate_text(50, 20, 330).splitlines()
    tokens = encode_lines(lines, task.tokenizer, predictor.words).tokens
    positions = find_word_positions(tokens)
    rows = np.array(list(predictor.iterate_probabilities(tokens, positions)))
    assert rows.sum(axis=1).min() > 0.8 and rows.sum(axis=1).max() < 1.0001

    is_known = tokens[positions] < len(text.words)
    assert (tokens[positions][is_known] >= task.class_count).any()
    probabilities = rows[is_known, tokens[positions][is_known]]
    ranks, losses = predictor.score_text(tokens)
    np.testing.assert_allclose(np.exp(-losses[is_known]), probabilities, rtol=1e-4)
    expected_ranks = (rows[is_known] >= probabilities[:, None]).sum(axis=1) - 1
    np.testing.assert_array_equal(ranks[is_known], expected_ranks)

    predictor.fit_offsets(tokens)
    assert predictor.score_text(tokens).losses.mean() < losses.mean()


def test_merged_embeddings_give_a_phone_without_text_the_others_word(tmp_path):
    task = create_task(tmp_path)
    bridge = create_embedding_bridge(task.class_count, stripe_count=1)
    texts = ["", *["my dinner\n" * 2000] * 3]
    keyboards = create_keyboards(tmp_path, task.add_network({}, bridge), texts, NeuralKeyboard)
    assert "dinner" not in suggest_words(keyboards[0], "my", 2)
    votes = np.stack([bridge.create_vote(keyboard, 1) for keyboard in keyboards])
    assert bridge.apply_labels(keyboards[0], 1, count_votes(votes, 0).compute_labels(0, 3)) == 9
    no_labels = np.full(task.probe_count, -1, np.int8)
    keyboards[0].learn_rounds(None, [RoundLabels(1, no_labels, no_labels)])
    restarted = NeuralKeyboard(keyboards[0].task, tmp_path / "0.txt")
    restarted.set_state(keyboards[0].get_state())
    assert "dinner" in suggest_words(restarted, "my", 2)
