import pytest

from tallynet.cluster.roster_file import read_roster
from tallynet.errors import OperatorError

COHORTS = {"windows-1251": "язык", "windows-1252": "français €", "shift-jis": "日本語"}


def write_roster(tmp_path, column, value, encoding):
    path = tmp_path / "roster.csv"
    path.write_text(f"host,port,api_port,{column}\n127.0.0.1,7000,8000,{value}\n", encoding)
    return path


@pytest.mark.parametrize(("encoding", "cohort"), COHORTS.items())
def test_cohort_outside_unicode_needs_its_encoding(tmp_path, encoding, cohort):
    path = write_roster(tmp_path, "cohort", cohort, encoding)
    with pytest.raises(OperatorError, match=r"row 2: cohort is .* --encoding"):
        read_roster(path)
    assert read_roster(path, encoding).entries[0].cohort == cohort


@pytest.mark.parametrize(("encoding", "text"), COHORTS.items())
def test_ignored_column_needs_no_encoding(tmp_path, encoding, text):
    assert read_roster(write_roster(tmp_path, "notes", text, encoding)).entries[0].port == 7000


def test_byte_order_mark_overrides_the_encoding(tmp_path):
    path = write_roster(tmp_path, "cohort", "язык", "utf-8-sig")
    assert read_roster(path, "windows-1252").entries[0].cohort == "язык"


@pytest.mark.parametrize("encoding", ["klingon", "base64"])
def test_unknown_encoding_is_refused(tmp_path, encoding):
    with pytest.raises(OperatorError, match=f"encoding is '{encoding}'"):
        read_roster(write_roster(tmp_path, "cohort", "es", "ascii"), encoding)
