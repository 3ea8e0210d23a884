# durability-34: a holder was given up when its intermediary failed

- **Found by:** the second reader of the relaxed checks, a model, who restored the assertions of `test_split_servers.py`. Since the ledger, they had required an offline voter's vote only after a heal.
- **Symptom:** The only holder of three acknowledged votes lost its links to eight of nine outbound-only peers just after an abort. It kept running, and the ninth reached it. The round was final without those votes (simulated).
- **Cause:** An open route probes only its intermediary, and expires about 22 s after its last answer. The 4 s of a search counted from the round's first probe, so the proposer gave the holder up at that expiry, before it had asked any other peer.
- **Fix:** The first probe after an expiry begins a new search.
- **Cost:** 4 s more for a round in which a holder stops after it has answered through the tunnel.
- **Test:** `test_only_holder_is_cut_off_from_the_other_servers[one_phone_reaches_it-False]`, which failed before.
