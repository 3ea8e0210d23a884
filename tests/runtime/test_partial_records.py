"""The segments of a record do not each wake the receiver, and still count as progress."""

import asyncio
import sys

import pytest

from tallynet.runtime.connection import Connection
from tests.runtime.support import Proxy, exchange_frame, run_async, start_pair, wait_until

SEGMENT_BYTES = 1_000
FRAME = bytes(20 * SEGMENT_BYTES)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux gets a low-water mark")
@run_async
async def test_record_that_arrives_in_segments_is_read_twice(monkeypatch):
    reads = []
    receive_data = Connection.data_received

    def record_read(connection, data):
        reads.append(connection)
        receive_data(connection, data)

    monkeypatch.setattr(Connection, "data_received", record_read)
    receiver, sender = await start_pair()
    proxy = Proxy(receiver.members[0])
    sender.members[0] = await proxy.start()
    await exchange_frame(sender, receiver)
    proxy.is_discarding, connection = True, reads[-1]
    proxy.uploads.clear()
    reads.clear()
    sender.transport.send_frame(0, FRAME)
    await wait_until(lambda: sum(map(len, proxy.uploads)) > len(FRAME))
    record, start_bytes = b"".join(proxy.uploads), connection.read_transfer_state().received_bytes

    for offset in range(0, len(record), SEGMENT_BYTES):
        proxy.writers[0][1].write(record[offset : offset + SEGMENT_BYTES])
        expected_bytes = start_bytes + min(len(record), offset + SEGMENT_BYTES)
        await wait_until(
            lambda total=expected_bytes: connection.read_transfer_state().received_bytes == total
        )
        await asyncio.sleep(0)
    await wait_until(lambda: len(receiver.frames) == 2)

    assert len(reads) == 2
    proxy.is_discarding = False
    await exchange_frame(sender, receiver)  # a short frame is not held back afterwards
