"""A reference for each round's settings, with which every process must agree."""

from typing import Any

import msgspec
from msgspec.structs import replace

from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.decision import Decision, Final
from tallynet.protocol.records.settings_history import ALLOWS_UNREACHABLE_OPTION, Verdicts
from tallynet.simulation.node import Process
from tallynet.simulation.violation import ViolationError


class SettingsChecker:
    def __init__(self, first_settings: Settings) -> None:
        self.by_round = [first_settings, first_settings]  # up to the open round; 0 is the bootstrap
        self.last_expired_round = 0  # the highest whose tally a peer may have deleted
        self._pending: dict[int, bytes] = {}  # the changes, by sequence

    def add_decision(self, decision: Decision) -> None:
        verdicts, settings = Verdicts.from_decision(decision), self.by_round[-1]
        is_final = isinstance(decision.outcome, Final)
        for sequence in sorted({*verdicts.applied, *verdicts.refused}):
            if not is_final or (encoded := self._pending.pop(sequence, None)) is None:
                raise ViolationError("settings", f"{decision} cannot resolve order {sequence}")
            if sequence in verdicts.applied:
                changes = msgspec.msgpack.decode(encoded, type=dict[str, Any])
                changes.pop(ALLOWS_UNREACHABLE_OPTION, None)
                settings = replace(settings, **changes)
        self._pending |= {o.sequence: o.changes for o in decision.key_orders if o.changes}
        if is_final:
            self.by_round.append(settings)
            expired_round = decision.round_number - settings.retained_round_count
            self.last_expired_round = max(self.last_expired_round, expired_round)

    def check_process(self, process: Process) -> None:
        peer = process.peer
        for number, expected in enumerate(self.by_round[: peer.last_decided_round + 2]):
            if (actual := peer.keyring.get_settings(number)) != expected:
                detail = f"peer {process.index} has {actual} in round {number}; expected {expected}"
                raise ViolationError("settings", detail)
        if peer.requests.first_retained_round > self.last_expired_round + 1:
            raise ViolationError("settings", f"peer {process.index} expires a retained round")
