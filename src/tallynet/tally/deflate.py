"""Raw DEFLATE streams whose decoded size is known."""

import zlib

from tallynet.tally.vector import DecodeError

_WINDOW_BITS = -15  # negative for a stream without header and checksum


def deflate_bytes(data: bytes, *strategies: int) -> bytes:
    """Return the shortest stream that one of the zlib `strategies` gives."""
    compressors = [zlib.compressobj(wbits=_WINDOW_BITS, strategy=item) for item in strategies]
    return min((item.compress(data) + item.flush() for item in compressors), key=len)


def inflate_bytes(data: bytes, size: int) -> tuple[bytes, bytes]:
    """Return the `size` bytes of the first stream of `data`, and what follows that stream."""
    decompressor = zlib.decompressobj(_WINDOW_BITS)
    try:
        output = decompressor.decompress(data, size + 1)
    except zlib.error as error:
        raise DecodeError(f"a DEFLATE stream is invalid: {error}") from error
    if len(output) != size or not decompressor.eof:
        raise DecodeError(f"a DEFLATE stream does not end after {size} bytes")
    return output, decompressor.unused_data
