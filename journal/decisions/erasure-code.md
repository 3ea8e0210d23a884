# The erasure code

**Problem.** Any 48 of 96 fragments must restore a vote. Stored parity must stay decodable, and the
package must install on Linux and macOS with Python 3.11 or later, within 45 MB a peer.

**Choice.** Reed-Solomon by Lagrange interpolation over GF(256), in NumPy (`tally/erasure.py`).

| option | finding |
| --- | --- |
| `reed-solomon-leopard` 0.2.1 | No wheel resolves for Python 3.13 on Linux (x86-64, ARM) or macOS (ARM), so installing needs a Rust compiler. The first call takes 7.6 ms and 8.7 MB of private memory, a fifth of a peer's budget. |
| `pyeclib` 1.8.0 | Wheels resolve for Linux, but not for macOS (Python 3.13, ARM). The reference design reports an 80-byte header; a slice is about 340 bytes. Not timed. |
| `zfec` | GPL, according to the reference design. Not tried. |
| NumPy | No dependency, a 64 KB table, and parity that is defined by one formula. |

Microseconds for 48 of 96 fragments, warm, best of 5 on an AMD EPYC; decoding lacks 24 slices:

| bytes per slice | leopard, encode | NumPy, encode | leopard, decode | NumPy, decode |
| --- | --- | --- | --- | --- |
| 4 | 3 | 326 | 179 | 250 |
| 500 | 9 | 412 | 193 | 336 |
| 2,000 | 25 | 640 | 245 | 526 |

The library encodes 25 to 100 times faster, but that saves 0.4 ms of a round's 50 ms. Encoding and
decoding are the same interpolation, so the NumPy version needs no matrix inversion. Its limit is 255
fragments.

**Unequal slices.** A terminator byte and zeros extend each slice in memory only, so a restored slice
carries its own length. Each parity fragment is one byte longer than the longest slice: parity is 12%
larger than the slices on `keyboard` in round 5 (18,149 against 16,241 bytes), 27% on `trained`, and
0.1% on random votes. Slices of equal compressed size would remove that, but holders need fixed probe
ranges.
