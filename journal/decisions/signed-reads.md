# Phones sign their reads

## Problem

[Anybody could read the labels](../bugs/security-902-anybody-reads-the-labels.md) from a gateway. `/v1/` may only gain things, phones of 0.3.0 must keep working, and a visit should keep its two round trips.

## What is signed

| option | why not |
| --- | --- |
| TLS client certificates | They end at a proxy, and a ticket is no certificate. |
| A PUT with a `signed` section | Servers of 0.3.0 answer 404, so a new phone would need a fallback. |
| A query parameter | Proxies log URLs. |
| A server's nonce | One more round trip in every visit. |
| A timestamp | Phones' clocks are wrong. |
| The request's parameters | A request with `backlog` asks for the newest round for ever, so a replay gains as much. It also costs a hardware key one signature for each part of a task file. |
| **A header that names the server list** | Chosen. |

Only gateways and their proxies see the header, and they have the labels anyway. The one that matters is a retired gateway, and retiring it takes a new list, which voids every header that it has seen.

The header always has the ticket. A phone does not know whether this gateway has registered it: the gateway may be behind, or a recovery may have undone the join.

## Cost

| | before | after |
| --- | --- | --- |
| a GET's request | | 540 more bytes |
| signatures that the phone makes | one in a visit | one more in Java; one more for each GET in Python |
| signatures that the peer verifies | one in a visit | one more for each GET |
| a visit's first request | often answered by a worker from its cache | always answered by the peer, which copies the labels to the worker |
| round trips | two | two; three in the first visit after a new list |

The bytes were counted for a ticket of the simulator. The effect on a gateway's peak rate was not measured. If it matters, the peer could check only the header, and let the worker answer from its cache.

## Upgraded networks

The setting is off until an order, which `cluster upgrade` never implies. That order could stop the network for good: phones that cannot read cannot vote, and only a `Final` applies the next order.
So it is refused unless the last round had a quorum without those phones.

The first version enforced the setting as soon as the `Final` that applies it was decided. A trial on real processes, from servers and phones of 0.3.0 through the upgrade and the order, showed that
the old phones then could not confirm the round in which they had just voted. It now holds once that round is final.

Gateways learn who signs from the reads themselves, and send their sets to each other once a round, only while unsigned reads are allowed. A restart or a lost message can only make the count too low.
The alternative was to collect the sets in the proposer's polls and judge the order in the `Final`, as for a task's readiness. That puts a set of the fleet's size on the closing path of a round, for an order that is given once.
