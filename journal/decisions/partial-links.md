# Partial links at a cell's leader

All figures are simulated.

## Problem

The test of partial links cut 12 of 40 peers off from four fifths of the others, but never the proposer or the first
leader. With any 12, in 60 seeds, 32 rounds had an abort, up to 5 in a row, and one was not final after 300 s.

- **The stall.** The leader reached 18 peers, too few to commit. Those never asked the backup, which had only 22 votes for a quorum of 24.
- **The aborts.** Any peer that reaches none of its predecessors leads, and reports its cell as blocked. The proposer
  believed that after 3 to 6 s, while a backup leads only after 15 s. The next attempt had the same links.

## Options

| option | result |
| --- | --- |
| An unanswered voter also asks the next candidate | Not built: on slow links, backups would lead beside a healthy leader. |
| A blocked leader refuses its voters, as a blocked proposer does | Not built: a new message, and more leaders in every cell of a fleet without a quorum. |
| **A voter also asks each leader that has told it the round's progress** | Chosen. Such a peer leads already, and sends that only in a stall. |
| **The proposer compares a blocked cell with its own poll** | Chosen. If the poll reaches a quorum of the holders, the abort waits 30 s for a backup. A true loss keeps its timeout. |

Of 12 slow seeds, the stalled one among them, 11 are now final without an abort, 38 to 51 s after the votes. Of that, 30 s are the straggler
timeout for the votes of the 12. The other takes one abort and 147 s.

## Other sizes and shapes

A throwaway generator then drew 7 to 40 peers, several cells, outbound-only peers, one-way cuts, a reach of a fifth or a half,
and cuts during the round.

| runs | median | p99 | with an abort | not final in 250 s |
| --- | ---: | ---: | ---: | ---: |
| 900, of 7 to 40 peers | 38 s | 91 s | 48 | 1 |
| 600, of 7 to 14 peers, with the first fix below | 26 s | 130 s | 12 | 3 |

- In two, a delegate was reached by its voters, but reached too few holders. A voter now leaves its delegate after 15 s if
  the leader cannot reach it either, and after 60 s otherwise. A short timeout for both would add uploads to an overload. Both seeds pass.
- In the other two, 3 of the 5 holders had partial links, so no majority of the cell was connected. The guarantees now name that condition.
- **Since fixed as [vote-6](../bugs/vote-6-abort-for-vote-that-is-not-lost.md):** with one-way cuts, one run had several aborts for a lost vote, and took 239 s. Probably a peer that hears 60% of the holders took
  their answers as proof, although the others held two fragments each; that was not confirmed. Refusing instead would make every
  holder rebuild each vote that is really lost.

## The storm of `CloseRequest` and `RouteRefused`

With a radix of 2 and no quorum, every peer serves several nodes and reports to several proposers. Each forwarder passed each
copy on to all of its reporters, so copies multiplied at every level. `8df6cdf` drops equal copies. But a copy from another
forwarder has only some of the cells, and so was not equal; a forwarder now passes on only the cells that are new.

| most `CloseRequest`s of one peer in 10 s | seed 213 | seed 1130 | seed 607 |
| --- | ---: | ---: | ---: |
| `84d1dce`, the worst of 249 seeds with deep trees | 2,319 | 1,019 | 583 |
| `8df6cdf` | 149 | 178 | 140 |
| before this change, when the seeds had taken other courses | 124 | 1,551 | 73 |
| after it | 208 | 523 | 87 |

What remains is a product, not a loop: blocked proposers, times the nodes that a peer serves, times their reporters.
