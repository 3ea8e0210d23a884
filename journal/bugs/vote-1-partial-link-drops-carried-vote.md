# vote-1: an abort drops acknowledged votes that can be rebuilt

**Found by** the consensus tester, a model.

**Symptom.** One of 12 holders reached only the leader and the proposer. After an abort, the round became final without the
offline voters for which that holder was asked. If the links healed, the round stayed below its quorum with no fault left.

**Cause.** The holder took its own failure to reach the others for proof that no vote existed. The leader believed it, and asked
the same holder again, if at all.

**Fix.** One rule, `environment/absence.py`: a search names its silent sources, and only knowledge from elsewhere excuses one.
`CarryReply` has three results: found, proven absent (no silent source), and failed with silent sources. A majority of the old
cell's logs proves that nothing was acknowledged, so most searches need no other answer. Otherwise the leader keeps the cell open and asks the
next holder. A silent holder is excused if the abort's poll missed it and the leader does not reach it either, or if the leader and
three holders have all missed it. Such a search is still repeated: with a doubling delay, before the close, and when the holder returns.
The limit of 60 s now counts from the last result, so a large carry-over is not cut short.

One request now covers all aborted attempts. Before, each attempt was searched in turn, and each request decoded the whole log.

**Options not taken.** Requiring every holder's answer makes each abort after a real loss wait for 60 s. Sending the proposer's poll to
every leader adds a set of the fleet's size to each `CloseRequest`.

**Cost.** One more round trip, and two small messages with each old holder, for each absent voter. If the old cell has lost its majority,
the close waits about 1 s more, or until three holders have searched if the loss came after the abort.

**Tests.** `test_holder_with_partial_links_drops_no_vote` in `tests/simulation/test_carry_over.py`. On every seed,
`simulation/carry_over.py` checks each conclusive reply, and `simulation/offline_voters.py` runs such an abort. The harness's
`carry_over_lost_cell` again aborts by killing two thirds of a cell.
