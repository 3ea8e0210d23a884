"""Makes unpacked peer directories the originals, as in an upgrade in place."""

import contextlib

import msgspec

from tallynet.runtime.commit_marker import STAMP_NAME
from tallynet.runtime.database import (
    DATABASE_NAME,
    HEADER_KEY,
    SELECT_ROW,
    connect_database,
    write_rows,
)


def restamp_peers(directory):
    """Give each database under `directory` the stamp of format 6 for its present files.

    Without it, a peer finds that its files are a copy, and counts as wiped.
    """
    for path in directory.rglob(DATABASE_NAME):
        (stamp_path := path.with_name(STAMP_NAME)).touch()
        status = stamp_path.stat()
        # The read-only connection is closed last, so the WAL stays as the release has left it.
        with (
            contextlib.closing(connect_database(path, is_writable=False)) as reader,
            contextlib.closing(connect_database(path, is_writable=True)) as writer,
            writer,
        ):
            header = msgspec.msgpack.decode(reader.execute(SELECT_ROW, HEADER_KEY).fetchone()[-1])
            header["stamp"] = f"{status.st_ino} {status.st_ctime_ns} 0 {path.stat().st_ino}"
            write_rows(writer.cursor(), [(HEADER_KEY, msgspec.msgpack.encode(header))])
