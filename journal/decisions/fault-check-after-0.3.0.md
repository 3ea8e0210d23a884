# The fault check after 0.3.0

The [check](../../benchmarks/fault_check/README.md) had no partial links, packet loss, wrong clocks, recoveries under load, key rotations, Java phones or uploads in parts. No rule covered a vote of an aborted attempt,
and any link fault exempted every voter from the rule of inclusion. A model that had written none of the product or of the check added those.

## Design

| question | options | choice |
| --- | --- | --- |
| Partial links | A matrix in the emulator; a routing rule for each pair | The rules. They need no change of the C program. |
| The true time of a decision under wrong clocks | Track each proposer's offset; exempt those rounds; step by whole days | Whole days, which the checker subtracts without knowing the proposer. Skews of seconds are left to the simulator. |
| Recoveries | Restore old backups, and follow several chains; move all acceptors to complete copies | The move. It must lose no final round, so every rule still applies to one chain. `recoveries.py` has the old backups, and now runs with the fleets. |
| The votes of a Java phone | Generate them in Java too; ask the driver | The JVM forwards each call of its application, so there is one generator. |
| Which holders a vote has | Compute the layout with the product; count the servers with faults | The count, since the check imports no product code. It is exact for no layout: with several cells, two servers with faults exempt a vote. So `omitted_votes` counts the exempt ones, and each below was traced with the layout. |

## Seeds 8208 and 8220

The histories of their eight missing votes were not kept, a seed does not replay the timing, and the journal does not say which fleet they ran. **Wrong guess:** by the default order it is `phones_full_size`.
But that order gives seed 8204 no phones, which it had. Three runs of that fleet on 0.3.0 had no abort; two on `9959936f` had one between them, and omitted no vote.

The seeds then ran on 0.3.0 with the fleets of several cells, with 420 s of faults. Three of five runs, which had 26 aborts together, omitted votes:

| run | votes | trace |
| --- | --- | --- |
| 8208, `phones_long_rounds` | 4 | The cell had the holders 0, 1 and 8, and 1 was wiped as the votes arrived. 0 and 8 stopped at second 115. The abort followed at 120, the `Final` at 127, and they returned at 130. |
| 8208, `peers_long_rounds` | 6 | In each of three rounds, three or all four holders of a cell were down until 4 to 7 s after the `Final`, and a vote needed two. |
| 8220, `peers_long_rounds` | 2 | All four holders of a cell were paused from second 447 to 467. The abort released it at 461, and the `Final` followed at 466. |

**In each case, the needed holders were absent from before the abort until after the `Final`.** That is the [first limit of a recovery](../../docs/guarantees.md#aborts): a round that has its quorum does not wait for a released cell
of which too few holders answer. The original eight are probably of this kind, but that cannot be shown any more.
Today's code has the same limit: seeds 9010 and 9102 omitted 7 votes, whose holders returned 2 to 15 s after the `Final`. Each such round has its abort recorded.

## Runs

17 runs ended, on changing commits, with 40 to 420 s of faults, on a machine with a load of 40 to 700. Six of them drew mostly the new faults. None showed a bug of the product, and one failed a wrong rule.
Three trials were stopped for mistakes of the new code, and `phones_overload` to free the machine. `peers_large`, `phones_full_size` and the two fleets for power loss have not run with the new faults.

| | count |
| --- | --- |
| requests; final rounds; aborts | 341,795; 512; 26 |
| episodes of partial links; of packet loss; clock steps | 28; 15; 69 |
| moves with a recovery; key rotations | 11; 27 |
| Java visits; parts of votes | 1,882; 11,104 |
| votes under the rule of inclusion | 499 |
| votes that were acknowledged before an abort of their round; omitted | 286; 7 |

A last run of `phones_overload` (seed 9017) failed `overload_not_exercised`, and no other rule. It had only 40 s of faults, and shared four cores with its phones; it was not repeated, so whether that is the cause is open.
`recoveries` passed once, with seed 9301. Seeds 8208 and 8220 are among the runs, each with a fleet in which it had omitted votes on 0.3.0, and omitted none.

## Mistakes of the check

| seed | mistake | correction |
| --- | --- | --- |
| 9010 | `order_left_pending` still required an upgrade to apply with the next round, although it [waits for a silent acceptor](../bugs/operator-21-rolled-back-server-exits.md). | Only an acceptor's fault in the last 5 s before a `Final` excuses that round. The same history passes. No second model has read this. |
| a first trial | The operator repeated `keys submit` for ever. It had applied the rotation, and failed for an order that a recovery had withdrawn. | It stops at that answer. The command's message named a wrong cause, and is corrected. |

## The last batch

Another model, which had written none of the product, ran each scenario once on `d1939b69`. [Testing](../../docs/testing.md#results) has the totals. The seeds 9301 to 9314 went, in this order, to `peers_large`, `phones_full_size`,
`peers_power_loss`, `phones_power_loss`, `phones_overload`, `phones_cells`, `phones_long_rounds`, `phones_one_cell`, `peers_cells`, `peers_long_rounds`, `peers_full_size`, `peers_one_cell`, `phones_one_core` and `recoveries`.

| seed | observation | trace |
| --- | --- | --- |
| 9302 | A removal timed out. | [hang-9302](../bugs/hang-9302-rounds-starve-the-repair-of-sums.md) |
| 9302, 9304 | They began before the [correction](checks-changed-after-0.3.0.md) of `final_before_confirmations`, so their histories have no starts of Java visits. | Without any Java phone, 9304 passes, and two rounds of 9302 lack one confirmation. In each, a registered Java phone had reported `CONFIRMED` before the first use. |
| 9310 | `order_left_pending`: an upgrade of round 6 applied with round 9. | Four servers were down at the end of round 8. The `Final` of round 7 registered a server, whose release no poll had shown, so it left the order pending [by design](../bugs/operator-21-rolled-back-server-exits.md). The rule now excuses such a `Final`. |
| 9310 | One acknowledged vote was omitted. | Its voter and the three other servers of a fault that stops one cell were down from 0.3 s after the acknowledgement until 4.5 s after the `Final`. It is the limit of seeds 8208 and 8220. |
| 9300074, of the simulator | With partial links and a bare connected quorum, a round of 28 peers did not end in 600 s. | A checkpoint recovered the votes of peers 3 and 20, which are outside that quorum. Their executor got no fragment, and the tally ran into its timeout of 300 s. The next attempt recovered the vote of the partly linked peer 7, which no server of the quorum had, and waited again. The cause is [hang-9300074](../bugs/hang-9300074-tunneled-vote-reaches-no-executor.md). |
