# Where the manual contradicted itself

- **Problem:** The list of promises, by a model, and the tester of a pilot named statements that another page, or the product, contradicts.
- **Decision:** Where the exception is a stated bound of the guarantees, the shorter statement now names it, and links there. No guarantee was weakened.

  | statement | what holds |
  | --- | --- |
  | An acknowledged vote counts; a restored peer detects it; a failure never costs a right answer. | Each has its bound in the guarantees. |
  | Rounds stop above 40% of losses. | Small networks and restarts stop earlier, and non-voting servers count among the 40%. |
  | Timeouts affect speed only. | They decide whether a late vote counts. |
  | A repeated vote gets its answer for ever. | A gateway answers for three decided rounds. |
  | A majority makes a result final. | It is the lower limit. |
  | Any request registers an expired phone. | It must be signed. |
  | An imported phone needs only its index. | Both libraries take a ticket. |
  | An enrollment key runs only `membership sign`. | It also issues tickets and imports phones. |
  | `cluster init` needs no option of the task. | Keyboards need those of `learn build`. |

## A second pass

Another model compared every item of that list with the code and the manual again, and with it the smaller finds of the pages and of the pilot, and each open row of the journal of 0.3.0.

| statement or find | outcome |
| --- | --- |
| The default of `learn train --timeout` is 7 days, and its maximum was one. | The maximum is a year. Test: `test_timeout_can_be_as_long_as_its_default_of_7_days`. |
| The dashboard ranked a cohort of `non_voting` servers as the worst, with 0%. | It omits that cohort. The record still lists it, since a record never changes. Test: `test_cohort_of_non_voting_servers_has_no_participation`. |
| `keys submit` blamed another ledger for an order that a recovery had withdrawn. The fault check met that. | The message names both causes. |
| Labels "do not expire"; link hints affect "speed only"; an enrollment key can "only `sign`"; a refused vote has no effect; any held-out message gives an accuracy. | Each page now has the exception. |
| A confirmed `task publish` can have one copy. A wiped server applies the chain in one step. `no_quorum` can be false, or lack its reason. | Stated as limits |
| A phone that cannot follow a task still confirms, and so never expires. | Stated as a limit, with its remedy. Skipping that confirmation was rejected: `tallynet visit` without `--task-digest` looks the same to the library, and is the documented way to confirm. |
| A cell closes without an idle voter if its three leaders lose power and one's host reboots without its peer. | Ruled out: 20 simulated cases count the voter, also on 0.3.0. `test_rebooted_leaders.py` keeps 12. |

The other items are bounds that the guarantees state, or bugs with a file of their own.
