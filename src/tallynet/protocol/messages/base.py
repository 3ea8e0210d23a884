"""The base classes, which decide at which heights a message is handled."""

from msgspec import Struct

from tallynet.consensus.messages import Natural


class _ChainTagged(Struct, array_like=True, gc=False, kw_only=True):
    # `Peer` sets it for each message that leaves; see chain/conflicts.py. It is encoded last.
    chain_tag: Natural = 0


class Message(_ChainTagged):
    height: Natural  # the lowest that the sender does not know to be decided


class AttemptMessage(Message):
    """Handled only by a peer that is at the same height."""


class TallyMessage(Message):
    """About the votes of `subject_height`, which is the current height or a retained one."""

    subject_height: Natural
