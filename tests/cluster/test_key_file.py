"""The key file of `tallynet gateway import`, as people and spreadsheets save it."""

import pytest

from tallynet.cluster.key_file import read_key_file
from tallynet.errors import OperatorError
from tallynet.voter_protocol.keys import derive_signing_key

KEYS = [derive_signing_key(bytes([number])).public_key for number in range(2)]
FIRST, SECOND = (key.hex() for key in KEYS)


def read_text(tmp_path, text, encoding="utf-8"):
    (path := tmp_path / "keys.csv").write_bytes(text.encode(encoding))
    return read_key_file(path)


@pytest.mark.parametrize(
    ("text", "encoding", "title_line_count", "has_other_columns"),
    [
        (f"{FIRST}\n{SECOND}", "utf-8", 0, False),
        (f"{FIRST}\r\n\r\n{SECOND}\r\n", "utf-16", 0, False),
        (f'0x{FIRST.upper()}\n,,\n "{KEYS[1].hex(":")}",\n', "utf-8-sig", 0, False),
        (f"Teléfonos 2027-01-10 07:30:00\n\nclave\n{FIRST}\n{SECOND}\n", "windows-1252", 2, False),
        (f"2027\n{'All installs ' * 10}\n{FIRST}\n{SECOND}\n", "utf-8", 2, False),
        (f"public_key,voter\n{FIRST},7\n{SECOND},8\n", "utf-8", 1, True),
        (f"1;{FIRST};Pixel 8\n2;{SECOND};\n", "utf-8", 0, True),
    ],
    ids=["clean", "utf-16", "spellings", "title", "long title", "own output", "other columns"],
)
def test_ordinary_file_gives_the_same_keys(
    tmp_path, text, encoding, title_line_count, has_other_columns
):
    assert read_text(tmp_path, text, encoding) == (KEYS, title_line_count, has_other_columns)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f"{FIRST[:41]}\n{SECOND}\n", "line 1 has no public key; expected 130 hexadecimal"),
        (f"key\n{FIRST}\n\n{SECOND[:-2]}\n", "line 4 has no public key"),
        (f"{FIRST}\n#N/A\n", "line 2 has no public key"),
        (f"{FIRST},{SECOND}\n", "line 1 has 2 public keys"),
        (f"key,Cohort\n{FIRST},es\n", "line 1 names a cohort column"),
        ("public_key\n", "it has no public key"),
    ],
    ids=["short first key", "short key", "error cell", "two keys", "cohort column", "only header"],
)
def test_error_names_the_cause(tmp_path, text, message):
    with pytest.raises(OperatorError, match=message):
        read_text(tmp_path, text)
