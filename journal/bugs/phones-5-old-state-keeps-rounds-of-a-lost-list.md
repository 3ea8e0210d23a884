# phones-5 and phones-6: what a state of 0.3.0 does not record

Reviewers, models, suspected both by reading. A developer, a model, reproduced them in tests that write the state as 0.3.0 does.

## phones-5: rounds of a lost recovery were kept

- **Symptom:** The phone held list 3, and list 2 had announced a recovery. A restore lost both, and the next recovery replaced only later rounds. The updated phone kept the rounds of the first recovery's chain. This held for Java, and for a Python application without the label archive.
- **Cause:** Its list has no lineage, and its state no hash of an earlier round. The discard removed the only result that it could have compared.
- **Fix:** If the servers have lost such a list, its sequence is above 2, and no hash would remain, the phone discards from round 1.
- **Cost:** In that case it downloads all rounds again, or its backlog, also if no earlier recovery existed.
- **Test:** `test_state_without_hashes_keeps_no_round_of_a_lost_list` in `tests/clients/test_replaced_rounds.py`. Its first form hung: servers with fewer lists than the phone ask for another `gateway publish`, as the manual says.

## phones-6: an updated Java keyboard spelled with the root trie

- **Symptom:** Release 0.3.0 had skipped the keyboard's last round. After the update, it took the next round for the first one of its task, as in [learners-3](learners-3-java-spells-with-another-trie.md). The lead expected one wrong vote, but by reading, the trie stays misnumbered until its epoch ends.
- **Cause:** 0.3.0 stores the root trie after a skip, and no task of that round.
- **Fix:** Such a state, with at most the root and no parent, counts as a skip of an unknown task. The keyboard spells again from the next epoch or task.
- **Cost:** A state of 0.3.0 from the first round of a task, or from a round without any label, looks the same. That keyboard abstains on spelling for up to 100 rounds.
- **Test:** `test_java_keyboard_whose_old_release_has_skipped_a_round_spells_nothing` in `tests/changes/test_reverted_tasks.py`.
