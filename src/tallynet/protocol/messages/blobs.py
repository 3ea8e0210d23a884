"""The transfer of blobs. A blob belongs to one round, and expires with it.

A share travels in chunks, each after the answer to the previous one. So no send queue holds much
of it, and a transfer continues where it has stopped.
"""

from typing import Annotated

from msgspec import Meta, Struct

from tallynet.consensus.messages import Natural
from tallynet.protocol.messages.base import Message
from tallynet.protocol.records.batch import Sum
from tallynet.protocol.records.blob import MAX_SHARE_BYTES, WHOLE_INDEX, BlobHash, ShareIndices
from tallynet.protocol.records.permission import TallyPermission

HASH_PREFIX_BYTES = 8


class ShareChunk(Struct, frozen=True, array_like=True):
    indices: ShareIndices
    share_bytes: Annotated[int, Meta(ge=0, le=MAX_SHARE_BYTES)]
    offset: Natural
    data: bytes


class StoreBlob(Message, tag=120):
    round_number: Natural
    blob_hash: BlobHash
    chunk: ShareChunk | None  # None if it only asks for a receipt
    # The sender reaches no majority of the keepers, so the receiver is to write this manifest too.
    is_delegated: bool = False


class BlobReceipt(Message, tag=121):
    round_number: Natural
    blob_hash: BlobHash
    indices: Annotated[bytes, Meta(max_length=WHOLE_INDEX + 1)]  # the sender has fsynced these
    offset: Natural = 0  # of the next chunk of an incomplete share
    is_stored: bool = False  # the sender has written a delegated manifest to enough keepers


class BlobRequest(Message, tag=122):
    """A server that has the whole blob answers with the share `indices`, any other with its own."""

    round_number: Natural
    blob_hash: BlobHash
    indices: ShareIndices
    offset: Natural = 0
    permission: TallyPermission | None = None


class BlobReply(Message, tag=123):
    round_number: Natural
    blob_hash: BlobHash
    requested_indices: ShareIndices
    chunk: ShareChunk | None  # None if the sender has no fragment


class BlobInventoryRequest(Message, tag=124):
    """From cluster version 8, like the next two. The sender keeps inputs of the round's sum."""

    round_number: Natural


class BlobInventoryReply(Message, tag=125):
    round_number: Natural
    indices: dict[bytes, bytes]  # by the prefix of a blob's hash: the sender's fragments


class SumReport(Message, tag=126):
    """To the proposer. `stored` is recorded and lost, or else is on the sender's disk."""

    stored: Sum
    is_lost: bool
