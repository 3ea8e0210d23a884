"""The cache of the rows that have the phones' entries."""

from unittest import mock

from tallynet.protocol.chain import phone_store
from tallynet.protocol.chain.phone_store import PHONES_PER_ROW, PhoneStore
from tallynet.protocol.environment.disk import Disk, EmptyStorage
from tallynet.protocol.members import Member


def build_phone(index: int, signing_key: bytes = b"first") -> Member:
    return Member(index, b"", "", 0, is_intermittent=True, signing_key=signing_key)


def test_cached_rows_are_bounded_and_follow_each_write(monkeypatch):
    monkeypatch.setattr(phone_store, "MAX_CACHED_ROW_COUNT", 2)
    store = PhoneStore(disk := mock.Mock(wraps=Disk(EmptyStorage())))
    phones = [build_phone(number * PHONES_PER_ROW) for number in range(3)]
    store.write_phones(phones)

    def count_disk_reads(expected_phones):
        disk.reset_mock()
        assert [store.read_phone(phone.index) for phone in expected_phones] == expected_phones
        return disk.read_row.call_count

    assert count_disk_reads(phones[:2] * 3) == 2
    store.write_phones(changed := [build_phone(0, b"second"), build_phone(1)])
    assert count_disk_reads([*changed, phones[1]]) == 1
    assert count_disk_reads([phones[2], phones[1]]) == 2
