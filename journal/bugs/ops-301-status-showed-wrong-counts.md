# ops-301: the status showed wrong vote counts

## Found

A trial as an operator saw "Acknowledged votes: 0" just after 24 acknowledgements, "12; quorum: 13 of 21" for a counted round, and "No action is
needed" for a round that 9 uninstalled phones of 25 had stalled for good.

## Causes and fixes

| cause | fix |
| --- | --- |
| The proposer announces its count only once a round has lasted a few seconds, and then at intervals. Even its own status showed the last announcement. | A proposer shows what the cells have reported. `cluster status` asks the proposer, through `/v1/attendance`. |
| A round that waits for confirmations was compared with the quorum of the current registry. | `Finality` keeps the quorum of the decision's own height. |
| The remedy assumed that absent phones return. No server can know that. | It names both cases, and `membership list --not-voted`; `--absent-rounds` finds nobody once rounds have stopped. |

Asking the proposer for every `/v1/status` was rejected: 1,000 clients that poll their peers would all reach one process. Announcing each change
would add messages to every vote. So another peer's `vote_count` is still a lower bound, and the reference says so.

## Tests

`test_proposer_shows_the_votes_before_it_announces_them`, `test_any_server_shows_the_current_votes_and_the_missing_phones`, and the last assertion
of `test_member_list_has_a_phone_that_joins_during_the_wait`.
