"""Lets a worker answer an unsigned `GET /v1/state` that begins a visit, without its peer.

The peer passes its state's version with each connection. An answer of that version is what the
peer would have answered when it accepted the connection, and so after the phone began its request.
No invalidation is needed, and the workers of a paused peer get no connection.
"""

from collections.abc import Hashable

from tallynet.protocol.roles.gateway.answers import Answer

MAX_ANSWER_COUNT = 64  # each can have the labels of a round
# A proxy may open a connection long before its request. A phone needs about two round trips.
MAX_CONNECTION_AGE_SECONDS = 1.0


class AnswerCache:
    def __init__(self) -> None:
        self._version = 0
        self._answers: dict[Hashable, Answer] = {}  # by request; all have `_version`

    def add_answer(self, request: Hashable, answer: Answer) -> None:
        """The answers arrive in the order of their versions, except for those with 0."""
        if not answer.state_version:
            return
        if answer.state_version != self._version:
            self._version, self._answers = answer.state_version, {}
        self._answers[request] = answer
        if len(self._answers) > MAX_ANSWER_COUNT:
            del self._answers[next(iter(self._answers))]

    def find_answer(self, request: Hashable, version: int, age_seconds: float) -> Answer | None:
        """`version` and `age_seconds` are those of a connection, and `request` is its first."""
        is_current = version == self._version and age_seconds < MAX_CONNECTION_AGE_SECONDS
        return self._answers.get(request) if is_current else None
