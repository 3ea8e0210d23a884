# ret-10: a round from an outage did not survive a loss of 30%

## Found

The project's own records admitted less margin. With 3 of 10 servers down, three others held two fragments each. Losing those
three lost the tally, although repair had ended.

## Cause

Repair took a holder that was absent from a round for one that has its fragment. A running holder also skipped up to a twelfth
of a cell's size in missed votes, although other holders then had two fragments of those.

## Fix

In the assignment of [ret-7](ret-7-uneven-repairers.md), a holder that the round's decision omits counts only while the newest
decision lists it. Until then repairers stand in at once, with parity for the margin: 11 fragments on the 7 servers. A holder now
fetches each own fragment that it lacks.

## Cost

The first round of an outage is partly copied again. A holder fetches single missed fragments, which it used to skip.

## Test

`test_round_from_an_outage_has_its_margin_before_the_holders_return` and `test_holder_fetches_a_single_fragment_that_it_missed`.
`test_round_from_the_outage_of_one_site_survives_losses_at_the_others` restores the wipe of 80 of 240 peers, which an earlier check had reduced to 72.

## Wrong guesses

- Waiting for a decision to list a returned holder kept it from its own fragments in an idle network. It fetches them at once again.
- The new rebuilds exposed a corrupt slice that was discarded in memory only. It came back from the disk, and with a second corrupt
  fragment no peer could rebuild the vote. It is now deleted from its row.
