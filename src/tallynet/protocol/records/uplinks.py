"""Measured uplink rates, which a decision registers in place of the peers' hints.

A decision goes to every peer, and may correct most of the fleet. So it has one byte for each peer
index, as a DEFLATE stream: the index into `RATES_KBPS` of the rate, or 0 for no correction.
"""

import zlib

import numpy as np
from numpy.typing import NDArray

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import MAX_PEER_INDEX, PeerIndex
from tallynet.protocol.members import MAX_STORED_KBPS
from tallynet.protocol.records.serialization import RemoteProtocolError

Uplinks = dict[PeerIndex, Natural]  # kbit/s by peer; format 1 stores corrections in this form
Rates = NDArray[np.int32]  # kbit/s by peer index
NO_RATES: Rates = np.zeros(0, np.int32)

# Part of the stored format: the numbers with 4 significant bits, then the highest measurable rate.
# Rounding down to one of them loses at most 11%, and keeps the bit length, which ranks a peer.
RATES_KBPS = np.array([*range(8), *(m << e for e in range(10) for m in range(8, 16)), 8_000], "i4")


def encode_uplinks(rates: Rates) -> bytes:
    """Return an empty string if no rate is above 0."""
    levels = (np.searchsorted(RATES_KBPS, rates, side="right") - 1).astype(np.uint8).tobytes()
    levels = levels.rstrip(b"\0")
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    return compressor.compress(levels) + compressor.flush() if levels else b""


def decode_uplinks(uplinks: Uplinks | bytes) -> Rates:
    """Return rates that are 0 for the peers without a correction."""
    if isinstance(uplinks, dict):
        rates = np.zeros(max(uplinks, default=-1) + 1, np.int32)
        rates[list(uplinks)] = [min(kbps, MAX_STORED_KBPS) for kbps in uplinks.values()]
        return rates
    decompressor = zlib.decompressobj()
    try:
        levels = decompressor.decompress(uplinks, MAX_PEER_INDEX + 2)
        if uplinks and not (decompressor.eof and len(levels) <= MAX_PEER_INDEX + 1):
            raise zlib.error(f"expected a complete stream of at most {MAX_PEER_INDEX + 1} bytes")
        return RATES_KBPS[np.frombuffer(levels.rstrip(b"\0"), np.uint8)]
    except (zlib.error, IndexError) as error:
        raise RemoteProtocolError(f"the uplink rates are invalid: {error}") from error


def merge_rates(old: Rates, new: Rates) -> Rates:
    """Return a copy of `old` with the corrections of `new`."""
    rates = np.pad(old, (0, max(0, len(new) - len(old))))
    np.copyto(rates[: len(new)], new, where=new > 0)
    return rates
