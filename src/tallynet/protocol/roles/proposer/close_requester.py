"""Sends the proposer's `CloseRequest`s down the router's tree."""

import math

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.messages.reports import (
    CloseRequest,
    ClosingStage,
)
from tallynet.protocol.records.progress import (
    Progress,
)
from tallynet.protocol.roles.proposer.progress_describer import ProgressDescriber
from tallynet.protocol.roles.proposer.supervisor import Phase, Supervisor
from tallynet.protocol.services.routing.router import Router

_STAGES = {
    Phase.DRAINING: ClosingStage.DRAINING,
    Phase.FORCED: ClosingStage.FORCED,
    Phase.TALLYING: ClosingStage.DRAINING,
}


class CloseRequester:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        height: int,
        router: Router,
        supervisor: Supervisor,
        describer: ProgressDescriber,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._height = height
        self._router = router
        self._supervisor = supervisor
        self._describer = describer
        self._request = PendingRequest(detector)
        self._progress: Progress | None = None  # as last sent to the cells
        self._progress_time = -math.inf

    def send_requests(self) -> None:
        """Wake the cells' leaders, ask them to close, and tell them why the round is delayed."""
        voting_time = self._supervisor.start_times[Phase.VOTING]
        is_delayed = self._clock.now >= voting_time + self._timing.ping_timeout_seconds
        progress = self._describer.describe_progress()
        has_progress_changed = (
            is_delayed
            and progress != self._progress
            and self._clock.now >= self._progress_time + self._timing.retry_delay_seconds
        )
        if has_progress_changed:
            self._progress, self._progress_time = progress, self._clock.now
        router, stage = self._router, _STAGES.get(self._supervisor.phase, ClosingStage.OPEN)
        if self._supervisor.is_checkpointing:
            stage = ClosingStage.CHECKPOINT
        level, cells = router.top_level - 1, NO_PEERS
        if is_delayed or stage is not ClosingStage.OPEN:
            cells = router.all_cells if is_delayed else self._supervisor.find_open_cells()
        for group, _ in router.split_cells(level, router.all_cells):
            if (recipient := router.select_server(level, group)) is None:
                self._supervisor.handle_unreachable_cells(group)
            elif group & cells and (
                self._request.is_due(recipient, (group, stage)) or has_progress_changed
            ):
                request = CloseRequest(self._height, level, group & cells, stage, progress)
                self._outbox.send_message(recipient, request)
                if self._supervisor.phase is Phase.DRAINING:
                    self._outbox.send_trailer(recipient)
                # The cell's voters may follow a backup, if they do not reach the first candidate.
                router.send_to_reporters(request, excluded_peer=recipient)
