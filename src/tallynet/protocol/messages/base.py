"""The base classes, which decide at which heights a message is handled."""

from msgspec import Struct

from tallynet.consensus.messages import Natural


class Message(Struct, array_like=True, gc=False):
    height: Natural


class AttemptMessage(Message):
    """Handled only by a peer that is at the same height."""


class TallyMessage(Message):
    """About the votes of `subject_height`, which is the current height or a retained one."""

    subject_height: Natural
