# disk-303: votes outlived their retention in `damaged-N/`

- **Found by:** a reading of the security page, which admitted it.
- **Cause:** Nothing deleted the files that a repair had moved aside.
- **Fix:** When the peer is next ready, it writes the open round plus `--retained-rounds` to `damaged-N/expiry`, and deletes the directory once that round is
  final. No tally of a round in it is retained by then. The archive cannot tell its own last round, since it may be unreadable. An age in days would
  delete it during an outage, when an operator may still need it.
- **Cost:** The oldest vote in an archive lasts up to twice the retention.
- **Test:** `tests/runtime/test_archives.py`.
