# hang-5: a tally part above 48 MiB is never delivered

**Found by** the history, consensus, storage and clients testers, all models.

**Symptom.** With no fault, a round stalled until its tally timeout in every attempt, or its tally was unreadable.

**Cause.** A `TaskResult` held a whole edge in one frame, and the transport closes a connection in place of sending over 48 MiB.
An edge has up to one entry for each voter and probe.

**Fix.** `tally_pages.py`: an edge travels in pages of whole rows with at most 262,144 entries. The consumer requests each page after the
previous one, from any executor, and joins only pages with equal voter counts and closed-set checksums. The task graph and the digests are unchanged.

The same mistake was in two other types. `StoreFragments` took a paced disperser's whole queue for a holder, and now ends at 1 MiB.
`HistoryPage` had 128 decisions of any size; see hang-10. The others were checked by reading:

| type | bound at the largest settings |
| --- | --- |
| `Upload`, labels in any message | about 4 MB, for 1,000,000 probes of 24 bits |
| `FragmentsReply` | one holder's fragments of one vote |
| `ClosedSetReply`, a cell's log | 15 to 21 bytes for each voter: 22 MB at 2^20 |
| `ReceiptRequest`, `Receipts` | 5 and about 20 bytes for each vote that is pending at once |
| a decision | 1,000 joins; sets of 128 KB. Only the operator's requests bound its removals. |

**Cost.** One round trip for each page of about 0.5 MB.

**Not solved.** A part is still counted in one event and held in memory whole, by its executor and by a reader. A tally of 40,000 voters
with the default task was not run. The tally timeout does not grow with the transfer.

**Tests.** `tests/simulation/test_large_messages.py`. The simulator now enforces the frame limit. A first version of its seed test had pages of
16 entries, so a read took over 600 round trips and missed the seed's limit while it was still advancing.

**Reproduction.** Both scripts left their phones stopped, so since min-1 no round became final; they now start a majority once it is decided.
The script of the stalled round keeps its one limit of 110 s, which now includes the confirmations. They take about 70 s, since a server paces
3 MB of labels at the default 1 Mbit/s. Five runs took 89 to 93 s. Of two earlier ones, at 104 and 111 s, one missed the limit; a second
reader rejected the separate limit for the confirmations that was added then.
