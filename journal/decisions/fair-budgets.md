# Who loses when a gateway's budget is exhausted

## Problem

Every budget of a gateway was one counter, and refused whoever came next. A client that holds on longest then gets all of it. Within its documented limits, one address
without a key [stopped a round](../bugs/guards-1-stalled-bodies-block-votes.md) and [took 1.7 GB](../bugs/guards-4-unread-labels-fill-memory.md). Five addresses could hold all connections.

An address is not a client, though: a carrier puts thousands of phones behind one, and a proxy all of them.

## Options

None but the last was built; the figures are arithmetic.

| option | why not |
| --- | --- |
| A fixed share for each address | With an eighth each, eight addresses still hold everything, and a proxy's gateway has 16 MiB: 170 votes of 94 KB. |
| Close the oldest | A phone on a thin link is older than a connection that an attacker renews each few seconds. |
| Close the longest silent one | One byte a second defeats it. |
| Close one of the largest address | A thousand addresses with one stalled body each make a carrier's phones lose. |
| **Stalled ones first; within each class, the largest address** | Chosen. |

## The rule

A connection earns one second for each 1,000 bytes that it moves, never beyond the present. It is *stalled* once it is 2 s behind, unless it waits for the peer.
Nobody is evicted below a limit, so a single address can use a whole budget, and a stalled phone keeps its 30 s. At the limit, `select_evictions` frees an eighth, so that its scan of all connections is rare.

Connections are different, since under a true overload each evicted one has wasted a handshake. One that progresses is evicted only if its address has over 64, and over twice as many as the newcomer's.
The peer counts connections and the workers know their progress, so an eviction takes up to 0.2 s to free anything. The last 128 connections are therefore reserved for addresses that have few.

A request beyond its address's rate still costs the peer a refusal, and open connections could repeat it without any bound. The 16th such refusal now closes the connection, so the limit on new connections bounds them at 3,200 a second.
Closing at the first one would make a carrier's phones pay a handshake for each burst.

## What remains

Clients with thousands of addresses, which all keep sending, compete with phones as equals. Nothing before the signature's check tells them apart.

## Rates

Reads of old rounds, parts of task files and a thin uplink are rates. A client is the phone that has signed, so a carrier's phones do not compete as one.

A smaller fixed bucket for each client was rejected: four clients at a quarter each starve the fifth, and a lone phone would catch up four times slower.
Instead, a token costs a client as many intervals as there are clients that were refused in the last 10 s. That holds for any number of them, and costs nothing without contention.

By itself, that makes a newcomer fail once, and a refused phone backs off for seconds. So the common bucket has two halves. Anybody can empty the upper one; the lower one is only for clients within their share.
In `test_client_that_asks_rarely_gets_its_share`, a phone that asks once a second competes with one or seven clients that each ask 100 times a second.
