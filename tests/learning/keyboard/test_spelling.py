"""Shared words outside the vocabulary reach every phone, and private ones are in no vote."""

import numpy as np
import pytest

from tallynet.learning.keyboard import spelling as spelling_module
from tallynet.learning.keyboard.label_log import LabelLog
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.words import split_typed_words
from tallynet.learning.learner import LostRound
from tests.learning.keyboard.support import (
    PUBLIC_TEXT,
    create_keyboards,
    create_task,
    run_rounds,
    suggest_words,
    write_file,
)


def run_and_decode_votes(keyboards, round_count):
    """Return the text in each phone's votes, as an operator with all labels can decode it."""
    task, rounds = keyboards[0].task, []
    results = run_rounds(keyboards, round_count, report_votes=rounds.append)
    texts, log, previous = [set() for _ in keyboards], LabelLog(), None
    for votes, result in zip(rounds, results, strict=True):
        for phone_texts, vote in zip(texts, votes[:, task.is_spelling_probe], strict=True):
            paths = task.spelling.list_paths(log.decode_trie(), vote).values()
            assert len(paths) == np.count_nonzero(vote >= 0)  # a vote has nothing else
            phone_texts.update(map(task.spelling.decode_edges, paths))
        log, previous = log.append_rounds(task, previous, [result]), result
    return texts


def list_elected_words(keyboard):
    return set(keyboard.get_state()["spellings"].tolist())


def test_no_vote_spells_a_word_that_only_its_phone_has_typed(tmp_path):
    """learn-300. The private words extend, shorten and resemble the shared one."""
    private_words = ["tangerinewalrus", "zonkishx", "zonk", "zonkis", "zonkisher", "qx", "秘密"]
    texts = ["that was zonkish\n" * 2] * 3 + [f"ok {word}\n" * 9 for word in private_words]
    keyboards = create_keyboards(tmp_path, create_task(tmp_path, PUBLIC_TEXT + "ok"), texts)
    decoded = run_and_decode_votes(keyboards, 18)
    assert decoded[0] == {"zonkish"[:length] for length in range(1, 8)}
    longest = [max(phone_texts, key=len) for phone_texts in decoded[3:]]
    assert longest == ["t", "zonkis", "zon", "zonki", "zonkis", "q", "\ufffd"]
    assert all(list_elected_words(keyboard) == {"zonkish"} for keyboard in keyboards)


def test_votes_do_not_depend_on_the_rest_of_a_private_word(tmp_path):
    """learn-300. So no guess can be confirmed, not even that of the length."""
    task, runs = create_task(tmp_path), []
    for password in ("tangerinewalrus", "tangerinewombat", "tangy" + "x" * 20):
        texts = [f"my password is {password}\n" * 2, *["tanned\n" * 2] * 3]
        runs.append([])
        run_rounds(create_keyboards(tmp_path, task, texts), 8, report_votes=runs[-1].append)
    np.testing.assert_array_equal(runs[1:], runs[:1] * 2)


SECRETS = """Quenvark!92 Brimtol77 92!quenvark quen_vark quenvark$ #quenvark @quenvark quen!vark
quenvark@brimtol.org https://quenvark.org/brimtol quenvark.org /home/quenvark quenvark-92
quenvark！92 quenvark！brimtol quenvark٩٢ correct-horse-quenvark pw:quenvark pw=quenvark
密码是Quenvark!92 quenvark😂92 quen😂vark quenvark² quenvark1\ufe0f\u20e3 例子.中国 quenvark€"""


def test_no_part_of_a_password_an_address_or_a_link_is_spelled(tmp_path):
    """learn-301"""
    keyboards = create_keyboards(tmp_path, create_task(tmp_path), [f"{SECRETS}\n" * 2] * 3)
    assert run_and_decode_votes(keyboards, 1) == [set()] * 3
    assert suggest_words(keyboards[0], "", prefix="Brimtol7") == ["Brimtol77"]


@pytest.mark.parametrize(
    "chunk",
    [
        "lol!",
        '("lol"),',
        "¿qué?",
        "lol😂😂",
        "😂lol",
        "doesn’t…",
        "week-end",
        "你好，「世界」。",
        "你好,世界",
        "ሰላም፡ለዓለም።",
        'צה"ל',
    ],
)
def test_punctuation_of_a_sentence_does_not_prevent_a_spelling(chunk):
    assert {word.is_plain for word in split_typed_words(chunk)} == {True}


@pytest.mark.parametrize(
    ("word", "round_count"),
    [
        ("zonkish", 7),
        ("McFly", 5),
        ("привет", 6),  # its letters are in the public text
        ("ωχ", 4),  # these are not, so each byte takes a round
        ("\u0645\u06cc\u200c\u0631\u0648\u0645", 11),
        ("😂", 4),
        ("👩\u200d💻", 9),
    ],
)
def test_shared_word_reaches_every_phone_after_one_round_for_each_symbol(
    tmp_path, word, round_count
):
    task = create_task(tmp_path, PUBLIC_TEXT + "теперь вид")
    keyboards = create_keyboards(tmp_path, task, ["", *[f"that was {word}\n" * 2] * 3])
    previous = run_rounds(keyboards, round_count - 1)[-1]
    assert list_elected_words(keyboards[0]) == set()
    run_rounds(keyboards, 1, previous)
    assert suggest_words(keyboards[0], "that was", 9, word) == [word]


def test_phones_that_capitalize_differently_elect_the_word(tmp_path):
    texts = ["", *(f"that was {word}\n" * 2 for word in ("yeet", "Yeet", "YEET"))]
    run_rounds(keyboards := create_keyboards(tmp_path, create_task(tmp_path), texts), 4)
    assert suggest_words(keyboards[0], "that was", 9, "y") == ["yeet", "you"]


def test_more_words_than_the_trie_holds_are_all_elected(tmp_path):
    task = create_task(tmp_path, "a b c", probe_count=10_000)  # its trie has 5 prefixes
    words = {f"{letter}o{letter}o" for letter in "defghijklmno"}
    keyboards = create_keyboards(tmp_path, task, [" ".join([*words] * 2)] * 3)
    run_rounds(keyboards, 16)
    assert list_elected_words(keyboards[0]) == words


def test_phone_that_votes_before_it_learns_the_last_round_has_the_same_vote(tmp_path):
    task = create_task(tmp_path)
    keyboards = create_keyboards(tmp_path, task, ["zonkish zonkish"] * 3)
    results = run_rounds(keyboards, 3)
    late = Keyboard(task, tmp_path / "0.txt")
    late.learn_rounds(None, results[:1])
    assert (late.create_vote(results[2])[task.is_spelling_probe] == -1).all()
    late.learn_rounds(results[0], results[1:2])
    np.testing.assert_array_equal(*(k.create_vote(results[2]) for k in (late, keyboards[0])))


def test_phone_that_lost_a_round_misreads_nothing_and_resumes_in_the_next_epoch(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(spelling_module, "EPOCH_ROUND_COUNT", 5)
    task = create_task(tmp_path)
    keyboards = create_keyboards(tmp_path, task, ["yeet yeet"] * 3)
    results = run_rounds(keyboards, 4)
    for index in range(3):
        write_file(tmp_path, f"{index}.txt", "zonk zonk")
    results += run_rounds(keyboards, 5, results[-1])
    no_labels = np.full(task.probe_count, -1, np.int8)
    late = Keyboard(task, tmp_path / "0.txt")
    late.learn_rounds(None, [results[0], LostRound(2, no_labels, no_labels), *results[2:]])
    assert list_elected_words(keyboards[0]) == {"yeet", "zonk"}
    assert list_elected_words(late) == {"zonk"}


def test_task_whose_labels_need_one_vote_spells_nothing(tmp_path):
    assert not create_task(tmp_path, minimum_label_votes=1).is_spelling_probe.any()
