"""Frames as sequences of records. A record is a 2-byte length and one Noise message.

Noise limits a message to 65,535 bytes. A record of exactly that length is continued by the next
one, so a frame needs no header of its own, and its end is authenticated with its content.
"""

from cryptography.exceptions import InvalidTag

from tallynet.runtime.handshake import WireError
from tallynet.runtime.noise_ik import NONCE, TAG_BYTES, TransportCiphers

LENGTH_BYTES = 2
MAX_RECORD_BYTES = 65_535
MAX_CHUNK_BYTES = MAX_RECORD_BYTES - TAG_BYTES
MAX_FRAME_BYTES = 48 * 2**20  # a message of 32 MiB, and others that are sent with it


def encode_record(message: bytes) -> bytes:
    return len(message).to_bytes(LENGTH_BYTES) + message


class FrameCipher:
    """Both directions of one connection after its handshake."""

    __slots__ = ("_chunks", "_received_count", "_receiving_key", "_sending_key", "_sent_count")

    def __init__(self, ciphers: TransportCiphers) -> None:
        self._sending_key, self._receiving_key = ciphers
        self._sent_count = self._received_count = 0
        self._chunks: list[bytes] = []

    def count_incomplete_frame_bytes(self) -> int:
        return len(self._chunks) * MAX_CHUNK_BYTES

    def encrypt_frame(self, frame: bytes) -> bytes:
        """Return the records of `frame`. They must be sent in the order of the calls."""
        if len(frame) < MAX_CHUNK_BYTES:
            return self._encrypt_record(frame)
        return b"".join(
            self._encrypt_record(frame[offset : offset + MAX_CHUNK_BYTES])
            for offset in range(0, len(frame) + 1, MAX_CHUNK_BYTES)
        )

    def decrypt_record(self, message: bytes) -> bytes | None:
        """Return the frame that the Noise message `message` completes, if any."""
        try:
            chunk = self._receiving_key.decrypt(NONCE.pack(self._received_count), message, None)
        except InvalidTag:
            raise WireError("a record failed authentication") from None
        self._received_count += 1
        if len(chunk) < MAX_CHUNK_BYTES and not self._chunks:
            return chunk
        if len(self._chunks) * MAX_CHUNK_BYTES + len(chunk) > MAX_FRAME_BYTES:
            raise WireError(f"a frame exceeds {MAX_FRAME_BYTES} bytes")
        self._chunks.append(chunk)
        if len(chunk) == MAX_CHUNK_BYTES:
            return None
        frame = b"".join(self._chunks)
        self._chunks.clear()
        return frame

    def _encrypt_record(self, chunk: bytes) -> bytes:
        nonce = NONCE.pack(self._sent_count)
        self._sent_count += 1
        return encode_record(self._sending_key.encrypt(nonce, chunk, None))
