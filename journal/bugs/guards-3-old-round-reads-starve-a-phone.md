# guards-3: one address kept a lagging phone from catching up

- **Found by:** the tester of the gateways' guards, a model, on real processes. An earlier review had predicted it.
- **Symptom:** The address read 18 old rounds in turn, 90 times a second. A phone that needed 40 rounds got none in 60 s.
- **Cause:** All clients shared one bucket of 4 uncached reads a second, and whoever asked most often got each token. The rates for task files and for a thin uplink had the same rule.
- **Fix:** Each of the three is divided between the clients that want it. See [fair budgets](../decisions/fair-budgets.md#rates).
- **Cost:** The burst of all clients together has doubled, to 64 old rounds and 100 parts of task files.
- **Tests:** `tests/gateway/test_client_shares.py`.
