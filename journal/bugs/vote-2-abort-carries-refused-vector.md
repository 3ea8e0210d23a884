# vote-2: after an abort, a refused vector is counted in place of the acknowledged one

**Found by** the consensus tester, a model; in 3 of 4 trials.

**Symptom.** A phone's vector A reached one cut-off holder. After a rollback the phone voted B, got 200, and 409 for A. That holder
carried the vote over an abort, and A was counted.

**Cause.** The search took the first vector that decoded, which was the searcher's own copy. Each earlier fix had only changed what a
holder offers.

**Fix.** The search has two steps (`vote_search.py`). It first asks the old holders what their logs admit, and takes the newest log
of a quorum. Only then does it rebuild that id. Without a quorum it needs every available holder, and takes the newest log that admits
a vector. A vector that no log admits is carried only if over a third of the holders store it alone.

The refusal has the matching condition. A process that may have forgotten a vector answers `already_voted` only once two thirds of the holders
know the admitted one (`Admission.is_exclusive`), and `vote_unknown` before. Without that, the survivors of vote-3, which have fragments and no
log, could not be told from a minority that has only a refused vector.

A voter that had lost its disk could also replace its acknowledged vector, by voting in the next attempt before the carry-over ended. It now
waits for the search; see vote-3.

**What remains.** Suppose that a leader logs A on a minority and is lost, the voter loses its disk and has B admitted, and then every holder that
knows B is lost. The survivors cannot tell their entry from a committed one, and carry A. Not trusting a minority's log would drop
acknowledged votes in every loss of a small cell's majority.

**Cost.** See vote-1.

**Tests.** In `tests/simulation/test_carry_over.py`: `test_refused_vector_is_not_carried_over_by_its_only_holder`,
`test_vector_is_not_refused_while_a_cut_off_minority_could_carry_it_over` and
`test_voter_that_lost_its_disk_cannot_replace_its_vector_after_an_abort`. The first version of the first one passed on the old code: the
leader sent the holder its log as soon as the link returned.
