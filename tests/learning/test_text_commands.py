import re
import unicodedata

import pytest
from click.testing import CliRunner

from tallynet.cli.main import main

TEXT = "See you at the café.\nSee you at noon!\nI don't see you at the café\nДобрый день\n"


@pytest.fixture(autouse=True)
def create_input_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "text.txt").write_text(TEXT, encoding="utf-8")


def run_learn(arguments):
    return CliRunner().invoke(main, ["learn", *arguments.split()])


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
    assert re.fullmatch(
        r"--probes \d+ --classes 12 --task-digest \w+ --task-minimum-label-votes 3 "
        r"--minimum-label-votes 3\n",
        expected,
    )
    assert run_learn("build variant.txt --output actual.task").output == expected


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("café au lait".encode("cp1252"), "bad.txt is not UTF-8 text (byte 0xe9"),
        pytest.param(b"caf\xe9\nsee you\nsee me\n" * 11, "11 lines are unusable", id="Latin-1"),
        (TEXT.encode("utf-16"), "bad.txt is not UTF-8 text"),
        ("see you".encode("utf-16-le"), "bad.txt contains NUL bytes"),
        pytest.param(b"a" * 2**24, "expected one message per line", id="long line"),
        (b"\n...\n", "no probe can be built from bad.txt"),
    ],
)
def test_unusable_text_is_refused(tmp_path, content, message):
    (tmp_path / "bad.txt").write_bytes(content)
    result = run_learn("build bad.txt --output shared.task")
    assert (result.exit_code, (tmp_path / "shared.task").exists()) == (1, False)
    assert message in result.output


def test_prediction_lists_the_best_words_first(tmp_path):
    run_learn("build text.txt --output shared.task")
    (tmp_path / "contexts.txt").write_text("You AT\n\nsee\n")
    (tmp_path / "empty.txt").touch()
    command = "predict --task shared.task --text text.txt --top 2"
    assert run_learn(f"{command} You AT").output == "the\nnoon\n"
    assert run_learn(f"{command} --prefix NO you at").output == "noon\n"
    lines = run_learn(f"{command} --contexts contexts.txt").output.splitlines()
    assert [line.split("\t")[0] for line in lines] == ["the", "see", "you"]
    assert lines[0] == "the\tnoon"
    assert run_learn(f"{command} --contexts empty.txt").output == ""
    assert run_learn(f"{command} --text empty.txt You AT").output == "the\nnoon\n"


def test_evaluation_counts_the_words_that_were_suggested(tmp_path):
    run_learn("build text.txt --output shared.task")
    (tmp_path / "test.txt").write_text("see you at noon\nsee you at xyz\n")
    output = run_learn("evaluate --task shared.task --text text.txt --test test.txt").output
    assert " ".join(output.split()[:9]) == "8 words top-1 top-3 perplexity no network 75.00% 87.50%"


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("predict --task damaged.task", "damaged.task: it is damaged"),
        ("predict --task text.txt", "text.txt: it is not a task file"),
        ("predict --checkpoint text.txt", "not a readable checkpoint"),
        ("predict --contexts text.txt see", "not both"),
        ("evaluate", "too little text to hold some out"),
    ],
)
def test_unusable_files_and_options_are_refused(tmp_path, arguments, message):
    run_learn("build text.txt --output shared.task")
    content = (tmp_path / "shared.task").read_bytes()
    (tmp_path / "damaged.task").write_bytes(content.replace(b"noon", b"moon"))
    command, _, options = arguments.partition(" ")
    result = run_learn(f"{command} --task shared.task --text text.txt {options}")
    assert result.exit_code and message in result.output


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--bridge-budget 100", "need --bridge-period"),
        ("--bridge-period 1 --bridge-stripes 37", "stripe_count is 37; expected 1 to 36"),
        ("--output text.txt", "text.txt already exists"),
        ("--output missing/shared.task", "missing is not a writable directory"),
    ],
)
def test_invalid_build_writes_nothing(tmp_path, options, message):
    result = run_learn(f"build text.txt --output shared.task {options}")
    assert result.exit_code and message in result.output
    assert [path.read_text(encoding="utf-8") for path in tmp_path.iterdir()] == [TEXT]


@pytest.mark.parametrize(
    ("word", "prefixes"),
    [
        ("안녕", "ㅇ 아 안 안ㄴ 안녀"),
        ("과자", "고 과 괒"),
        ("달걀", "달 닭 달갸"),
        ("προσοχη", "\u03a0\u03a1\u039f\u03a3"),
        ("\u203c\ufe0f", "\u203c"),
    ],
)
def test_each_keystroke_of_a_word_completes_to_it(tmp_path, word, prefixes):
    run_learn("build text.txt --output shared.task")
    (tmp_path / "own.txt").write_text(f"{word} 사랑\n" * 2, encoding="utf-8")
    for prefix in prefixes.split():
        output = run_learn(f"predict --task shared.task --text own.txt --prefix {prefix}").output
        assert output.split() == [word]
