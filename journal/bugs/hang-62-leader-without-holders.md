# hang-62: phones reach their leader, but no holder

- **Found by:** a search of new simulator seeds (502005). A developer, a model, traced it.
- **Symptom:** The three holders of a cell lost their links to the phones. The round stayed three votes below its quorum
  for 600 s, although a quorum was fully connected.
- **Cause:** A voter whose upload fails turns to its leader only if that is a holder. One that reaches no server of its cell
  leads itself, and its report causes an abort. These phones reached a server that was no holder. It led, reached every
  holder, and so reported no fault.
- **Fix:** A voter that has failed to disperse its vote, and has no delegate left, also addresses itself as a leader. Its
  report names the holders that it misses. If the quorum needs its vote, the proposer aborts and replaces them.
- **Rejected, not tried:** Letting that leader disperse. A peer that is no holder could then send fragments of others' votes.
- **Cost:** An abort, about a minute after the vote. Such a voter may run ballots against its cell's leader.
- **Test:** `tests/simulation/test_unreachable_holders.py`. With the fix alone, the seed passes. Not run on real processes.
