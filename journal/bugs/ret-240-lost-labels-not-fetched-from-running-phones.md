# ret-240: a server does not fetch lost labels from running phones

**Found by** the tester of recent fixes (a model), with real peers.

**Symptom.** One server and four phones finalize five rounds. The server restarts with a flipped bit in the labels of round 3, while
the phones keep running. It stays `catching_up`, and the phones report `isolated`. The manual then advises
`cluster recover --after-round 2`. After that, rounds 3 to 5 come back from the phones, but the tallies of rounds 4 and 5 are `lost`.

**Cause.** The phones suspect the stopped server. After its start its pongs have `lacks_labels`, so the suspicion stays, and the phones send it only
pings with `is_suspected`. Those do not count as heard, and `LabelStore` asks only phones that were heard recently.

**Fix.** A server without the last labels answers such a ping from a phone with a ping of its own, besides the pong. The phone's pong makes it a source.
No message changes. **Cost:** one more ping and pong for each such ping, while the server lacks the labels.

**Rejected without a trial.** Counting the phone's ping as heard: a phone that can send but not receive would appear reachable.

**Not changed.** `--after-round` on a stopped peer still removes the tally rows of the discarded rounds from its database. Those rounds stay final if a phone that
was offline brings them back later.

**Test.** `test_servers_fetch_lost_labels_from_phones_that_suspect_them` in `tests/simulation/test_lagging_peers.py`.
