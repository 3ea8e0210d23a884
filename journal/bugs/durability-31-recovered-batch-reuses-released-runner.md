# durability-31: a round stayed undecided if a checkpoint had listed the votes behind the tunnel

- **Found by:** a tester of the durability fixes, a model, on real processes. It was a regression of [the holder tunnel](../decisions/holder-tunnel.md): before it, that round ended without the votes.
- **Symptom:** Not final after 450 s, with no crash.
- **Cause:** Runners are cached by a batch's checksum, and a recovered batch with the same votes has the released one's. The old runner kept asking for the closed set, which takes no tunnel.
  The false reports of a lost closed set that the tunnel's entry describes had the same cause; silencing them had hidden it.
- **Fix:** An abort closes the batch runners of each height that it releases.
- **Test:** `test_votes_that_a_checkpoint_has_listed_are_fetched_through_the_tunnel` in `tests/simulation/test_holder_tunnel.py`.
