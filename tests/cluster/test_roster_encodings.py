import pytest

from tallynet.cluster.roster_file import read_roster


@pytest.mark.xfail(strict=True, reason="ops-21: the bytes are also valid Windows-1252")
def test_cohort_in_another_single_byte_encoding_keeps_its_name(tmp_path):
    path = tmp_path / "roster.csv"
    path.write_text("host,port,api_port,cohort\n127.0.0.1,7000,8000,язык\n", "windows-1251")
    assert read_roster(path).entries[0].cohort == "язык"
