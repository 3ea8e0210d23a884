"""The training loop's requests to its peer, which wait out restarts and outages."""

import contextlib
import logging
import time
from collections.abc import Callable
from typing import TypeVar

import numpy as np

from tallynet import client as api
from tallynet.errors import OperatorError
from tallynet.learning.learner import (
    LostRound,
    RoundLabels,
)
from tallynet.protocol.interface import RoundRecord

DEFAULT_TIMEOUT_SECONDS = 3600.0
LONG_ROUND_TIMEOUT_SECONDS = 7 * 86_400.0
REQUEST_TIMEOUT_SECONDS = 30.0
RETRY_DELAY_SECONDS = 0.5

_TRANSIENT_ERRORS = (
    api.PeerUnreachableError,
    api.CatchingUpError,
    api.RoundNotOpenError,
    api.NotFinalError,
    api.UnavailableError,
)
_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class PeerTimeoutError(OperatorError):
    """A wait for the peer exceeded the loop's timeout."""


class RoundClient:
    """`timeout_seconds` limits each wait; with None, the limit follows the network's kind."""

    def __init__(self, client: api.Client, timeout_seconds: float | None) -> None:
        self._client = client
        # It is called whenever a round is not final, and raises if no wait can change that.
        self.check_history: Callable[[], None] = lambda: None
        self._has_default_timeout = timeout_seconds is None
        is_long = isinstance(client, api.Client) and client.is_peer_intermittent
        default_seconds = LONG_ROUND_TIMEOUT_SECONDS if is_long else DEFAULT_TIMEOUT_SECONDS
        self._timeout_seconds = default_seconds if timeout_seconds is None else timeout_seconds
        # A peer that is catching up knows only the identities for certain.
        self.first_status = self._retry_request("the peer has no status", self._request_status)

    def get_ready_status(self, next_round: int) -> api.PeerStatus:
        def request_status() -> api.PeerStatus:
            status = self._request_status()
            if status.state != "ready":
                raise api.CatchingUpError(
                    503, "catching_up", f"the peer is not ready: {status.cause}"
                )
            return status

        return self.retry_round_request(next_round, request_status)

    def is_round_undecided(self, round_number: int) -> bool:
        """Return False also if the peer is not ready, and so may lack decisions."""
        status = self._request_status()
        last_decided_round = status.last_final_round + status.unconfirmed_decision_count
        return status.state == "ready" and last_decided_round < round_number

    def fetch_labels(
        self,
        round_number: int,
        probe_count: int,
        submit_vote: Callable[[float], None] | None = None,
    ) -> RoundLabels:
        """Call `submit_vote(timeout)` before each wait: the peer may have lost its disk."""
        timeout = self.get_request_timeout()

        def request_labels() -> RoundLabels:
            if submit_vote is not None:
                submit_vote(timeout)
            labels = self._client.get_labels(round_number, timeout)
            exponents = labels.clip(max=0).astype(np.int8)
            with contextlib.suppress(api.NoCountsError):  # it depends on the round's settings
                exponents = self._client.get_count_exponents(round_number, timeout)
            return RoundLabels(round_number, labels, exponents)

        try:
            return self.retry_round_request(round_number, request_labels)
        except api.ApiError as error:
            if error.code != "lost":
                raise
            _logger.warning("round %d counts as a round without labels: %s", round_number, error)
            return LostRound.create_empty(round_number, probe_count)

    def get_request_timeout(self) -> float:
        return min(REQUEST_TIMEOUT_SECONDS, self._timeout_seconds)

    def get_final_record(self, round_number: int) -> RoundRecord:
        return self.retry_round_request(
            round_number, lambda: self.request_final_record(round_number)
        )

    def request_final_record(self, round_number: int, timeout: float = 0) -> RoundRecord:
        record = self._client.get_record(round_number, timeout)
        if record.state != "final":  # the peer restarted with an old disk since the labels
            raise api.NotFinalError(404, "not_final", f"round {round_number} is {record.state}")
        return record

    def retry_round_request(self, round_number: int, request: Callable[[], _Result]) -> _Result:
        return self._retry_request(f"round {round_number} has no labels", request)

    def _retry_request(self, condition: str, request: Callable[[], _Result]) -> _Result:
        start_time = time.monotonic()
        logged_message = ""
        while True:
            try:
                return request()
            except _TRANSIENT_ERRORS as error:
                if isinstance(error, api.NotFinalError | api.RoundNotOpenError):
                    with contextlib.suppress(*_TRANSIENT_ERRORS):
                        self.check_history()
                if self._has_default_timeout:  # intermittent peers may join during a wait
                    with contextlib.suppress(*_TRANSIENT_ERRORS):
                        self._request_status()
                if time.monotonic() - start_time >= self._timeout_seconds:
                    raise PeerTimeoutError(
                        f"{condition} after {self._timeout_seconds:g} s: {error}"
                    ) from error
                if str(error) != logged_message:  # the peer's message has the cause and its remedy
                    logged_message = str(error)
                    _logger.info("waiting, because %s: %s", condition, error)
                time.sleep(RETRY_DELAY_SECONDS)

    def _request_status(self) -> api.PeerStatus:
        status = self._client.get_status()
        if self._has_default_timeout:
            self._set_default_timeout(status)
        return status

    def _set_default_timeout(self, status: api.PeerStatus) -> None:
        """A peer that is catching up may have an old registry, so it shortens no timeout."""
        is_ready = status.state == "ready"
        if _has_long_rounds(status) or (status.intermittent and not is_ready):
            self._timeout_seconds = LONG_ROUND_TIMEOUT_SECONDS
        elif is_ready:
            self._timeout_seconds = DEFAULT_TIMEOUT_SECONDS


def _has_long_rounds(status: api.PeerStatus) -> bool:
    has_intermittent_peers = status.always_on_count < status.registered_count
    return has_intermittent_peers or status.progress.quorum < status.target_vote_count
