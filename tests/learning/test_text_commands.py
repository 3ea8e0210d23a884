import unicodedata

import pytest
from click.testing import CliRunner

from tallynet.cli.main import main
from tallynet.learning.text import split_words

TEXT = "See you at the café.\nSee you at noon!\nI don't see you at the café\nДобрый день\n"


@pytest.fixture(autouse=True)
def create_input_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "text.txt").write_text(TEXT, encoding="utf-8")


def run_learn(arguments):
    return CliRunner().invoke(main, ["learn", *arguments.split()])


def test_words_keep_apostrophes_and_combining_marks():
    assert split_words("Don\u2019t, हिन्दी: 42!") == ["don't", "हिन्दी", "42"]


@pytest.mark.parametrize(
    "variant",
    [
        "\ufeff" + TEXT,
        TEXT.replace("\n", "\r\n"),
        TEXT.replace("\n", "\r"),
        TEXT.replace("\n", "\n\n").replace(" ", "\u00a0\t"),
        TEXT.upper().replace("'", "\u2019").rstrip(),
        unicodedata.normalize("NFD", TEXT),
    ],
)
def test_saved_variants_of_a_text_give_the_same_task(tmp_path, variant):
    (tmp_path / "variant.txt").write_bytes(variant.encode())
    expected = run_learn("build text.txt --output expected.task").output
    assert expected.startswith("--probes 9 --classes 12 --task-digest ")
    assert run_learn("build variant.txt --output actual.task").output == expected


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("café au lait".encode("cp1252"), "bad.txt is not UTF-8 text (byte 0xe9"),
        (TEXT.encode("utf-16"), "bad.txt is not UTF-8 text"),
        ("see you".encode("utf-16-le"), "bad.txt contains NUL bytes"),
        (b"\n...\n", "no probe can be built from bad.txt"),
    ],
)
def test_unusable_text_is_refused(tmp_path, content, message):
    (tmp_path / "bad.txt").write_bytes(content)
    result = run_learn("build bad.txt --output shared.task")
    assert (result.exit_code, (tmp_path / "shared.task").exists()) == (1, False)
    assert message in result.output


@pytest.mark.parametrize("model", ["count", "neural"])
def test_prediction_lists_the_best_words_first(model):
    run_learn("build text.txt --output shared.task")
    result = run_learn(f"predict --task shared.task --text text.txt --model {model} --top 2 You AT")
    assert result.output.split() == ["the", "noon"]


def test_damaged_or_foreign_files_are_refused(tmp_path):
    run_learn("build text.txt --output shared.task")
    content = (tmp_path / "shared.task").read_bytes()
    (tmp_path / "damaged.task").write_bytes(content.replace(b"noon", b"moon"))
    (tmp_path / "other.txt").write_text("entirely different words")
    messages = {
        "--task damaged.task --text text.txt": "damaged.task is damaged",
        "--task text.txt --text text.txt": "text.txt is not a task file",
        "--task shared.task --text other.txt": "other.txt has no word of the task's vocabulary",
        "--task shared.task --text text.txt --checkpoint text.txt": "not a readable checkpoint",
    }
    for options, message in messages.items():
        assert message in run_learn(f"predict {options}").output
    assert "File exists" in run_learn("build other.txt --output shared.task").output


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--bridge-budget 100", "need --bridge-period"),
        ("--bridge-period 1 --bridge-stripes 25", "stripe_count is 25; expected 1 to 24"),
    ],
)
def test_invalid_bridge_is_refused(tmp_path, options, message):
    result = run_learn(f"build text.txt --output shared.task {options}")
    assert (result.exit_code, (tmp_path / "shared.task").exists()) == (2, False)
    assert message in result.output
