# hang-74: proposers preempted each other for minutes when each phase was slow

## Found

Searches of new simulator seeds; a developer, a model, traced them. In seed 1101707, two proposers of a bare quorum needed 113 s for one
decision. In seed 1000071, 30 of 80 peers proposed under partial links, and none finished in 480 s. All figures are simulated.

## Cause

A phase takes 20 s or more if the relay tree must wait for silent peers. The backoff after a preemption was drawn from zero upwards,
so the loser often returned before the winner had finished two phases.

## Fix

The loser first waits twice as long as its own phase had taken, up to 45 s, and then for the random backoff.

- Seed 1101707 takes 43 s. With only a tiny change of the old delays, it took 62 to 105 s.
- With three proposers and phases of 15 s, 12 runs take 59 to 160 s, and took 118 to 686 s.
- With 60 peers at 128 kbit/s, of which 40% reach only a quarter of the others, the median round of 15 runs takes 148 s, and took 260 s.

## Second fix

With 12 proposers, some random backoff always ended during the winner's two phases. Most ballots were also refused at once, so their
phase had taken no time, and the first fix added no delay. Now a proposer that two or more peers have preempted extends its running backoff
when its own acceptor promises a competitor's ballot. Each competitor extends one backoff only once. Only the start of ballots changes,
so the consensus rules and the messages are the same.

| simulated case | before | after |
| --- | --- | --- |
| 3 proposers, phases of 15 s, 12 runs | 55 to 155 s | 52 to 98 s |
| 12 proposers, 12 runs | none final in 480 s | 75 to 168 s |
| 30 proposers, 3 runs | none final in 480 s | 182 to 350 s |

An extension by twice the measured phase failed in all of 6 runs with 12 proposers, since that time was mostly zero. Nothing was run on real processes.

## Left by the second fix

30 proposers still need minutes. With the first fix, the slowest of its 15 runs rose from 360 to 550 s, with 5 aborts. A proposer that can reach no quorum still preempts one that can. A poll
without a ballot would end that, but changes the relay's protocol, and was not tried. Seed 1000071 runs differently since other
changes, so it is not shown that this fix ends its stall.

## Seed 1504205

Of its 80 peers, 32 receive no full-sized packet, and a round is not final after 600 s. Its first two aborts took 142 s with 6 proposers, and 170 s
with 14. An abort needs complete polls at the start and the end of its timeout. Most polls were preempted before that,
often by a peer that had just begun to propose, and so had a short backoff.

A failed attempt: a proposer with two competitors raised its backoff to the higher ballot's counter times the poll interval, up to 45 s.
The case with 30 proposers still failed. Of three runs of the seed's round, two missed the limit, and one without the change. It was not kept.

## Cost

If the winner fails, the next ballot starts up to 45 s later. The second fix adds up to 45 s for each competitor whose ballot
is promised during the backoff.

## Third fix

A [pre-vote](../decisions/stable-leaders.md) lets one candidate at a time run its phases, and replaces the second fix. The first remains, for competitors that share no elector.
Seed 1504205 runs differently now, so it is not shown that its stall has ended.

## Test

`tests/simulation/test_duels.py`. Its case with 30 proposers failed before the third fix.
