# What the gateways and the phones assume about their libraries

- **Problem:** The tests of the gateway and of the two phone clients run with one version of each library, and only exercise what their authors thought of.
  An assumption about a default can be wrong while every test passes.
- **Method:** A model read `runtime/gateway/`, `phone/transport.py`, the keys, the two SQLite modules and the Java transport, crypto and file classes, listed what they rely on,
  and compared that with the library's manual, its installed source or an experiment. The versions were Python 3.11.7, OpenSSL 3.0.19, httptools 0.9.0, cryptography 51.0.1, SQLite 3.40.1 and OpenJDK 17.0.15.
- **Result:** One assumption was wrong, and is fixed.

| assumption | evidence | verdict |
| --- | --- | --- |
| `num_tickets = 0` disables session tickets. | OpenSSL's page of `SSL_CTX_set_num_tickets`; a handshake with each version | **Wrong for TLS 1.2**, which is all that Android 8 and 9 have. Those phones got a ticket under a key that lives as long as the worker. That key would have opened recorded votes long after their erasure. `OP_NO_TICKET` is now set, and a test checks both versions. |
| A connection that never sends a request is closed. | `connections.py` has its own timeouts; a test covers each. | Holds. |
| Headers and pipelined requests cannot fill a worker's memory. | httptools' `parser.pyx` joins the parts of a header without a limit, and passed one of 1 MB in an experiment. It parses all that it is fed. | **The parser bounds neither.** The frontend refuses over 32 KiB without a callback, also in a chunk's header, and feeds one record of 16 KiB at a time, only while no request waits. Tests cover both. |
| The parser passes on every body, and refuses an ambiguous length. | Experiments with two lengths, a negative one, and `Upgrade` | It refuses those lengths. It skips the body if both `Upgrade` and `Connection: upgrade` are present, so the frontend refuses that request. |
| `SSLObject.read(16384)` leaves no input inside OpenSSL, so an empty `MemoryBIO` means that nothing is left. | Five records in one buffer, with TLS 1.2 and 1.3: each read returned one, and `pending()` was 0. | Holds. A `close_notify` reads as empty bytes. |
| A phone that disconnects does not cancel its request in the peer. | The channel has no message that cancels one. | Holds. |
| A signature's bytes identify nothing, since anyone can replace s by n − s. | Every use of a voter-protocol signature in the source | Holds: certificates count signers, and compare statements. |
| Python and Java accept the same signatures. | 13 cases through both verifiers: either s, zeros, r + n, s + n, trailing and padded bytes, a long length, raw r and s, an empty one, and two points off the curve | 12 agree. OpenJDK also accepts an r without its leading zero byte. That still needs the signer's valid r and s, so it forges nothing. |
| `x509.DNSName` takes every host of a gateway's URL. | It raises `ValueError` for a name that is not ASCII. | Holds, because `normalize_host` refuses such a name first, with a clear error. |
| Two connections to one WAL database are safe. | Reports on SQLite's WAL-reset race (3.7.0 to 3.51.2), which needs one connection to commit while another runs a checkpoint | Holds: one connection does both, and the other one and the backup's are read-only. **A checkpoint thread with its own connection would be exposed.** |
| Repeating a request on a stale connection is harmless, as the Python client and `HttpsURLConnection` do. | The voter protocol makes every PUT idempotent. | Holds. |

**Not checked:** Android itself. Its TLS provider, its key store and the fsync of a directory have run on no device or emulator. With tickets off, OpenSSL can keep TLS 1.2 sessions in its bounded cache,
which Python has no call to disable; that was not measured.
