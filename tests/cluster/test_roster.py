"""A roster reads the same however a spreadsheet saves it, or the error names row and value."""

import pytest

from tallynet.cluster import roster_file
from tallynet.cluster.roster import (
    RosterEntry,
    RosterError,
    build_loopback_roster,
    validate_reachability,
)
from tallynet.cluster.roster_file import read_roster
from tallynet.errors import OperatorError

HEADER = "host,port,api_port,uplink_kbps,downlink_kbps,cohort,outbound_only\n"
ROWS = "127.0.0.2,7000,11000,256,1000,日本語,no\nphone.example,7000,11001,,,português,yes\n"
CLEAN = HEADER + ROWS
NOTES_HEADER = "host,port,api_port,notes\n"
EXPECTED_ENTRIES = [
    RosterEntry("127.0.0.2", 7000, 11000, 256, 1000, "日本語"),
    RosterEntry("phone.example", 7000, 11001, 0, 0, "português", outbound_only=True),
]
SPELLINGS = {
    "clean": CLEAN,
    "byte-order mark": "\ufeff" + CLEAN,
    "CRLF": CLEAN.replace("\n", "\r\n"),
    "CR": CLEAN.replace("\n", "\r"),
    "semicolons": CLEAN.replace(",", ";"),
    "tabs": CLEAN.replace(",", "\t"),
    "separator hint": "sep=;\n" + CLEAN.replace(",", ";"),
    "spaces": CLEAN.replace(",", " , "),
    "header case": "Host,PORT,API Port,Uplink (kbps),downlink-kbps,Cohort,Outbound only\n" + ROWS,
    "value case": CLEAN.replace("yes", "TRUE").replace("phone.example", "Phone.Example"),
    "empty rows": "\n" + CLEAN.replace("\n", "\n,,,,,,\n\n"),
    "title row": "Fleet, by host; March,,\n\n" + CLEAN,
    "empty columns": "," + CLEAN.replace("\n", ",,\n,"),
    "unrelated column": "remarks," + CLEAN.rstrip().replace("\n", '\n"new, fast",'),
    "decimal cell format": CLEAN.replace("7000", "7000.00"),
    "decomposed accent": CLEAN.replace("ê", "e\u0302"),
    "index column": "," + HEADER + "".join(f"{i},{r}" for i, r in enumerate(ROWS.splitlines(True))),
    "final dot": CLEAN.replace("phone.example", "phone.example."),
    "IPv4-mapped address": CLEAN.replace("127.0.0.2", "[::ffff:127.0.0.2]"),
    "exponents": CLEAN.replace("7000", "7.000E+03").replace(",1000,", ",1e3,"),
    "digit groups": CLEAN.replace("11000", "11\u202f000").replace("7000", "7'000"),
    "missing values": CLEAN.replace(",,,", ",NA,nan,").replace("yes", "1.0"),
    "line break in a cell": "notes," + CLEAN.rstrip().replace("\n", '\n"5"" screen,\n1, 2" ,'),
    "quote inside a cell": "notes," + CLEAN.rstrip().replace("\n", '\n5" screen,'),
}


@pytest.fixture
def read_text(tmp_path):
    def write_and_read(text, encoding="utf-8"):
        (path := tmp_path / "roster.csv").write_bytes(text.encode(encoding))
        return read_roster(path).entries

    return write_and_read


@pytest.mark.parametrize("name", SPELLINGS)
def test_spelling_does_not_change_the_entries(read_text, name):
    assert read_text(SPELLINGS[name]) == EXPECTED_ENTRIES


def test_optional_columns_may_be_absent_and_order_is_free(read_text):
    assert read_text("api_port,host,port\n2,::1,1") == [RosterEntry("::1", 1, 2)]


def test_intermittent_column_is_read_and_its_misspelling_is_refused(read_text):
    text = "host,port,api_port,Intermittent\na.example,1,2,\nb.example,1,2,TRUE"
    assert [entry.intermittent for entry in read_text(text)] == [False, True]
    with pytest.raises(OperatorError, match="name it 'intermittent'"):
        read_text(text.replace("Intermittent", "intermitent"))


def test_roster_needs_an_always_on_peer_that_accepts_connections():
    entries = [
        RosterEntry("a.example", 1, 2, intermittent=True),
        RosterEntry("b.example", 1, 2, outbound_only=True),
    ]
    with pytest.raises(RosterError, match="at least one that is always on"):
        validate_reachability(entries)


def test_hosts_may_use_equal_ports(read_text):
    assert len(read_text("host,port,api_port\na.example,1,2\nb.example,1,2")) == 2


def test_outbound_only_peers_may_share_host_and_port(read_text):
    text = "host,port,api_port,outbound_only\na.example,1,2,yes\na.example,1,3,yes"
    assert len(read_text(text)) == 2


def test_phones_without_an_address_may_use_equal_api_ports(read_text):
    assert len(read_text("host,port,api_port,outbound_only" + 2 * "\n0.0.0.0,1,2,yes")) == 2


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("", "no header row has the columns host, port, api_port"),
        (ROWS, "no header row"),
        (HEADER, "no peer is listed below the header in row 1"),
        ("host,port\na,1", "row 1: column 'api_port' is missing"),
        ("host,port,api_port,port\na,1,2,3", "row 1: column 'port' appears more than once"),
        (CLEAN.replace("uplink_kbps", "uplink_mbps"), "'uplink_mbps' is unknown; name it 'uplink"),
        ("title\n\n" + CLEAN.replace("11001", "x"), "row 5: api_port is 'x'"),
        (CLEAN.replace("11001", "70000"), "row 3: api_port is 70000; expected 1 to 65535"),
        (CLEAN.replace("7000", "0"), "row 2: port is 0"),
        (CLEAN.replace(",1000,", ",1.000,"), "row 2: downlink_kbps is '1.000'"),
        (CLEAN.replace(",1000,", ",1,000,"), "row 2: value 'no' is in column 8"),
        (CLEAN.replace("256", "-256"), "row 2: uplink_kbps is '-256'"),
        (CLEAN.replace("127.0.0.2", "127.0.0.256"), "row 2: host is '127.0.0.256'"),
        (CLEAN.replace("127.0.0.2", "127.0.0.2:7000"), "row 2: host is '127.0.0.2:7000'"),
        (CLEAN.replace("127.0.0.2", "0.0.0.0"), "row 2: host is 0.0.0.0; expected an address"),
        (CLEAN.replace("yes", "maybe"), "row 3: outbound_only is 'maybe'"),
        (CLEAN.replace("日本語", "x" * 65), "row 2: cohort is 'xxx"),
        (CLEAN.replace("日本語", "\x1b[2J"), "no control characters"),
        (CLEAN.replace("日本語", "Português"), "row 3: cohort is 'português', and row 2 has 'Port"),
        (HEADER + "a,1,2\nA,1,3", "row 3: port 1 on host a duplicates port in row 2"),
        (HEADER + "127.0.0.2,1,2\n127.0.0.3,1,2", "row 3: api_port 2 on host 127.0.0.3 duplicates"),
        (HEADER + "127.0.0.1,1,1", "row 2: port and api_port on host 127.0.0.1 are both 1"),
        (HEADER + "localhost,1,2\n127.0.0.1,1,3", "row 3: port 1 on host 127.0.0.1 duplicates"),
        (NOTES_HEADER + 'a,1,2,"old\nb,1,2,new\n', 'row 2: a double quote (") is not closed'),
        (NOTES_HEADER + 'a,1,2,x\nb,1,2,"old', 'row 3: a double quote (") is not closed'),
        (NOTES_HEADER + 'a,1,2,"\nb,1,2,x\nc,1,2,"\nd,1,2', 'row 2: a double quote (") is not'),
        ('notes,host,port,api_port\n"old,a,1,2\n15",b,1,2', "joins 2 rows into one"),
        (NOTES_HEADER + 'a,1,2,"' + "b,1,2,x\n" * 20_000, 'row 2: a double quote (") is not'),
        ('"Fleet\n' + CLEAN, 'row 1: a double quote (") is not closed'),
        (CLEAN.replace("11000", "1.10E+04"), "row 2: api_port is '1.10E+04'"),
        (CLEAN.replace("256", "2.565E+02"), "row 2: uplink_kbps is '2.565E+02'"),
        (CLEAN.replace("127.0.0.2", "10.1"), "row 2: host is '10.1'"),
        (CLEAN.replace("127.0.0.2", "224.0.0.1"), "expected the address of one machine"),
        (CLEAN.replace("127.0.0.2", "fe80::1"), "which is link-local"),
    ],
    ids=lambda text: text[-40:],
)
def test_error_names_the_cause(read_text, text, expected_message):
    with pytest.raises(OperatorError) as raised:
        read_text(text)
    assert expected_message in str(raised.value)


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-be", "utf-8-sig"])
def test_encodings_of_excel_are_read(read_text, encoding):
    byte_order_mark = "\ufeff" if encoding == "utf-16-be" else ""
    entries = read_text(byte_order_mark + CLEAN.replace("日本語", "français €"), encoding)
    assert [entry.cohort for entry in entries] == ["français €", "português"]


def test_unrelated_columns_are_ignored_and_reported(tmp_path):
    (path := tmp_path / "roster.csv").write_text("Cost,host,port,api_port,color\n5,3f2a9c,1,2,red")
    assert read_roster(path) == ([RosterEntry("3f2a9c", 1, 2)], ["cost", "color"])


@pytest.mark.parametrize("name", ["cohrot", "cohorts", "uplink", "upload_kbps", "OutboundOnly"])
def test_misspelled_column_is_refused(read_text, name):
    with pytest.raises(OperatorError, match=f"column '{name.lower()}' is unknown; name it"):
        read_text(f"host,port,api_port,{name}\na,1,2,1")


@pytest.mark.parametrize(
    ("hosts", "expected_message"),
    [
        (("192.0.2.77", "2001:db8::1"), "192.0.2.77 is IPv4 and host 2001:db8::1 is IPv6"),
        (("localhost", "203.0.113.77"), "localhost is a loopback address, which host 203.0"),
    ],
)
def test_addresses_that_can_never_connect_are_refused(hosts, expected_message):
    with pytest.raises(RosterError, match=expected_message):
        validate_reachability([RosterEntry(host, 1, 2) for host in hosts])


@pytest.mark.parametrize(
    ("limit", "expected_message"),
    [("MAX_ROSTER_BYTES", "exceeds 1 bytes"), ("MAX_PEER_COUNT", "row 3: the limit is 1 peers")],
)
def test_size_is_limited(read_text, monkeypatch, limit, expected_message):
    monkeypatch.setattr(roster_file, limit, 1)
    with pytest.raises(OperatorError, match=expected_message):
        read_text(CLEAN)


def test_loopback_ports_must_fit_and_must_not_overlap():
    assert [entry.port for entry in build_loopback_roster(2, 65_534, 65_532)] == [65_534, 65_535]
    with pytest.raises(RosterError, match="exceed port 65535"):
        build_loopback_roster(3, 65_534, 1000)
    with pytest.raises(RosterError, match="overlap"):
        build_loopback_roster(3, 1002, 1000)
