# What the gateways and the phones assume about their libraries

- **Problem:** The tests of the gateway and of the two phone clients run with one version of each library, and only exercise what their authors thought of.
  An assumption about a default can be wrong while every test passes.
- **Method:** A model read `runtime/gateway/`, `phone/transport.py`, the keys, the two SQLite modules and the Java transport, crypto and file classes, listed what they rely on,
  and compared that with the library's manual, its installed source or an experiment. The versions were Python 3.11.7, OpenSSL 3.0.19, aiohttp 3.14.5, cryptography 51.0.1, SQLite 3.40.1 and OpenJDK 17.0.15.
- **Result:** One assumption was wrong, and is fixed.

| assumption | evidence | verdict |
| --- | --- | --- |
| `num_tickets = 0` disables session tickets. | OpenSSL's page of `SSL_CTX_set_num_tickets`; a handshake with each version | **Wrong for TLS 1.2**, which is all that Android 8 and 9 have. Those phones got a ticket under a key that lives as long as the worker. That key would have opened recorded votes long after their erasure. `OP_NO_TICKET` is now set, and a test checks both versions. |
| `keepalive_timeout` also closes a connection that never sends a request. | aiohttp's `web_protocol.py` starts the timer in `connection_made`; a test covers it. | Holds at the minimum version of `pyproject.toml`. |
| Headers and pipelined requests cannot fill a worker's memory. | The same file: 128 headers of 8,190 bytes, and 32 queued requests | Holds. |
| A phone that disconnects does not cancel its request in the peer. | `handler_cancellation` is off by default. | Holds. |
| A signature's bytes identify nothing, since anyone can replace s by n − s. | Every use of a voter-protocol signature in the source | Holds: certificates count signers, and compare statements. |
| Python and Java accept the same signatures. | 13 cases through both verifiers: either s, zeros, r + n, s + n, trailing and padded bytes, a long length, raw r and s, an empty one, and two points off the curve | 12 agree. OpenJDK also accepts an r without its leading zero byte. That still needs the signer's valid r and s, so it forges nothing. |
| `x509.DNSName` takes every host of a gateway's URL. | It raises `ValueError` for a name that is not ASCII. | Holds, because `normalize_host` refuses such a name first, with a clear error. |
| Two connections to one WAL database are safe. | Reports on SQLite's WAL-reset race (3.7.0 to 3.51.2), which needs one connection to commit while another runs a checkpoint | Holds: one connection does both, and the other one and the backup's are read-only. **A checkpoint thread with its own connection would be exposed.** |
| Repeating a request on a stale connection is harmless, as the Python client and `HttpsURLConnection` do. | The voter protocol makes every PUT idempotent. | Holds. |

**Not checked:** Android itself. Its TLS provider, its key store and the fsync of a directory have run on no device or emulator. With tickets off, OpenSSL can keep TLS 1.2 sessions in its bounded cache,
which Python has no call to disable; that was not measured.
