"""Passes a message to its handler, if its height fits and its sender is authorized."""

from collections import deque
from collections.abc import Callable
from typing import Any

from tallynet.protocol.authorization import Authorizer
from tallynet.protocol.chain.conflicts import ChainConflicts
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.messages.base import Message, TallyMessage
from tallynet.protocol.messages.dispersal import AdmitRequest, Upload, UploadPart
from tallynet.protocol.messages.history import FreshnessRequest
from tallynet.protocol.messages.links import Pong
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.services.dispersal.running_uploads import RunningUploads

# Messages of the next height can overtake the decision that opens it. This many are kept.
MAX_EARLY_MESSAGE_COUNT = 512
# One of an earlier height gets a `Pong`. Other senders notice that they are behind by pinging.
ANSWERED_STALE_TYPES = (FreshnessRequest, AdmitRequest)

Handler = Callable[[int, Any], None]
Handlers = dict[type, Handler]


class Dispatcher:
    def __init__(
        self,
        environment: Environment,
        history: History,
        authorizer: Authorizer,
        conflicts: ChainConflicts,
        handlers: Handlers,
        handle_tally_message: Handler,
        get_attempt_handlers: Callable[[], Handlers | None],
    ) -> None:
        """`handlers` take their messages at any height."""
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._history = history
        self._authorizer = authorizer
        self._conflicts = conflicts
        self._handlers = handlers
        self._handle_tally_message = handle_tally_message
        self._get_attempt_handlers = get_attempt_handlers
        self._uploads = RunningUploads(self._index, history)
        self._early: deque[tuple[int, Message]] = deque(maxlen=MAX_EARLY_MESSAGE_COUNT)

    def dispatch_message(self, sender: int, message: Message) -> None:
        if type(message) is Upload or type(message) is UploadPart:
            message = self._uploads.renew_upload(sender, message) or message
        if (handler := self._select_handler(sender, message)) is None:
            return
        if sender == self._index or self._authorizer.is_authorized(sender, message):
            handler(sender, message)
            if type(message) is Upload or type(message) is UploadPart:
                self._uploads.record_upload(sender, message)
        elif not (isinstance(message, TallyMessage) and message.height < self._history.height):
            # No error: a correct peer can be late in learning that its role has ended. One that
            # lacks a decision can also ask for a fold that has ended, which is not even counted.
            self._outbox.count_mark(Mark.MESSAGE_REFUSED)

    def dispatch_stored_message(self, sender: int, message: Message) -> None:
        """Handle a message for whose error no connection can be closed any more."""
        try:
            self.dispatch_message(sender, message)
        except RemoteProtocolError as error:
            subject = f"the {type(message).__name__} of peer {sender}"
            self._outbox.report_violation(f"{subject} is invalid: {error}")

    def dispatch_early_messages(self) -> None:
        """Call this after the height has changed."""
        early_messages = list(self._early)
        self._early.clear()
        for voter, upload in self._uploads.take_uploads():
            self.dispatch_stored_message(voter, upload)
        for sender, message in early_messages:
            if self._conflicts.check_message(sender, message):
                self.dispatch_stored_message(sender, message)

    def _select_handler(self, sender: int, message: Message) -> Handler | None:
        """Return None for a message that is of no use at this peer's height, or not yet."""
        height = self._history.height
        if (handler := self._handlers.get(type(message))) is not None:
            return handler
        if message.height > height:
            if message.height == height + 1:
                self._early.append((sender, message))
        elif isinstance(message, TallyMessage):
            # The sender may not know yet that the attempt has ended.
            if not message.height == message.subject_height < height:
                return self._handle_tally_message
        elif message.height < height:
            if type(message) in ANSWERED_STALE_TYPES:
                self._outbox.send_message(sender, Pong(height))
        elif (handlers := self._get_attempt_handlers()) is not None:
            return handlers.get(type(message))
        return None
