# One list of the kinds of confirmed data

In 0.3.0, the repair, the evidence for a removal, the status and `peer backup` each had their own list. Each list lacked something:
[task files](../bugs/operator-2-removal-loses-task-file.md), [announced ones](../bugs/leads-7-announced-file-not-missing.md), [a phone's labels](../bugs/clients-11-backup-omits-labels.md)
and [a gateway's files](../bugs/outside-3-restore-disables-gateway.md).

| data | after a wipe | guard of the status and of removals | in a backup |
| --- | --- | --- | --- |
| decisions, and the phones' entries | catch-up | the peer is not ready | database |
| labels | fetched, or elected again | `DataKind.LABELS` | database |
| stored tallies | fetched, or rebuilt from shares | `DataKind.TALLIES` | `state/blobs/` |
| vote ids | fetched | `DataKind.VOTE_IDS` | database |
| task files | fetched | `DataKind.TASK_FILES` | database |
| votes in no sum | folded | `DataKind.VOTES` | database |
| confirmations | merged from other servers, or repeated by the phones | none | database |
| a gateway's files | the operator restores them | the status, if the server is listed | top of the directory |
| a phone's labels | not repaired | none | `state/labels/` |

`Repair` builds one `Share` for each `DataKind`, and fails to start if one is absent. The missing round, "taking over" and the blocked rounds are loops over those shares.

The backup does not read that list. A list of what to copy fails silently when it is incomplete, so the backup has a list of what to omit, and a new file or table is copied by default.

`tests/simulation/test_data_kinds.py` is parametrized by `DataKind`. It loses the transfers of one kind for 100 s, so that only that kind's guard holds back a wipe of each disk in turn,
a replacement of all servers, or a restore of each. It then reads every kind on every server.
