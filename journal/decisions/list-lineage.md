# How a phone learns of replaced rounds when the lists themselves are restored

## Problem

A phone discarded rounds only for a list with `first_replaced_round`. Three testers' scripts showed that list missing, reusing a sequence, or naming too late a round
([operator-6](../bugs/operator-6-killed-recovery-publishes-no-list.md), [operator-5](../bugs/operator-5-reused-list-sequence.md), [history-3](../bugs/history-3-second-recovery-names-too-late-a-round.md)).
The chain and the operator's directory can both be old, so no computation on that side is always right. After such a restore, only the phone remembers the lost list.

## Decision

Three layers, of which each covers what the one before can miss.

1. **The operator computes the round from the chain and the ledger.** That is all that a phone of 0.3.0 gets.
2. **A list carries its lineage:** its issue time, and an entry for each list of its branch that has replaced rounds. Lists form a tree after restores. Two chains can differ only from a recovery on that one branch has and the other lacks,
   so the phone discards from the lowest round in the symmetric difference of the two sets. It needs only its own list and the new one, and the operator has signed both.
3. **The phone compares hashes,** and only ever stops because of them. It keeps 8 bytes for each of its last 1,000 results, since after a discard it has no certificate of the round that it keeps.

## Options

| option | why not |
| --- | --- |
| A time as the sequence of a recovery's list | Phones of 0.3.0 accept only the next sequence, and servers index lists by it. It also says nothing of the lost recovery's round. |
| Only stop, and let the operator publish until the sequence passes the phone's | Safe, but every restore of both sides would stop the fleet, and the operator would have to guess the lost round. It remains as the remedy if the operator's clock was set back. |
| On a lost list, discard everything | A learner would lose its model for a list that may have replaced nothing. |
| The phone keeps its lists, and walks the servers' from the first | State and requests for the same information, and no way to get list 1. |
| The phone drops a result whenever a certified one differs | Servers that were rolled back could then change final labels without the operator. |
| Fetch the held round's certificate in each visit | A third round trip. The unsigned hash costs 37 bytes, and a server that lies about it is not tolerated anyway. |

The clock only orders the operator's own lists. A wrong one stops phones, and never makes one keep a result.

## Wrong guesses and surprises

- I first wanted the keyring to block signing after any recovery, also without phones. An upgrade would then have silenced every network that 0.3.0 had once recovered before its first phone.
- The Python phone of 0.3.0 stores a decoded list, and so drops the lineage. After its upgrade it adopts the same list again, and must not repeat that list's discard. Such a phone also accepts no lower sequence, or an old list could be replayed to it.
- A released test vector appends three bytes to a list, and must stay valid. So the lineage is absent if fewer than 12 bytes remain.
- Publishing a list in every recovery added 60 s to each, because orders wait for the membership delay once a round has votes. A test of two recoveries took 125 s. A list that replaces rounds is now due at once, and that test takes 36 s (one run each, on a shared machine).

## Check

Six runs of `benchmarks.fault_check.recoveries` (seeds 1 to 6, five servers and two Python phones) had 46 recoveries, 21 of them with an old operator directory, and 36 killed commands.
All 89 compared label files were the servers', and no visit had to stop. The runs have no running phone, no Java phone and no learner.

In one manual run, the new command recovered servers of 0.3.0, and a phone of each release then had the new labels.

## What remains

- A result names only its list's sequence, so a server cannot always tell a certificate of a lost list from proof of a fork ([recovery-34](../bugs/recovery-34-old-phone-stops-the-gateways.md)).
- A phone that goes back over 1,000 of its results has no hash to compare, and relies on the first two layers.
- A phone whose only URLs are those of a lost branch reaches nobody.
