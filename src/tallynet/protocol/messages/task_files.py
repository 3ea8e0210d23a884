"""The transfer of a task's file. Each part is requested after the previous one has arrived."""

from typing import Annotated

from msgspec import Meta

from tallynet.consensus.messages import Natural
from tallynet.protocol.messages.base import Message

MAX_PART_BYTES = 2**18

FileDigest = Annotated[bytes, Meta(min_length=32, max_length=32)]


class TaskFileRequest(Message, tag=190):
    file_digest: FileDigest
    offset: Natural
    max_bytes: Annotated[int, Meta(ge=1, le=MAX_PART_BYTES)]


class TaskFilePart(Message, tag=191):
    file_digest: FileDigest
    offset: Natural
    data: Annotated[bytes, Meta(max_length=MAX_PART_BYTES)]  # empty if the sender lacks the file


class TaskFileOffer(Message, tag=192):
    """The sender has the whole file."""

    file_digest: FileDigest
