# The test for memory leaks failed now and then

- **Found by:** the developer of the wrong answers, a model, on a loaded machine.
- **Symptom:** `test_rounds_leak_no_memory_and_no_file_descriptors` allows one block a round, which was 300. In four concurrent runs each, a peer exceeded that twice on `c139b99f` (340, 471), and once on `9959936f` (366).
- **Cause:** No leak. About 200 blocks are allocated once after the warm-up, and the proposer's state moves between the peers. After 1,200 rounds, the growth of 18 peers was -148 to 254 blocks, the same as after 300.
- **Fix:** The test measures 900 rounds, with the same limit for each round. It takes about a minute longer.
