"""Keeps joins and removals that the operator has not signed out of this peer's registry.

A change reaches a peer in a `JoinRequest`, a `ChangeRequest`, a proposal or a `HistoryPage`. A
signature takes about 0.1 ms to verify, so a message with thousands waits while they are verified in
steps, between other events. To the protocol, that is a delay of the message.
"""

import contextlib
from collections.abc import Callable, Hashable, Sequence
from functools import cached_property, partial
from typing import NamedTuple, TypeVar

import msgspec

from tallynet.consensus.messages import Accept, Request
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.genesis import Genesis
from tallynet.protocol.messages.history import HistoryPage
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.records.decision import Decision, decode_proposal
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.signatures import Change, verify_change

CHANGES_PER_STEP = 64
STEP_INTERVAL_SECONDS = 0.001

_Message = TypeVar("_Message", ChangeRequest, HistoryPage)


def list_changes(source: Decision | ChangeRequest | HistoryPage) -> list[Change]:
    if isinstance(source, HistoryPage):
        return [change for item in source.decode_decisions() for change in list_changes(item)]
    return [*source.joins, *source.removals]


def list_proposed_changes(request: Request) -> list[Change]:
    """An invalid proposal has none; the acceptor refuses it."""
    if isinstance(request, Accept) and request.entries:
        with contextlib.suppress(msgspec.DecodeError):
            return list_changes(decode_proposal(request.entries[0]).decision)
    return []


class _Job(NamedTuple):
    remaining: list[Change]
    height: int
    callback: Callable[[], None]


class ChangeVerifier:
    def __init__(
        self, environment: Environment, get_height: Callable[[], int], genesis: Genesis
    ) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._get_height = get_height
        self._genesis = genesis
        # It outlives a height, because rounds can be shorter than the verification of a batch.
        self._verified: set[Change] = set()
        self._verified_expiry = self._clock.now
        self._jobs: dict[Hashable, _Job] = {}  # oldest first

    def require_signatures(self, changes: Sequence[Change]) -> None:
        """Raise `RemoteProtocolError` at the first change that the operator has not signed."""
        public_key = self._genesis.operator_public_key
        for change in self._list_unverified(changes):
            if not verify_change(change, public_key, self._genesis_digest):
                raise RemoteProtocolError(f"the change of peer {change.index} is not signed")
            self._verified.add(change)

    def call_when_verified(
        self, key: Hashable, changes: Sequence[Change], callback: Callable[[], None]
    ) -> None:
        """Call `callback` once `require_signatures(changes)` returns or raises within one step.

        A later call with the same `key` replaces this one, and a new height cancels `callback`.
        """
        if len(unverified := self._list_unverified(changes)) <= CHANGES_PER_STEP:
            self._jobs.pop(key, None)
            callback()
        else:
            self._jobs[key] = _Job(unverified, self._get_height(), callback)
            self._clock.schedule_check(self._clock.now)

    def guard_handler(
        self, handler: Callable[[int, _Message], None]
    ) -> Callable[[int, _Message], None]:
        """Return a handler that passes a message to `handler` only if its changes are signed."""

        def handle_verified(sender: int, message: _Message) -> None:
            self.require_signatures(list_changes(message))
            handler(sender, message)

        def handle_message(sender: int, message: _Message) -> None:
            callback = partial(handle_verified, sender, message)
            self.call_when_verified((sender, type(message)), list_changes(message), callback)

        return handle_message

    def check_timeouts(self) -> None:
        if self._jobs:
            self._clock.schedule_check(self._clock.now + STEP_INTERVAL_SECONDS)
            self._advance_oldest_job()
        elif self._clock.now > self._verified_expiry:
            self._verified.clear()

    def _advance_oldest_job(self) -> None:
        key, (remaining, height, callback) = next(iter(self._jobs.items()))
        try:
            self.require_signatures(remaining[:CHANGES_PER_STEP])
            del remaining[:CHANGES_PER_STEP]
        except RemoteProtocolError:
            remaining.clear()
        if remaining:
            return
        del self._jobs[key]
        if height == self._get_height():
            with contextlib.suppress(RemoteProtocolError):  # no connection is at hand to be closed
                callback()

    @cached_property
    def _genesis_digest(self) -> bytes:
        return self._genesis.compute_digest()

    def _list_unverified(self, changes: Sequence[Change]) -> list[Change]:
        if changes:
            self._verified_expiry = self._clock.now + self._timing.verified_change_lifetime_seconds
        return [change for change in changes if change not in self._verified]
