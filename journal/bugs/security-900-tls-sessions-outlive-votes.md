# security-900: cached TLS 1.2 secrets outlived the erasure of votes

- **Found by:** the [check of library assumptions](../decisions/library-assumptions.md) had suspected it. The fixer of the gateways, a model, measured it.
- **Symptom:** With OpenSSL 3.0.19, five closed TLS 1.2 connections left five sessions in the gateway's context, each with a timeout of 7,200 s, and a client could resume one. TLS 1.3 left none. A session's master secret decrypts a recording of its connection, so a worker's memory opened votes for hours after their erasure.
- **Cause:** Without tickets, OpenSSL caches sessions by id. Python exposes no call that disables or flushes that cache.
- **Fix:** The cache belongs to the context that has created a connection, also after the connection is given another one. So an empty context creates connections for 5 s, and the lasting one supplies only the certificate. OpenSSL frees the former, and erases its sessions, when its last connection ends.
- **Rejected:** Dropping TLS 1.2, which is all that Android 8 and 9 have. Loading the certificate into each new context, which fails while an operator replaces the files. Omitting `close_notify`, after which OpenSSL discards the session: clients then cannot tell an end from a cut.
- **Cost:** One new context every 5 s while phones connect, which took 0.3 ms in one trial. A secret stays for at most 125 s.
- **Tests:** `test_secrets_of_a_closed_tls_1_2_session_are_erased`.
