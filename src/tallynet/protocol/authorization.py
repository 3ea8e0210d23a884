"""Which peer may send which message."""

from functools import lru_cache

from tallynet.protocol.chain.history import History
from tallynet.protocol.genesis import Genesis
from tallynet.protocol.messages.tallying import TaskRequest
from tallynet.protocol.records.decision import BOOTSTRAP_HEIGHT, Final
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.permission import TallyPermission


class Authorizer:
    def __init__(self, genesis: Genesis, history: History) -> None:
        self._settings = genesis.settings
        self._history = history
        self._is_authorized = lru_cache(maxsize=8)(Keyring.is_authorized)

    def is_tally_permitted(self, round_number: int, permission: TallyPermission | None) -> bool:
        return self._settings.minimum_label_votes == 1 or (
            permission is not None
            and permission.round_number == round_number
            and self._is_authorized(self._history.keyring, permission)
        )

    def is_request_permitted(self, request: TaskRequest) -> bool:
        if not BOOTSTRAP_HEIGHT < request.subject_height < self._history.height:
            return True
        decision = self._history.get_decision(request.subject_height)
        return isinstance(decision.outcome, Final) and self.is_tally_permitted(
            decision.round_number, request.permission
        )
