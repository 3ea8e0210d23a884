# Continuing after the last labels are lost

## Problem

Votes, and the labels in a proposal, are coded against the previous round's labels. A peer without them started no attempt, so once every copy was
gone, no peer was an acceptor ([ret-110](../bugs/ret-110-lost-recent-labels-stop-the-network.md)). The way out discarded final rounds.

## Decision

`Decision.resets_codec` makes the rest of a round use no reference, as in round 1. So the codec belongs to a height (`Epoch.reference_round`), and no
longer to a round. A task change can set the same field on a `Final`.

- A peer whose search for the labels has failed runs a `LabellessAttempt`: the fleet's acceptor, relay and proposer, and no role that handles votes.
- The proposer decides an `Abort` with the reset once every responder of its polls has lacked the labels for 20 s. The reset is always safe, since it is an
  ordinary abort, so it needs no proof of the loss, and a silent server does not block it. The delay lets running phones bring the labels first.
- The abort is the record that promise 3 requires. The earlier votes of the round cannot be decoded, so they are neither carried over nor do they
  keep their voters' slots.
- A `Final` may already be chosen at the open height. An acceptor without the reference therefore accepts it without checking its labels, and stores
  them as they are. Every read checks a row against its decision, and the labels become readable if their base returns. The reset follows one height later.
- A peer that catches up now applies decisions whose sender lacks the last labels, and searches for those afterwards. Before, a peer that was one round
  behind could never join the quorum of the others. It first copies the labels from its own acceptor row, which may be the last copy.

## Options

| option | verdict |
| --- | --- |
| The operator orders the reset | The network stays down until someone notices, and the command needs the same acceptor without labels. |
| An optional codec in every role | The voter, holder, disperser and counting would each gain a branch for a case in which they have nothing to do. |
| A codec whose reference is set later | This was the first plan. But a holder starts counting a stored closed set when its height is loaded, and discards each slice that does not decode. So the attempt gets an empty vote store instead. |
| Store every round's labels whole | One lost row would then not take the following differences with it. It multiplies the labels on every server for ever, and adds an encoding to each decision. Not built: a [stored sum](blobs.md) restores a lost row instead. |

When the labels arrive, the full attempt replaces the labelless one within one process and height. A new proposer could then repeat a ballot with another
value, because a ballot's nonce is that of the process. So the ballot counter and the acceptor's confirmed incarnations are handed over.
