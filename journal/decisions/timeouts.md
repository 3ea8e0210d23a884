# Half of the timeouts, one health record and one request

## Counting

The count is that of the fields and properties of `Timing` whose names end in `_seconds`. It gives 56 at `c73fe01`, as the review of that commit did, and 59 before
this change. It is now 28, and a test holds `docs/protocol.md`, the code and that limit together.

The count omits constants in other modules: about 35 batching delays, pacing intervals, cost estimates and caps, such as `ORDER_LEASE_SECONDS`. They were not reduced.

## Options

| option | verdict |
| --- | --- |
| Delete the properties, and multiply at the call site | Rejected: the same number of timeouts, but without names. |
| Merge every pair with the same value | Rejected: the write timeout and the longest retry delay are both 8 s, and have nothing to do with each other. |
| **One name for each kind of wait** | Chosen. 22 names were equal to the one that replaces them. |

These values changed:

| wait | before, s | now | s |
| --- | ---: | --- | ---: |
| the bootstrap, for absent peers | 10 | `outage_timeout` | 9 |
| a silent subtree counts as reachable | 25 | `failover_timeout` | 30 |
| reports of a minority hold up a tally | 40 | `failover_timeout` | 30 |
| a checkpoint waits for uploads | 1 | `batch_interval` | 0.9 |

The write timeout was merged into `outage_timeout` at first. That weakened a documented guarantee by a second, and was reverted. So was an abort of a
blocked cell after `ping_timeout`, since a fault test requires half of `abort_timeout`. That one is now halved at its call site, which only hides its name.

Three more names became expressions of what they consist of. A voter dials within a ping interval plus a ping timeout, or a heartbeat interval later. Leases are requested
until the pings back off. Two merges stretch a meaning: a watch lasts one `ping_interval`, and the request to move fragments is first repeated after `demand_lease`.

## The health record

The detector and its three helpers kept about 17 sets and dictionaries by peer. They are now the fields of `PeerHealth`, and the states have one table. Lag and a failed
path check are *not* states. They decide whether a message counts, and a lagging peer that no one waits for is never suspected. As states they would have tripled the table.

The detector's methods kept their names, so that the roles could be reworked at the same time. Two rules are new. A substitute is pinged when it is chosen, and not 2 s
later. And the candidates behind a late substitute are pinged after half a hedge timeout, also for hedged requests. Three silent candidates now cost 2.5 hedge timeouts
in place of 3, and any further ones in the same batch nothing. Pinging the backups as soon as the first candidate is overdue would save another half, but costs three
handshakes for each watcher of each peer that drops out.

## The request

`Fetch`, `Refusals`, the rebuild of a vote, the search for a blob and the collector of vote ids each had passes over sources, with three different pauses.
`PendingRequest` has one. Two rules for who is silent remain: a blob is absent only if one pass hears that from all, since a keeper can receive its share later. A first design took callbacks for the candidates and the message. Most callers build either from state that changes on each tick,
and several send to a second peer too, so the request only *returns* the recipients.

A growing pause alone would have slowed the recovery after a heal, where `Fetch` and the rebuild had a constant 2 s. So the silent sources stay watched during the pause, and
one that returns is asked at once.

Every site that used `Retries` now has a `PendingRequest`. About half only use its backoff, since a router, a relay's fallbacks or an election chooses their recipient. Four
periodic senders keep their own timers, as they repeat a state and await no answer: the reports of forwarders, confirmations, reports of a loss, and the search for contacts.

## Cost

Simulated `live_fleet` at 250 peers, four rounds of one seed: the mean peer's pings, pongs and handshakes took 12.6 KB a round before the record and 12.5 KB after it, and 12.5
and 12.4 KB around the [outages](outages.md).

An idle peer made 854 calls in `protocol/` for each heartbeat before, and 896 after both, mostly through the accessors of the record. `suspected` is therefore a plain attribute again, and
a parent no longer counts its subtree for each unchanged heartbeat. That saved 54 calls.

## Not done

- **An overload is forgotten too slowly.** A leader at 256 kbit/s still added 26 s to its timeouts and leases half a minute after its link had gone idle. A timely pong could end that, but pongs are timely *because*
  the peers then ping less, so the overload would return. The leases would also need the voters to resume their renewals first.
- **Reported suspicions outlive a return.** A peer that a view or a poll listed is suspected by whoever first watches it in the next 20 s, until its first pong. Simulated `live_fleet` at 400 peers has up to a few
  hundred such false suspicions a round.

## The module constants

About 50 constants in `protocol/` had a duration. Twelve were timeouts of a kind that `Timing` already names, and now use that name; four equal batching delays became one constant. Three values changed: the longest backoff
of a ballot from 45 s to `job_timeout`, that of the search for contacts from 16 s to `max_retry_delay`, and the first retry of a measurement from 5 s to the same. Ten limits remain constants, and have their own
table, which a test keeps complete. Folding the three retention times into `repair_delay` was rejected: tests and operators give that one another meaning, and one of them is a privacy promise.
So `protocol/` had 38 timeouts, and not 28. The stale overload of the last section is [fixed](../bugs/hang-701-stale-allowance-delays-the-close.md).

## From 38 to 28

The ten constants are gone, one field is new, and one property went. A test now refuses any such constant.

| was | is | why that is the same wait |
| --- | --- | --- |
| `transfer_timeout` | `ping_timeout` | It was defined as that, and gets the same allowance on a slow link. |
| `RENEWAL_SECONDS` | `ping_timeout` | A gateway's answer is the phone's ping. |
| `PRESENCE_LEASE_SECONDS`, `CERTIFICATE_TIMEOUT_SECONDS` | `outage_timeout` | A silent phone or signer is expected back. The timeout now counts from the last message, so it is 10 s and a voter's lease is unchanged. |
| `AWAITED_HOLD_SECONDS` | no timeout | The gateway answers when one `ping_timeout` of the lease is left. It was defined as that difference, and is still computed, by `compute_hold_duration`. |
| `MAX_HOLD_SECONDS` | `demand_lease` | A request is kept until it must be repeated. |
| `RETRY_AFTER_SECONDS` | `retry_delay` | The first repetition of a request. |
| `UPLOAD_LEASE_SECONDS`, `REMOVAL_LIFETIME_SECONDS`, `RETENTION_SECONDS` | `submission_lifetime` | Each limits how long a submission stays in memory. The shortest value, 9 minutes, is a privacy promise, so the other two lost a minute. |
| `FIRST_BACKOFF_SECONDS` | the measured hedge timeout | A standby gives way within a few round trips. That is 0.26 s or more, and up to 1 s on shared cores, in place of 0.25 s. |

Three waits grew from 9 to 10 s: the bootstrap, a restarted leader's wait for its voters, and the outage of a voter without a lease.
The voter protocol fixes the phones' values, so `outage_timeout`, `ping_timeout` and `demand_lease` can no longer change freely.

Merging `close_delay` into `ping_interval` was tried and dropped: four fault tests set it to 200 s, which no ping interval allows.

The simulator ran about 680 seeds from 100,000 before and after the merge; more did not fit the busy machine. Seed 100,623 failed the liveness check in both, and no other seed failed.
