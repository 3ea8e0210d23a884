import math

import numpy as np
import pytest
from click.testing import CliRunner

from tallynet.cli.main import main
from tallynet.errors import OperatorError
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.task import read_task
from tallynet.learning.keyboard.tokens import Tokenizer
from tallynet.learning.learner import RoundLabels
from tests.learning.keyboard.support import (
    create_keyboards,
    create_task,
    generate_text,
    run_rounds,
    suggest_words,
    write_file,
)

torch = pytest.importorskip("torch")

from tallynet.learning.keyboard import network, pretrained  # noqa: E402
from tallynet.learning.keyboard.torch_model import TorchLanguageModel  # noqa: E402
from tallynet.learning.torch_adapter import TorchLearner  # noqa: E402


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """It has a task whose public text has another grammar than the phones."""
    torch.set_num_threads(1)
    path = tmp_path_factory.mktemp("pretrained")
    text = generate_text(0, 300, 60, grammar_seed=1).replace("w7", "W7")
    task = create_task(path, text, probe_count=2000)
    task.add_network(network.pretrain_weights(task.public_tokens, 62)).write_file(path / "task")
    write_file(path, "mine.txt", generate_text(9, 120, 60))
    return path


def test_distilled_network_learns_the_labels_and_prediction_does_not_train(directory, monkeypatch):
    task = read_task(directory / "task")
    voters = create_keyboards(directory, task, [generate_text(i, 100, 60) for i in range(6)])
    keyboard = pretrained.PretrainedKeyboard(task, directory / "mine.txt")
    run_rounds([*voters, keyboard], 2)
    result = keyboard.distill_network()
    assert result.is_distilled
    assert result.distilled_metrics.top_1 > result.local_metrics.top_1 + 0.1

    monkeypatch.setattr(pretrained, "fine_tune_weights", None)
    restarted = pretrained.PretrainedKeyboard(task, directory / "mine.txt")
    restarted.set_state(keyboard.get_state())
    assert restarted.create_vote(None).max() > 0
    assert suggest_words(restarted, "w1 w2", 5) == suggest_words(keyboard, "w1 w2", 5)


def test_network_ignores_the_previous_message(directory):
    module = network.WordNetwork.from_weights(read_task(directory / "task").weights)
    logits = module(torch.tensor([[7, 8, 1, 5], [1, 1, 1, 5], [1, 1, 9, 5]]))
    assert torch.allclose(logits[0], logits[1], atol=1e-5)
    assert not torch.allclose(logits[0], logits[2], atol=1e-2)


def test_exported_network_has_the_same_probabilities(directory, monkeypatch):
    onnxruntime = pytest.importorskip("onnxruntime")
    monkeypatch.chdir(directory)
    (directory / "empty.txt").touch()
    arguments = "learn export --task task --text empty.txt --output model.onnx"
    assert (
        CliRunner().invoke(main, arguments.split()).output == "model.onnx has the local network.\n"
    )
    session, task = onnxruntime.InferenceSession("model.onnx"), read_task("task")
    assert session.get_modelmeta().custom_metadata_map["words"].split("\n") == list(task.words)
    forms = session.get_modelmeta().custom_metadata_map["forms"].split("\n")
    assert forms == [word.replace("w7", "W7") for word in task.words]
    contexts = np.array([[1] * 8, [1] * 7 + [5], [1] * 6 + [5, 9]])
    (logits,) = session.run(["logits"], {"contexts": contexts})
    model = network.NetworkModel(task.weights)
    expected = model.compute_probabilities(np.array([1, 5, 9]), np.arange(1, 4))
    expected[:, :2] = 0  # the markers are never suggested
    expected /= expected.sum(axis=1, keepdims=True)
    np.testing.assert_allclose(torch.tensor(logits).softmax(1), expected, atol=1e-5)


def test_own_model_and_tokenizer_predict_and_learn(tmp_path):
    letters, lengths = Tokenizer("letters", list), []
    task = create_task(tmp_path, "abc", tokenizer=letters, vocabulary="abcd^")
    task.write_file(tmp_path / "task")
    with pytest.raises(OperatorError, match="built with the tokenizer 'letters'"):
        read_task(tmp_path / "task")

    def predict_next_letter(ids):
        lengths.append(ids.shape[1])
        return 9.0 * torch.nn.functional.one_hot((ids + 1) % 5, 5)

    model = TorchLanguageModel(predict_next_letter, start_id=4, context_length=4)
    tokens = np.array([1, *[2, 3, 4] * 4, 1, 5])
    rows = model.compute_probabilities(tokens, np.arange(1, 16))
    assert rows.argmax(axis=1).tolist() == [2, *[3, 4, 5] * 4, 2, 6]
    assert max(lengths) == 4

    keyboard = Keyboard(task, write_file(tmp_path, "empty.txt", ""), model)
    assert suggest_words(keyboard, "ab", 2) == ["c", "a"]
    run_rounds([keyboard, *create_keyboards(tmp_path, task, ["abd"] * 24)], 3)
    assert suggest_words(keyboard, "ab", 2) == ["d", "c"]


def test_token_ids_need_an_explicit_evidence_radius():
    module = torch.nn.Sequential(torch.nn.EmbeddingBag(9, 2))
    arguments = (module, np.array([[1, 2], [8, 4]]), [0, 1])
    with pytest.raises(ValueError, match="distance between token ids is meaningless"):
        TorchLearner(*arguments)
    learner = TorchLearner(*arguments, epoch_count=1, evidence_radius=math.inf)
    assert learner.predict_vote(np.array([[5, 5]])).min() >= 0


def test_export_after_a_rollback_has_only_the_merges_of_that_model(directory):
    task = read_task(directory / "task")
    task = task.add_network(task.weights, pretrained.create_network_bridge(task.weights))
    texts = [generate_text(i, 60, 60) for i in range(4)]
    (first,) = run_rounds(create_keyboards(directory, task, texts), 1)
    keyboard, restarted = (pretrained.PretrainedKeyboard(task, directory / "0.txt") for _ in "ab")
    keyboard.set_rows(np.array([5]), np.full((1, network.EMBEDDING_WIDTH), 0.1))
    keyboard.learn_rounds(None, [first])
    expected = keyboard.distill_network().weights["embedding"]
    keyboard.set_rows(np.array([5, 6]), np.full((2, network.EMBEDDING_WIDTH), -0.1))
    keyboard.learn_rounds(first, [RoundLabels(2, *first[1:])])
    keyboard.roll_back()
    restarted.set_state(keyboard.get_state())
    np.testing.assert_array_equal(restarted.distill_network().weights["embedding"], expected)


def test_logits_beyond_the_vocabulary_are_ignored_and_too_few_are_refused(tmp_path):
    task = create_task(tmp_path, "abc", tokenizer=Tokenizer("letters", list), vocabulary="abcd^")

    def create_keyboard(width):
        model = TorchLanguageModel(lambda ids: 9.0 * torch.eye(width)[(ids + 1) % 4], start_id=4)
        return Keyboard(task, write_file(tmp_path, "own.txt", "abd"), model)

    assert suggest_words(create_keyboard(8), "ab", 3) == suggest_words(create_keyboard(5), "ab", 3)
    with pytest.raises(ValueError, match="has 4 tokens; the task's vocabulary has 5"):
        suggest_words(create_keyboard(4), "ab")


def test_export_without_labels_prints_no_distilled_metrics(directory, monkeypatch):
    """known-3."""
    pytest.importorskip("onnxscript")
    monkeypatch.chdir(directory)
    arguments = "learn export --task task --text mine.txt --output local.onnx"
    result = CliRunner().invoke(main, arguments.split())
    assert result.exit_code == 0 and "distilled" not in result.output
    assert any(line.startswith("local ") for line in result.output.splitlines())
