import numpy as np

from tallynet.learning.neural_model import NeuralModel
from tallynet.learning.next_word import Examples, concatenate_examples

CLASS_COUNT = 60


def create_examples(last_words):
    """The next word is the last word plus 1."""
    last = np.tile(last_words, 100)
    return Examples(np.stack([np.zeros_like(last), last], axis=1), last + 1)


def test_model_learns_private_text_and_labels_but_votes_only_with_evidence():
    private, public = create_examples(np.arange(20)), create_examples(np.arange(30, 50))
    model = NeuralModel(CLASS_COUNT, private)
    np.testing.assert_array_equal(model.predict_vote(private.contexts), private.targets)
    assert not (model.predict_words(public.contexts) == public.targets).any()
    for _ in range(3):
        model.distill_labels(*public)
    np.testing.assert_array_equal(model.predict_words(public.contexts), public.targets)
    assert model.score_words(public.contexts[0]).argmax() == public.targets[0]
    assert (model.predict_vote(public.contexts) == -1).all()


def test_flag_disables_abstention():
    model = NeuralModel(CLASS_COUNT, create_examples(np.arange(20)), votes_on_every_probe=True)
    assert (model.predict_vote(create_examples(np.arange(30, 50)).contexts) >= 0).all()


def test_restored_model_continues_exactly_like_the_original():
    private, public = create_examples(np.arange(20)), create_examples(np.arange(30, 50))
    original, restored = NeuralModel(CLASS_COUNT, private), NeuralModel(CLASS_COUNT, private)
    original.distill_labels(*public)
    restored.set_state(original.get_state())
    for model in (original, restored):
        model.distill_labels(*public)
    np.testing.assert_array_equal(restored.embeddings.parameters, original.embeddings.parameters)


def test_labels_do_not_erase_a_private_word():
    private = create_examples(np.arange(20))
    slang = Examples(np.array([[0, 40]] * 3), np.array([59] * 3))
    model = NeuralModel(CLASS_COUNT, concatenate_examples([private, slang]))
    for _ in range(3):
        model.distill_labels(*create_examples(np.arange(30, 50)))
    assert model.embeddings.predict_words(slang.contexts).tolist() == [41] * 3
    assert model.predict_words(slang.contexts).tolist() == [59] * 3


def test_prediction_is_the_word_with_the_highest_score():
    words = np.random.default_rng(0).integers(CLASS_COUNT, size=(900, 3))
    model = NeuralModel(CLASS_COUNT, Examples(words[:100, :2], words[:100, 2]))
    model.distill_labels(words[100:400, :2], words[100:400, 2])
    contexts = words[400:, :2]
    expected_words = [model.score_words(context).argmax() for context in contexts]
    assert model.predict_words(contexts).tolist() == expected_words
