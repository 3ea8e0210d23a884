# The Noise handshake without `noiseprotocol`

The transport used four undocumented attributes of `noiseprotocol`, whose last release is from 2020 and is marked alpha: the two cipher keys, the initiator's static key,
and the slot for a parsed key pair. Its public API gives none of them. The responder cannot do without the initiator's key, since membership is checked against it.

| option | verdict |
| --- | --- |
| Keep the attributes, under an upper bound | It works, but a peer then depends on code that nobody maintains, in a way that nobody has promised. |
| The `KK` pattern, through the public API | The responder must know the initiator before the handshake, so the key or index travels in clear text. An observer could then follow a device from address to address. |
| TLS 1.3 | Existing peer directories have only X25519 keys, which cannot sign a certificate, and the genesis names those keys. Every peer would need a second key and a way to register it. |
| **`IK` alone, on `cryptography`** | 130 lines with no primitive of their own: X25519, HKDF and ChaCha20-Poly1305 are the library's. The bytes on the wire are the same. |

The risk of the last option is a mistake in a handshake that still works with itself. So `noiseprotocol` stays as a development dependency, and `tests/runtime/test_noise.py` runs
each role against it, and damages or truncates each message at every byte. In `IK` each handshake key encrypts one message, so the state has no nonce counter, and raises if a key were used twice.

Wrong guess: that the library's Python layers were a noticeable part of a handshake. Both sides together take 0.50 ms of CPU time, against 0.58 ms with the library, which in that
run also parsed both static keys (1,000 handshakes, one run, a busy machine). The ten scalar multiplications dominate.

## Review against revision 34

A model that had not written the module read it, and its callers `handshake.py`, `connection.py` and `framing.py`, line by line. It worked from its knowledge of the specification, without the text at hand;
the tests against `noiseprotocol` are the independent evidence for the bytes. **It found no deviation that affects a key or a message.** This is no audit by a cryptographer.

| point | finding |
| --- | --- |
| Initialization (5.2, 5.3) | The name has exactly 32 bytes, so it is both `h` and `ck`. The prologue and then the responder's static key are hashed, on both sides. |
| Order of `MixHash` and `MixKey` | `e`, `es`, `s`, `ss`, payload; then `e`, `ee`, `se`, payload. Each `e` is hashed and, without a PSK, not mixed into the key. `se` pairs the initiator's static key with the responder's ephemeral one. The associated data is `h` from before the ciphertext, which is hashed afterwards. |
| `HKDF`, `Split` | RFC 5869 with the salt `ck` and an empty `info` is Noise's function. `Split` uses empty input, and its first key encrypts from the initiator. |
| Nonces | 4 zero bytes and a little-endian counter (12.3). A handshake key is taken once, with nonce 0. Each direction counts from 0, and a counter rises only after a successful decryption. |
| Their exhaustion | The specification reserves 2⁶⁴ − 1. `NONCE.pack` accepts it, and raises at 2⁶⁴, so no nonce repeats. A million records a second would reach it after 584,000 years, and nothing calls `Rekey`, for which it is reserved. Left as it is. |
| Invalid and low-order keys | Tried: the 7 encodings of points of low order, each with and without the top bit, as each of the four remote keys. All 56 raise `HandshakeError`, since the library refuses a secret of zeros; 12.1 allows that. A short key raises too. Membership compares the 32 bytes as sent, so another encoding of a registered key is refused. |
| After a failed decryption | Every caller closes the connection. Tried: an initiator that has failed also rejects the genuine response, since its hash has advanced. |
| Message limits | A record has a 2-byte length, so at most 65,535 bytes. A handshake record may have 4,096. With 24 rotations, a host name of 253 bytes and a cohort of 128, a request has 3,743, and a removal's refusal about 3,000. A phone reads its refusal, with two server lists, without that limit. |
| Replay of the first message (7.7) | The responder takes no frame before an empty one under the new keys. A replay can repeat a phone's key registration, which is idempotent, and a report of a duplicate index or of a release that is too old. |
| Prologue | It has the initiator's preamble and the whole genesis digest. **The responder's preamble is not in it**, and cannot be, since the first message precedes it. |

The last point lets somebody on the path change the responder's versions. The initiator then drops the connection, which that attacker can cause anyway, and its status can blame a release. A preamble with a version below 7 does that without any key.
No version is negotiated from a preamble: the chain selects it. A peer exits only for a `cluster_version` in an authenticated payload. [The security page](../../docs/security.md#other-limits) now states this limit.
To close it, the response's payload would have to repeat the versions.
