"""Assembles the votes that arrive in parts. They are kept in memory, one for each phone."""

import hashlib
from collections import OrderedDict
from typing import NamedTuple

from msgspec.structs import replace

from tallynet.protocol.environment.timing import Timing
from tallynet.voter_protocol.bodies import Transfer
from tallynet.voter_protocol.fields import FormatError

MAX_STORED_BYTES = 128 * 2**20  # beyond it, the upload that has been idle longest starts again
_ENTRY_BYTES = 512  # so that empty uploads are bounded too


class _Upload(NamedTuple):
    transfer: Transfer  # its offset is the length of `data`
    data: bytearray
    expiry: float


class PartialUploads:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._uploads: OrderedDict[int, _Upload] = OrderedDict()  # by voter, oldest first
        self._stored_bytes = 0

    def add_part(self, voter: int, transfer: Transfer, part: bytes, now: float) -> bytes | Transfer:
        """Return the whole payload, or else the transfer of the next part."""
        if (end := transfer.offset + len(part)) > transfer.size:
            raise FormatError(f"the part ends at {end}; the payload has {transfer.size} bytes")
        while self._uploads and (
            self._stored_bytes > MAX_STORED_BYTES or next(iter(self._uploads.values())).expiry < now
        ):
            self._remove_upload(next(iter(self._uploads)))
        data, previous = bytearray(), self._remove_upload(voter)
        if previous is not None and previous.transfer == replace(
            transfer, offset=len(previous.data)
        ):
            data = previous.data
        if transfer.offset == len(data):
            data += part
        elif len(part) == transfer.size:
            data = bytearray(part)
        if len(data) == transfer.size:
            if hashlib.sha256(data).digest() != transfer.payload_digest:
                raise FormatError("the payload does not have the payload_digest of its transfer")
            return bytes(data)
        transfer = replace(transfer, offset=len(data))
        self._uploads[voter] = _Upload(
            transfer, data, now + self._timing.submission_lifetime_seconds
        )
        self._stored_bytes += _ENTRY_BYTES + len(data)
        return transfer

    def _remove_upload(self, voter: int) -> _Upload | None:
        if (upload := self._uploads.pop(voter, None)) is not None:
            self._stored_bytes -= _ENTRY_BYTES + len(upload.data)
        return upload
