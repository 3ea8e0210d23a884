"""Keeps joins and removals that no authorized key has signed out of this peer's registry.

A change reaches a peer in a `JoinRequest`, a `ChangeRequest`, a proposal or a `HistoryPage`. A
signature takes about 0.1 ms to verify, so a message with thousands waits while they are verified in
steps, between other events. To the protocol, that is a delay of the message.
"""

import contextlib
from collections.abc import Callable, Hashable, Iterable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from tallynet.consensus.messages import Accept, Request
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.history import HistoryPage
from tallynet.protocol.messages.membership import ChangeRequest
from tallynet.protocol.records.decision import Decision, decode_proposal
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.phone_changes import PhoneBatch
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.records.signatures import Change

CHANGES_PER_STEP = 64
STEP_INTERVAL_SECONDS = 0.001

_Message = TypeVar("_Message", ChangeRequest, HistoryPage)

# A change, with the keys that were in force when it was requested or decided.
Claim = tuple[Keyring, Change | KeyOrder]


def list_claims(keyring: Keyring, sources: Iterable[Decision | ChangeRequest]) -> list[Claim]:
    """`keyring` is that of the first of the consecutive `sources`."""
    claims: list[Claim] = []
    for source in sources:
        claims += ((keyring, member) for member in source.joins)
        claims += [] if source.phone_batch is None else [(keyring, source.phone_batch)]
        signer = keyring
        for order in source.key_orders:
            claims.append((signer, order))
            signer = signer.apply_orders([order])
        # A restored chain can predate the rotation to the key that signs a recovery's removals.
        is_recovery = isinstance(source, Decision) and source.is_recovery
        claims += ((signer if is_recovery else keyring, removal) for removal in source.removals)
        if isinstance(source, Decision):
            claims += ((keyring, removal) for removal in source.accepted_removals)
            keyring = keyring.apply_decision(source)
    return claims


def list_proposed_decisions(request: Request) -> list[Decision]:
    """An invalid proposal has none; the acceptor refuses it."""
    if isinstance(request, Accept) and request.entries:
        with contextlib.suppress(msgspec.DecodeError):
            return [decode_proposal(request.entries[0]).decision]
    return []


class _Job(NamedTuple):
    remaining: list[Claim]
    height: int
    callback: Callable[[], None]


class ChangeVerifier:
    def __init__(
        self,
        environment: Environment,
        get_height: Callable[[], int],
        get_keyring: Callable[[], Keyring],
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._get_height = get_height
        self._get_keyring = get_keyring
        # It outlives a height, because rounds can be shorter than the verification of a batch.
        # A claim that recurs within each `demand_lease_seconds` stays, and any other is dropped.
        self._verified: set[Hashable] = set()
        self._earlier_verified: set[Hashable] = set()
        self._rotation_time = self._clock.now
        self._jobs: dict[Hashable, _Job] = {}  # oldest first

    @property
    def keyring(self) -> Keyring:
        return self._get_keyring()

    def list_claims(self, sources: Iterable[Decision | ChangeRequest]) -> list[Claim]:
        """The first of `sources` is of the current height."""
        return list_claims(self._get_keyring(), sources)

    def require_signatures(self, claims: Sequence[Claim]) -> None:
        """Raise `RemoteProtocolError` at the first change that its keyring does not authorize."""
        for keyring, change in self._list_unverified(claims):
            if not keyring.is_authorized(change):
                raise RemoteProtocolError(f"{describe_change(change)} is not signed")
            self._verified.add(_build_cache_key(keyring, change))

    def call_when_verified(
        self, key: Hashable, claims: Sequence[Claim], callback: Callable[[], None]
    ) -> None:
        """Call `callback` once `require_signatures(claims)` returns or raises within one step.

        A later call with the same `key` replaces this one, and a new height cancels `callback`.
        """
        if len(unverified := self._list_unverified(claims)) <= CHANGES_PER_STEP:
            self._jobs.pop(key, None)
            callback()
        else:
            self._jobs[key] = _Job(unverified, self._get_height(), callback)
            self._clock.schedule_check(self._clock.now)

    def guard_handler(
        self,
        handler: Callable[[int, _Message], None],
        list_message_claims: Callable[[_Message], list[Claim]],
    ) -> Callable[[int, _Message], None]:
        """Return a handler that passes a message to `handler` only if its changes are signed."""

        def handle_verified(sender: int, message: _Message) -> None:
            self.require_signatures(list_message_claims(message))
            handler(sender, message)

        def handle_message(sender: int, message: _Message) -> None:
            callback = partial(handle_verified, sender, message)
            self.call_when_verified((sender, type(message)), list_message_claims(message), callback)

        return handle_message

    def check_timeouts(self) -> None:
        if self._jobs:
            self._clock.schedule_check(self._clock.now + STEP_INTERVAL_SECONDS)
            self._advance_oldest_job()
        elif self._clock.now > self._rotation_time:
            self._rotation_time = self._clock.now + self._timing.demand_lease_seconds
            self._earlier_verified, self._verified = self._verified, set()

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
            try:
                callback()
            except RemoteProtocolError as error:  # its connection is no longer known
                self._outbox.report_violation(f"a message with changes is invalid: {error}")

    def _list_unverified(self, claims: Sequence[Claim]) -> list[Claim]:
        unverified = []
        for claim in claims:
            if (key := _build_cache_key(*claim)) in self._earlier_verified:
                self._verified.add(key)
            elif key not in self._verified:
                unverified.append(claim)
        return unverified


def describe_change(change: Change | KeyOrder) -> str:
    if isinstance(change, KeyOrder):
        return f"key order {change.sequence}"
    if isinstance(change, PhoneBatch):
        return f"the batch of phones from index {change.first_index}"
    return f"the change of peer {change.index}"


def _build_cache_key(keyring: Keyring, change: Change | KeyOrder) -> Hashable:
    return keyring.operator_public_key, keyring.sequence, change
