# hang-51: the phones of a cell with fewer than three servers ping other phones for ever

**Found by** a search of simulator seeds (500437: 3,084 messages an hour in a quiet round).

**Cause.** An outbound-only voter stays connected to its cell's first three leader candidates. With fewer servers, these included phones,
which it cannot dial, so it repeated its ping every 4 s.

**Fix.** `Cell.list_connected_leaders` lists only servers.

**Test.** `test_phones_of_a_single_server_do_not_ping_each_other` in `tests/simulation/test_connected_quorum.py`.
