"""A suggestion is spelled as people type it, and completes a word that is being composed."""

import itertools

import pytest

from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.task import read_task
from tallynet.learning.keyboard.words import _split_chunk, _split_general_chunk, split_typed_words
from tests.learning.keyboard.support import create_keyboards, create_task, suggest_words, write_file

# A word, and states of it while it is typed.
WORDS = {
    "نامه\u200cها": "ن نامه\u200c نامهه",  # Persian
    "ප්\u200dරශ්නය": "ප් ප්\u200d",  # Sinhala
    "അവന്\u200d": "അവന",  # Malayalam
    "pel·lícula": "pel· pel·li pel·l´",  # Catalan
    "week-end": "week- week\u2011e",
    "aujourd’hui": "aujourd' aujourd’h",
    "doesn´t": "doesn´ doesn't",
    "м’ясо": "м'я",  # Ukrainian
    "oʻzbek": "oʻ",  # Uzbek
    "ılık": "I Ilı ıl",  # Turkish
    "İstanbul": "i İs ist",
    "tiếng": "tie tiê tiên tié tiến",  # Vietnamese
    "hoàng": "hò hòa hoàn",
    "được": "d đu đuo đươ",
    "ごはん": "こ ご ごh ごｈ ごは",  # Japanese
    "ちょっと": "ちよ ちょつ",
    "コーヒー": "こー コ ｺｰ",
    "北京": "北",  # Chinese
    "안녕하세요": "ㅇ 안ㄴ 안녕핫",  # Korean
    "น้ำ": "น น้",  # Thai
    "ស្រឡាញ់": "ស ស្ ស្រ",  # Khmer
    "\u095bिंदगी": "ज ज\u093c \u095bि",  # Hindi
    "क्या": "क क्",
    "হ\u09dfতো": "হয হ\u09dfত",  # Bengali
    "கொண்டு": "க கெ கொ",  # Tamil
    'צה"ל': 'צה צה"',  # Hebrew
    "שָׁלוֹם": "של שָׁ",
    "בית־ספר": "בית־",
    "أَهْلاً": "ا أ أهل",  # Arabic
    "καλημέρα": "καλημε ΚΑΛΗΜΕ καλημέ",  # Greek
    "φίλος": "φίλοσ ΦΙΛΟΣ",
    "Straße": "s Straß STRASS",  # German
    "Übung": "u Ü",
    "iPhone": "ip IP",
    "NASA": "n",
    "1º": "1",
    "👨\u200d👩\u200d👧": "👨 👨\u200d👩",
    "🇧🇷": "🇧",
    "👍🏽": "👍",
    "\u2764": "\u2764\ufe0f",
}


@pytest.mark.parametrize("word", WORDS)
def test_word_is_suggested_as_typed_after_each_keystroke(tmp_path, word):
    """learn-302"""
    text = f"start {word}\n" * 3
    private_task = create_task(tmp_path, "start")
    (keyboard,) = create_keyboards(tmp_path, private_task, [text])
    create_task(tmp_path, text).write_file(tmp_path / "task")
    new_keyboard = Keyboard(read_task(tmp_path / "task"), write_file(tmp_path, "empty.txt", ""))
    for prefix in ("", *WORDS[word].split(), *(word[:length] for length in range(len(word)))):
        assert suggest_words(keyboard, "start", 1, prefix) == [word], prefix
        assert suggest_words(new_keyboard, "start", 1, prefix) == [word], prefix


@pytest.mark.parametrize(
    ("word", "prefix"),
    [
        ("entrée", "é"),
        ("これ", "ご"),
        ("iyi", "ı"),
        ("किमी", "कम"),
        ("dem", "đ"),
        ("schon", "schö"),
    ],
)
def test_prefix_does_not_match_a_word_that_lacks_its_marks(tmp_path, word, prefix):
    (keyboard,) = create_keyboards(tmp_path, create_task(tmp_path, word), [""])
    assert suggest_words(keyboard, "", 1, prefix) == []


@pytest.mark.parametrize(
    ("line", "expected_forms"),
    [
        ("สวัสดีครับวันนี้อากาศดี", "สวัสดี ครับ วัน นี้ อากาศ ดี"),
        ("ខ្ញុំស្រឡាញ់អ្នក", "ខ្ញុំ ស្រឡាញ់ អ្នក"),
        ("我今天去北京。𠮷", "我 今天 去 北京 𠮷"),
        ("今日はごはんを", "今日 は ごはん を"),
        ("invalid\udcfebyte", "invalid byte"),
        ("well - no--yes, 'so' 3.5", "well no yes so 3.5"),
        ("\u200fשלום\u200f hand\u00adbook cafe\u0301", "שלום handbook café"),
    ],
)
def test_line_is_split_at_word_boundaries(line, expected_forms):
    assert [word.form for word in split_typed_words(line)] == expected_forms.split()


@pytest.mark.parametrize(
    ("public_text", "own_text", "expected_form"),
    [
        ("ein Haus\nein Haus\nein haus", "", "Haus"),
        ("Haus\nJa. Haus\nEIN HAUS\nEIN HAUS\nein haus", "", "haus"),
        ("ein Haus", "mein haus", "haus"),
        ("ein haus", "Haus\nHaus", "haus"),
        ("ein", "Haus", "Haus"),
    ],
)
def test_most_common_form_wins_unless_its_case_was_forced(
    tmp_path, public_text, own_text, expected_form
):
    (keyboard,) = create_keyboards(tmp_path, create_task(tmp_path, public_text), [own_text])
    assert suggest_words(keyboard, "ein", 9, "h") == [expected_form]


def test_words_that_differ_in_a_letter_stay_apart(tmp_path):
    words = {"sık", "sik", "Maße", "Masse", "schon", "schön"}
    (keyboard,) = create_keyboards(tmp_path, create_task(tmp_path, f"x {' '.join(words)}"), [""])
    assert set(suggest_words(keyboard, "x", 9)) == {"x", *words}


@pytest.mark.parametrize("starts_sentence", [False, True])
def test_simple_chunk_is_split_like_any_other(starts_sentence):
    closings = [
        "".join(marks) for size in range(5) for marks in itertools.product('.!?,;:")', repeat=size)
    ]
    chunks = [
        *map("".join, itertools.product(["", '("'], ["I", "Don't"], closings)),
        *map("".join, itertools.product(['"', "("], ["USA", "l'A"], ["", ".", ","])),
    ]
    for chunk in chunks:
        expected = _split_general_chunk(chunk, starts_sentence)
        assert _split_chunk(chunk, starts_sentence) == expected, chunk
