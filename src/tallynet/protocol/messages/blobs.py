"""The transfer of blobs. A blob belongs to one round, and expires with it."""

from typing import Annotated

from msgspec import Meta

from tallynet.consensus.messages import Natural
from tallynet.protocol.messages.base import Message
from tallynet.protocol.records.blob import (
    DATA_FRAGMENT_COUNT,
    BlobFragments,
    BlobHash,
    FragmentIndex,
)
from tallynet.protocol.records.permission import TallyPermission


class StoreBlob(Message, tag=120):
    round_number: Natural
    blob_hash: BlobHash
    fragments: BlobFragments


class BlobReceipt(Message, tag=121):
    """The sender has fsynced the fragments of a `StoreBlob`."""

    round_number: Natural
    blob_hash: BlobHash
    indices: Annotated[tuple[FragmentIndex, ...], Meta(max_length=DATA_FRAGMENT_COUNT)]


class BlobRequest(Message, tag=122):
    round_number: Natural
    blob_hash: BlobHash
    permission: TallyPermission | None = None


class BlobReply(Message, tag=123):
    round_number: Natural
    blob_hash: BlobHash
    fragments: BlobFragments  # empty if the sender has none
