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
