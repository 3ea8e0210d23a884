# ops-300: the documented cleanup removed every original server

## Found

A trial as an operator, with 5 servers and 15 sleeping phones. `membership list --absent-rounds 2` printed the one absent phone and all five
servers, which had no learner. `submit` refused the batch. A sixth server joined within 10 minutes, and 40 s later the five were removed.

## Causes

1. The list took "has not voted" for "is not in use".
2. The submitting peer repeated a refused batch for 10 minutes, and no command withdrew it.
3. Nothing objected to a network of many peers with one server (disk-9).

## Options for the second cause

| option | verdict |
| --- | --- |
| Stop repeating at the first refusal | It leaves a race. The proposer keeps the request for its lease, and plans each decision anew, so it can refuse a batch and apply it before the refusal arrives. Another proposer of the same height can too. |
| Report a refusal only once the height is decided | Exact, but a sleeping fleet's height lasts hours, and forcing a decision for each refusal costs every peer. |
| **A dry run first** | The first request asks only for the verdict, and no proposer puts it into a decision. A refusal is then final at once, by construction. An accepted batch costs one more round trip and one more poll. |

A batch can still be refused or cancelled after its dry run. A proposal may then have it, and Paxos can choose that proposal much later.
Requests name their height, so the outcome is known once that height is decided. Until then the state is `withdrawn`, not `refused`.

## Fix

The dry run (`removal_batches.py`), `membership cancel`, a list that omits servers, and `--allow-single-server`. That flag is a signed field of the
removal, and the proposer checks it, so the HTTP API cannot bypass it. Joins of the same decision do not count as servers: they have no data yet.

A first attempt used `DELETE /v1/membership`; the router has one method for each path, so the route is `POST /v1/membership/cancel`.

## Tests

`tests/simulation/test_withdrawn_removals.py` and `tests/cli/test_server_guards.py`.
