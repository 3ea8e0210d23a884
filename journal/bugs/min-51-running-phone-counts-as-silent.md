# min-51: the removal of a running phone is refused

## Found

A lead of a tester, a model. With one server and three intermittent phones, the removal of a running one is refused, since it "may only be cut off".
The refusal offered `--confirm-loss` only for phones that are "gone for good".

## Cause

The guard of min-2 counts each intermittent peer as silent. That matters for about a sixth of the fleet or more, and for a single phone
among 2, 4 or 6 peers.

## Why the refusal stays

A minority must not make itself a majority by removals. Only acceptors take part in a decision, so whatever a phone has answered, a
partition can begin between that answer and the proposal. Acceptors that are a minority then decide the removal after the cut, and finalize
every later round alone. They cannot tell this run from one without a partition, so they must refuse both. An always-on peer
differs: it counts in the quorum that accepts the decision.

## Failed attempts

Each passed all tests of `tests/simulation/test_removals.py`, and removed the running phone. With a cut at the proposal, each let 3 servers
remove the 12 phones on the other side, and finalize the next round with 3 votes (simulated).

1. The proposer's poll also reaches the phones of the batch, and those that answer are not silent.
2. Likewise, but one decision records the batch, and a second applies it once the phones have answered a poll of a later height.

A third applied the removal of under half of the fleet at once, and had a majority of the old registry confirm the next round. It passed the
partition test, but removed phones cannot confirm. After the removal of 6 of 20 peers, a round with the votes of 10 of the other 14 was decided and did not become
final (simulated). That replaces a refusal with a stall in which under 30% of the peers are absent.

Not tried: a removal that takes effect only once a majority of the old registry has confirmed the decision that applies it, as for a
round's result. Two registries would be valid meanwhile, which changes the rule of finality and its model. A cut-off minority would also
record the batch irrevocably, where it now refuses it.

## Fix

Only the texts. The refusal says that a running phone counts too, and what to check before `--confirm-loss`. For a phone, that flag skips
one other check: whether a server has all labels.

## Test

`tests/simulation/test_removals.py`: `test_minority_does_not_remove_phones_that_ran_until_the_partition` fails with either attempt, and
`test_refused_removal_of_a_running_phone_names_a_working_remedy` with the old text.
`test_running_phone_is_removed_without_a_confirmation` is expected to fail.
