# Operations: the live page, NAT and sleeping phones

All times are from two cores of a machine with a load average of 130 to 980, so they are rough.

## The live page

Problem: the page must reach one user, without giving the API token to a browser.

| option | result |
| --- | --- |
| Serve it from the peer | Not built: every peer would load Jinja and the metrics parser, and the browser would need the token. |
| A separate process with a cookie | Not built: a cookie for 127.0.0.1 goes to every port, including another user's. |
| A separate process with a secret path | Chosen. It also stops DNS rebinding, with no check of `Host`. |

The server renders the HTML with autoescaping, and the script only replaces `<main>`, so one place
handles cohort names. In Chromium, an open page followed a round, then reported a stopped peer, then a
stopped dashboard. Only the escaping is an automated browser test.

## NAT

`benchmarks/nat.py`, first with 100 peers. The figures for 300 are in [measurements-0.1.0.md](measurements-0.1.0.md), and changes of
address in `address-changes.md`.

- The first vote generator kept the labels constant, so phones received 0 KB a round and the other peers
  sent 105 KB instead of 255 KB. The common vector now changes in up to 5% of the probes each round.
- Round 1 has no labels to code against: the 30 reachable peers send 811 KB each, and a phone 47 KB.
- One round of the run without NAT took 44 s, at a load average above 900. The others took 4 to 7 s.

## Sleeping phones

`benchmarks/daily_cycle.py`, simulated. Rounds per day were the hours with a quorum online divided by the
round time in every configuration, with no abort. Raising the deviation of the start time from 1 to 3
hours left 47 rounds (one seed): the quorum needs half of these phones, and the window between the median
start and the median end keeps its length.

## Tests

- A proxy that discards data is no model of a firewall: its kernel still acknowledges, so
  `TCP_USER_TIMEOUT` cannot fire. A socket filter that drops every packet is one, and needs no root.
- Memory is not constant. Over 600 rounds a peer gained 8.5 allocations a round, and kept 24 or 25 file
  descriptors. `tracemalloc` attributes 6 allocations and 510 bytes a round to `runtime/key_index.py`.
- Wrong guess: an undecodable vote never causes an abort. With one of its holders lost it causes one,
  because a rebuilt vote must match its digest. The following rounds are not affected.

## Roster

60 spellings of one roster (separators, title rows, number formats and so on) gave no silent misread.
`2.0000E+04` is refused with its row and value, on purpose: a spreadsheet shows port 11001 as `1.10E+04`.

Following the docs found two faults. Two phones with the host `0.0.0.0` and the same API port were refused
as duplicates, and `0.0.0.0` was accepted for a peer that others must dial.
