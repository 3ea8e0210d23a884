# What closing a round depends on, and where a successor gets it

## Problem

Testers found several ways to close a round without a running voter, or to report that a voter had not voted. Nearly all had one cause: a new proposer, leader or height began with an empty memory, and took "no report" for "nobody is waiting".
The last fix of this kind added 16 s to every round with a dropout ([leases](voter-leases.md)), so the rule had two parts: an unknown fact means a bounded wait, and an ordinary round must have no unknown fact.

## The facts

| fact | who has it first | where a successor gets it | while it is unknown |
| --- | --- | --- | --- |
| The admitted votes | the cell's log | Phase 1, then the leader's report; the ledger after a decision | No quorum shows, and the attendance has no answer |
| Which servers and outbound-only voters run | the leader's connections and leases | Its own pings. A voter stays connected to three leaders, and renews its lease with all. | The cell reports that it waits; so does a cell without a report |
| That an absent voter has returned | those three leaders, if older than the height | Only from the voter | It is awaited like a listed one |
| That an absent voter is really absent | a `Final`, whose cells have waited for it | The chain. The poll of an abort or a checkpoint proves less. | 16 s after that decision |
| Which phones run | their gateways | Each gateway tells two candidates, and whoever asks | 10 s for each listed gateway's report |
| Whether a phone is uploading | the gateway's worker | Likewise | 2 s after the timeout; up to 30 s if the gateway is silent |
| Who voted before the timeout | the leader | The voters announce their votes again | 10 s after the takeover or the checkpoint |
| Why a cell has closed | the proposer and the leader | Nowhere: it applies the rule for open cells again | It tallies if nobody is awaited; otherwise a checkpoint follows |
| The time of the quorum | the proposer | Every server's disk, the reports, and the previous decision | The successor's own time |
| The start of the straggler wait | the proposer | When it heard the announcement, plus a checkpoint's `straggler_age_ms` | The wait begins anew |
| Lost votes and blocked cells | whoever needs them | They are reported again while they last | The tally does not finish |

## Options

| question | option | verdict |
| --- | --- | --- |
| Why has the cell closed? | Store the stage in the closing entry | It changes the entry, its reference on the wire and its hash, and so helps only after the upgrade. |
| | Any successor that finds closed cells makes a checkpoint | Safe, but each loss of a proposer during a tally would cost a checkpoint and a second close. |
| | **Ask again whether anybody is awaited** | Chosen. If nobody is, the `Final` is right whatever the reason was. |
| Which phones run? | A fixed wait after each takeover or decision | It delays rounds that follow each other within 10 s. |
| | Only empty reports | A third proposer, or a backup under partial links, would get none, and the wait would end in the same mistake. |
| | Only requests | A standby would lack the last report of a proposer that was also a gateway, and wait 10 s at each such loss. |
| | **Both** | Chosen. The reports arrive when the height begins, long before the quorum. |
| When did the straggler wait begin? | The stored Unix time of the quorum | A successor whose clock is ahead would end the wait early, and a clock may cost only time. |
| | **The successor's own clock** | Chosen. It can only be late. |
| Is a report's `admitted` complete? | A new leader does not report until it has recovered its log | Built, and dropped. Its report also starts the proposer's takeover, so the two ran one after the other. With 40% of 80 peers cut off, the abort came after 16.6 s instead of 12.2 s (simulated, the mean of 8 seeds), and after 22.3 s instead of 11.5 s at worst. |
| | **`is_voting` says so** | Chosen. Every report already implied a vote, so the field was free, and a peer of 0.3.0 only wakes at the next report. The 8 aborts came at the same times as before. |

## Cost in an ordinary round

No wait is added: each unknown fact above needs a takeover, a restart, an abort or a checkpoint. All figures are simulated, from the commits just before and after the main change.

`simulate-fleet --workload live_fleet --peers 1000 --probes 5000 --rounds 4 --cpu-scale 0 --vote-pool 64`, the p99 from the last submit to the labels in seconds:

| build | seed 1 | seed 2 | seed 3 | mean |
| --- | --- | --- | --- | --- |
| before | 1.12, 0.89, 0.94, 0.81 | 1.06, 0.92, 0.78, 0.86 | 1.09, 0.93, 0.87, 0.87 | 0.93 |
| after | 1.06, 0.79, 0.81, 0.79 | 1.11, 1.06, 0.77, 0.85 | 1.15, 0.93, 0.89, 0.96 | 0.93 |

No vote was missed, and the mean upload was 7.2 V before and 7.1 V after. That workload has no phones. With 12 gateways and 50 running phones, of which one and four fall silent early in each round,
nine rounds were decided 0.44 s after their 25 s of voting before, and 0.42 s after it with the change. Real processes were not timed.

## Mistakes

- The first version repeated the step for the last closed cell on every check. That cancelled the checkpoint which records a recovered sum, and one of 200 simulator seeds hung.
- The first tests of mass-3 and mass-4 passed without the fix. In a network of 12 or 20 servers, the new leader had already had a connection to the voter, and waited for that reason.
- The table above first lacked the phone that votes through a silent gateway. The new rule of `benchmarks/fault_check` found it in the stored history of an earlier build ([vote-702](../bugs/vote-702-paused-gateway-costs-a-timely-vote.md)).

## Checks

`tests/simulation/test_closing.py` and `tests/gateway/test_presence.py` have the directed cases. `simulation/late_voter.py` adds a round with a late voter and random takeovers, checkpoints and aborts to each seed that has no other faults.
With three such rounds in each network, the old code omitted the voter in 5 of 60 networks, and the new code in 0 of 192. `tests/simulation/test_late_voters.py` has those five.
