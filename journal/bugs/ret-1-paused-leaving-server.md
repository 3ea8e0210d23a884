# ret-1: a short pause of a leaving server lost final labels

## Found

The membership tester, a model. A leaving server that paused for 2 s, restarted, or answered a poll late was removed
before its labels were copied.

## Cause

The proposer looked for peers that had all labels among the responders of one poll. With the only such peer silent, the
set was empty, and an empty set passed the check.

## Fix

`RemovalPolicy` asks for the opposite: the remaining servers must each answer a poll of this height, and state that they
have their share. An acceptor answers after an fsync, so the statement is about its disk. A silent peer has confirmed
nothing. The timeout of a handover is gone.

## Cost

A removal waits for as long as its evidence is missing. While it waits, the proposer polls the fleet every 8 s.

## Test

`tests/simulation/test_removals.py`: `test_leaving_server_that_is_paused_during_rounds_keeps_its_labels`. 7% of the
seeds of up to 30 peers now run `simulation/handover.py`; with the protocol of `229189c`, 12 of the first 30 of them
fail.

## Options and wrong guesses

- Requiring every server was rejected: a live fleet always has some away. One in twelve may be missing, as at an
  admission; below 12 servers that is none.
- A first design merged inventories of missing label rounds in the poll. It was dropped when repair began to prove
  losses round by round, which gives the same evidence with one bit.
