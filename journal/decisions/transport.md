# Transport and process

## Problem

A holder has about 130 connections and exchanges about 150 messages of about 500 bytes each way in a
round. The whole peer has 50 ms of CPU a round and 45 MB. At that message size, framing, callbacks
and handshakes cost as much as the data.

All figures are from a 32-core AMD EPYC virtual machine that was running other work (load average 6
for the transport, 40 to 50 for the imports), with Python 3.11 and uvloop.

## Cost per message

One process sends a 500-byte frame to each of 130 peers in a second process, over loopback, and
receives each back. The figure is its CPU time, kernel included, for one frame sent plus one
received. *Burst* sends to all 130 at once (200 times); *single* has one frame in flight (5,000
times), so each pays for a wake-up. Three runs each, alternately.

| transport | burst µs | single µs |
| --- | --- | --- |
| bare `asyncio.Protocol`, no encryption (the floor; six runs) | 7.0 to 10.8 | 37 to 54 |
| **this transport, ChaCha20-Poly1305** | 22.5, 22.4, 19.2 | 66, 72, 56 |
| this transport, AES-GCM | 17.3, 18.7, 18.6 | 66, 61, 71 |

Calculated from these: 150 messages each way cost 3 to 11 ms a round, of which 1 to 8 ms is the
floor. Wake-ups matter more than anything in the transport's own code, so the remaining gain is in
fewer frames.

AES-GCM encrypts 500 bytes in 0.5 µs and ChaCha20-Poly1305 in 1.2 µs. The difference is at most
about 0.5 ms a round. ChaCha20 stays, because it does not depend on AES instructions.

In the `keyboard` workload at 100 peers on 4 cores, rounds 3 and 4 (one run), a peer sent a mean of
96 frames a round (at most 583) and had 66 connections. Its mean CPU time was 58 ms, protocol
included, of which 7 ms was outside the loop's thread.

## Cost per connection

| | measured |
| --- | --- |
| handshake payload | 150 B out, 84 B back |
| CPU of the dialling side, with one frame each way | 0.74 to 0.77 ms |
| of which the Noise handshake | 0.39 ms |
| resident memory | 8.4 KiB |

So 130 cold connections cost up to 0.1 s, twice the budget of a round. They have to stay open
between rounds. Only the two cipher states outlive the handshake. Parsing the static key once
instead of in each handshake would gain less than 0.04 ms, and was not done.

## Framing

A frame costs 18 bytes: a 2-byte length and the 16-byte tag. A record of the maximum length means
"continued", so large frames need no header. The alternatives, not built, were a 4-byte frame length
inside the ciphertext (22 bytes) or a flag byte (19 bytes).

No data travels in the first handshake message, which can be replayed. That costs one round trip on
a cold connection. The responder also waits for the first transport record before it uses a
connection, or a replay could displace a live one.

## Simultaneous dials

Holders learn the layout together, so crossed dials are the normal case. Options considered:

| option | why not |
| --- | --- |
| keep both connections | twice the handshakes and memory, and replies cannot carry TCP's ACKs |
| the newest connection wins | each side closes the one that the other kept |
| close the loser gracefully | delays its frames by a round trip to keep their order |
| only the lower index dials | the higher one cannot start a conversation; outbound-only peers |
| **the lower index defers its response** | chosen: the loser is dropped before it carries a frame |

Reordering between the two TCP connections can still establish both. The receiver of a second
connection cannot tell that case from a peer that has restarted or changed its address, so the
handshake carries a link id that changes in those cases only.

**A bug on the way.** The first version also drew a new link id after a graceful close. A peer could
then answer one handshake with the old id and dial with the new one, and the other side aborted a
live connection. A test with six peers, random delays and constant eviction showed false failures or
lost frames on 3 of 4 seeds. With the id kept, it passes 100 of 100, with and without eviction.

Replacing a dead connection leaves no suspicion: the peer has just proved that it is alive. See
`address-changes.md`.

## Assumptions

Read against the source of noiseprotocol 0.3.1, whose comments quote the Noise specification, and of
uvloop 0.24.0. The specification itself was not at hand.

| assumption | finding |
| --- | --- |
| A Noise message has at most 65,535 bytes | `NoiseConnection.encrypt` limits the plaintext to that, which is 16 bytes too many, and handshake messages have no check. The transport has its own limits: 65,519 bytes of plaintext, and 4,096 for a handshake. |
| A nonce is never reused | The cipher state counts, has one key for each direction, and raises at 2^64 − 1. Each frame is encrypted once, for one connection. A failed decryption closes it. |
| A low-order public key is harmless | The exchange raises `ValueError`, which both sides turn into `WireError`. A test sends all-zero messages. |
| The first message can be replayed, and the second has weak forward secrecy | They carry only link ids, an index or certificate, and a refusal. The responder sends no frame before the initiator's first record. |
| `write` never blocks, and buffers without limit | The transport reads `get_write_buffer_size`, which includes libuv's queue. **Mismatch:** the limit was for each peer, 25 GiB for 400. There is now one for the sum. |
| An exception in a callback stops the peer | **Mismatch** for the dial task, whose exception appeared only when the task was collected. `start_background_task` reports it at once. |
| Cancelling a dial releases its socket | True in `connect_socket`. `create_connection` is never cancelled; `connection_made` completes the abort. |
| `write` after `write_eof` raises | `is_closing` is set before, and every sender checks it. |
| `abort` discards unsent data | Only in user space: the kernel still sends its buffer. The protocol tolerates late frames, so this stays. |
| Nagle's algorithm is off | uvloop sets `TCP_NODELAY` on each TCP transport. |
| The number of connections is bounded | **Mismatch:** a peer never closes the connection of a phone, and a phone kept 400. It now keeps 32. |

## Start-up

CPU time and anonymous memory of each import, in import order, three runs, with cached bytecode:

| import | ms | MiB |
| --- | --- | --- |
| interpreter | 15 to 16 | 2.9 |
| asyncio, uvloop | 55 to 61 | 7.6 |
| NumPy | 62 to 63 | 6.8 |
| aiohttp | 115 to 121 | 9.8 |
| Noise, cryptography | 25 to 27 | 3.6 |
| msgspec, protocol and runtime | 58 to 71 | 3.2 |

| change, by itself | before | after |
| --- | --- | --- |
| one BLAS thread: all imports | 587 to 853 ms | 325 to 531 ms |
| `SSL_CERT_FILE` empty: aiohttp | 137 to 207 ms, 11.5 MiB | 115 to 121 ms, 9.8 MiB |
| `prometheus_client` imported at the first scrape | 13 to 20 ms, 1.0 MiB | 0 |
| cached bytecode: all imports | 895 to 1,239 ms | 325 to 531 ms |
| collector off during imports | 360, 373, 531 ms | 325, 412, 505 ms |

Turning the collector off was expected to help, showed no gain above the noise, and was removed.
`uv` installs no bytecode by default, so an environment with `PYTHONDONTWRITEBYTECODE` set compiles
every module in every peer; install with `--compile-bytecode`.
