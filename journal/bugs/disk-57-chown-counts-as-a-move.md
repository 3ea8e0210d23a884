# disk-57: `chown -R` made the next start count as a move

**Found by** a tester of the fixes, a model.

**Symptom.** Three stopped servers got another owner, and one of them a new disk. The network did not become `ready`.

**Cause.** A changed ctime is [ignored](disk-34-chmod-counts-as-a-move.md) if the host's record has the database's count. That check read only
the records of the new owner, which were empty. So two servers counted as copies, and beside a wiped one as wiped.

**Fix.** It also uses the proven records of other users, as the [detection of a restore](disk-54-restore-changes-the-owner.md) does.
The peers count as restarted.

**Test.** `test_change_of_the_owner_makes_no_copy` in `tests/runtime/test_witness.py`. The stall repeated on real servers, and no longer does.
