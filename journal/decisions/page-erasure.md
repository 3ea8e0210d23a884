# Erasing the copies that SQLite leaves in its pages

`last_erased_round` promises that `state/` has no vote of another peer. [core-2](../bugs/core-2-erased-votes-in-pages.md) showed that `secure_delete` does not ensure this.
The fix could add no fsync to a vote, and a server that returns to 0.3.0 had to open its state.

| option | why not |
| --- | --- |
| Fragments in one file for each height | A receipt would wait for a second fsync. It is a new format, so networks would keep the bug until `cluster upgrade`. |
| A key for each height | The key is a row too, with the same copies. In a file, it costs an fsync before the first receipt of each height. A new format. |
| A table for each height, dropped as a whole | It needs only SQLite. But it is a new format, which the salvage and the key index would have to follow, and it leaves the old copies. |
| `VACUUM` before the erasure is reported | It rewrites the whole database in the writer's thread, while votes wait. |
| Padding that pushes a value to overflow pages, which are zeroed | SQLite keeps the first 489 to 4,061 bytes of a row in the leaf, so each row would need 4 KB. |
| **Zero the unallocated region of the leaves** | Chosen. |

None of the others was built, so they have no numbers.

The chosen one writes to the main file without SQLite. That is safe for four reasons:

- The region's bounds are in the page's header, and are part of SQLite's stable file format. No reader interprets its bytes, so a torn write or a running backup is harmless.
- It runs in the writer's thread while the WAL is empty, so the main file has the current version of each page, and nothing else writes it.
- A page has no type unless a B-tree points to it. But the other pages begin with a page number, whose first byte is below that of a table leaf in a file under 893 GB. `max_page_count` enforces that size.
- The descriptor stays open for as long as the connections, since closing it would release their locks.

Two mistakes were found in reading the first version. The writer's page cache keeps the copies and would write them back, so it is emptied first.
And the WAL was scanned before each attempt at a checkpoint, which is quadratic while a slow backup blocks them. It is now scanned only once all frames are copied.

The file system and the device can keep older versions of a block. That is outside `state/`, and needs an encrypted volume.
