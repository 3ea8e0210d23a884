# vote-50: a server that reached only the phones aborted an attempt, which dropped acknowledged votes

## Found

The tester of servers, a model. The fixes of ret-31 and hang-42 had exposed it together.

## Cause

The phones connect to a server that the layout omits, so its own polls find a quorum, and it can abort. The carry-over excused each old
holder that was silent towards the new holders, although it was running and other peers reached it. Any abort had that flaw: in the
simulator also among 12 servers, of which only those of other cells reached the old holders.

## Fix

A search that lacks an old holder pings it through other peers, and then fetches its log entries and fragments through one that has
brought an answer (`environment/tunnels.py`). The leader excuses no holder while such a tunnel works, or before the pings have timed out.
It pings again before the close. A phone must not read other votes, so the two servers encrypt with a key from their registered keys.

A server's return still causes an abort only if the poll reaches most holders, since that abort is optional.

## Failed

- Waiting 960 s whenever the other side had a quorum of votes. On real peers, that side reached too few acceptors to decide.
- a1bf48b had the phones report the leaders' vote counts, and delayed the abort until the running voters were a quorum. On real peers,
  it dropped 4 of 4 votes once they were, and 3 of 3 that were acknowledged a second before the abort. It also caused
  [hang-72](hang-72-abort-waits-for-running-voters.md), and is removed.
- Fixed timeouts for a tunnel. The tester of votes, a model, lost up to 4 of 4 votes that queued at one forwarder with 64 kbit/s. A slow
  transfer from the forwarder now counts as one of the holder, and as progress of the carry-over.
- A padded answer to each copy of a ping: 1.4 MB from one holder in simulator seed 347. It now answers three.

No rule for aborts can work. If a connected quorum has voted and the holders' side cannot decide, the round must finish without a link to
the holders, so the votes must pass through a third peer.

## Cost

If most holders of a cell have stopped, each searcher waits 6 s for the pings once, and so does the close. Up to three searchers do so in turn.
While they stay silent, the leader sends 32 pings a minute, or 2 for each if that is more. A forwarding phone receives and sends each
carried vote. An omitted server's own vote again causes an abort after 30 s, as described in hang-42.

## Left

Longer routes, rare forwarders and long queues lost votes until [vote-101](vote-101-running-holder-counts-as-unreachable.md).

A searcher keeps its forwarder, so one phone sent 1.4 MB for 12 offline voters while five others sent none. Rotation was not tried.

A slow forwarder also sends each vote several times. The searcher repeats its request while the answer is queued there, and the holder answers each
copy. In the simulator, a phone with 32 kbit/s sent 932 kB for 4 votes of 94 kB.

## Tests

`tests/simulation/test_tunnels.py`, in which the two tests of what is left are expected to fail, and `tests/protocol/test_tunnel_security.py`.

## Closed by the [ledger](../decisions/ledger.md)

Tunnels are deleted, so no phone forwards a vote. A holder that only phones reach counts as down; `tests/simulation/test_split_servers.py` has the same faults.
