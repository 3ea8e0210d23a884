"""The transfer of blobs. A blob belongs to one round, and expires with it."""

from typing import Annotated

from msgspec import Meta

from tallynet.consensus.messages import Natural
from tallynet.protocol.messages.base import Message
from tallynet.protocol.records.blob import (
    WHOLE_INDEX,
    BlobFragments,
    BlobHash,
    FragmentIndex,
)
from tallynet.protocol.records.permission import TallyPermission


class StoreBlob(Message, tag=120):
    round_number: Natural
    blob_hash: BlobHash
    fragments: BlobFragments  # empty if it only asks for a receipt


class BlobReceipt(Message, tag=121):
    """The sender has fsynced these fragments."""

    round_number: Natural
    blob_hash: BlobHash
    indices: Annotated[tuple[FragmentIndex, ...], Meta(max_length=WHOLE_INDEX + 1)]


class BlobRequest(Message, tag=122):
    round_number: Natural
    blob_hash: BlobHash
    permission: TallyPermission | None = None


class BlobReply(Message, tag=123):
    round_number: Natural
    blob_hash: BlobHash
    fragments: BlobFragments  # empty if the sender has none
