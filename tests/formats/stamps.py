"""Makes unpacked peer directories the originals, as in an upgrade in place."""

import contextlib

from tallynet.runtime.commit_marker import STAMP_NAME
from tallynet.runtime.database import DATABASE_NAME, connect_database, replace_stamp


def restamp_peers(directory):
    """Give each database under `directory` the stamp of format 6 for its present files.

    Without it, a peer finds that its files are a copy, and counts as wiped.
    """
    for path in directory.rglob(DATABASE_NAME):
        (stamp_path := path.with_name(STAMP_NAME)).touch()
        status = stamp_path.stat()
        # The read-only connection is closed last, so the WAL stays as the release has left it.
        with (
            contextlib.closing(connect_database(path, is_writable=False)),
            contextlib.closing(connect_database(path, is_writable=True)) as writer,
        ):
            replace_stamp(writer, f"{status.st_ino} {status.st_ctime_ns} 0 {path.stat().st_ino}")
