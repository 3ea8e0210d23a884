# durability-32: one crashed holder kept the tunnel from asking the other

- **Found by:** a tester of the durability fixes, a model, on real processes.
- **Symptom:** The round waited 300 s, although a second holder ran and had every vote.
- **Cause:** An executor asks as many holders as a vote has slices, in the order of their indices, and a holder that had answered stayed on that list for the tally's timeout.
- **Fix:** Holders with an open route come first. The route of a stopped one closes after about 22 s. The tester also read that a removed server could stay on the list, and raise a `KeyError`; it no longer does.
- **Second cause:** A request that was lost on its way was repeated only after 150 s, since a shorter timer would repeat votes that are queued behind a phone's link.
  So 10 s of lost requests delayed a round to 161 s (simulated).
- **Second fix:** The timer is gone. A route keeps the order of its messages, and each probe's answer now names its probe. Once a later probe is answered through the same peer,
  the request or its reply is lost, and the executor asks again. Behind a slow link that answer waits for the votes too, so nothing is repeated: `test_votes_behind_a_slow_phone_are_counted` still limits those bytes.
- **Cost:** About 6 bytes in each probe and its answer.
- **Tests:** `test_stopped_holder_does_not_keep_the_tunnel_from_asking_another` and `test_lost_tunnel_request_delays_the_round_by_under_a_minute` in `tests/simulation/test_holder_tunnel.py`.
