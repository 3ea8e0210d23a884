# hang-142: a wiped phone of the simulator knew none of the servers that had joined

- **Found by:** the simulator, seed 1503253; a developer, a model, traced it.
- **Symptom:** After 230 s, a decided round had 2 of its 4 confirmations.
- **Cause:** The simulator was wrong. The only server of the genesis was cut off, and two phones lost their disks after they had voted. They
  dialled only that server. A real peer saves each server that joins in `contacts.json`, outside `state/`, and the simulator lacked that file.
- **Fix:** A simulated node saves its contacts as the runtime does, and its next process gets them. The seed, its faults and the limits
  are the same. The seed also passes if the contacts apply only after the round's decision, so that the run is the same until the wipes.
- **Test:** `tests/simulation/test_contacts.py`.
