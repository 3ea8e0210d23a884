# durability-32: one crashed holder kept the tunnel from asking the other

- **Found by:** a tester of the durability fixes, a model, on real processes.
- **Symptom:** The round waited 300 s, although a second holder ran and had every vote.
- **Cause:** An executor asks as many holders as a vote has slices, in the order of their indices, and a holder that had answered stayed on that list for the tally's timeout.
- **Fix:** Holders with an open route come first. The route of a stopped one closes after about 22 s. The tester also read that a removed server could stay on the list, and raise a `KeyError`; it no longer does.
- **Left:** A request that is lost on its way is repeated only after 150 s. A shorter time would repeat votes behind a phone's link. `test_lost_tunnel_request_delays_the_round_by_under_a_minute` in `tests/simulation/test_holder_tunnel.py` is expected to fail: 10 s of lost requests delay the round to 161 s (simulated).
- **Test:** `test_stopped_holder_does_not_keep_the_tunnel_from_asking_another` in `tests/simulation/test_holder_tunnel.py`.
