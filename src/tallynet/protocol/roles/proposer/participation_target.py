"""Keeps the time of a round's quorum, and the round open for the participation target.

That time is in the round's record, and starts a timeout of hours, so it must outlive the proposer.
It is a Unix time that `Progress` brings to every server's disk, that reports bring back to a
proposer that lacks it, and that a decision passes to the next height. The earliest counts. A wrong
clock changes only the length of the wait.
See journal/decisions/target-participation.md.
"""

import math

from tallynet.formatting import format_count, format_duration
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.records.serialization import decode_value, encode_value

_QUORUM_TIME_KEY = Key(Table.QUORUM_TIME, 0)


class ParticipationTarget:
    def __init__(self, environment: Environment, disk: Disk, epoch: Epoch) -> None:
        settings, registry = epoch.settings, epoch.registry
        self._clock = environment.clock
        self._timeout_seconds = settings.target_timeout_seconds
        self._sync_delay_seconds = environment.identity.timing.ping_interval_seconds
        self._disk = disk
        self._epoch = epoch
        self.vote_count = registry.compute_target(settings)
        self._deadline = math.inf
        self._stored_time: float | None = None
        self.quorum_time = epoch.earlier_quorum_time  # a Unix time
        if (row := disk.read_row(_QUORUM_TIME_KEY)) is not None:
            round_number, time = decode_value(row, tuple[int, float])
            self._stored_time = time if round_number == epoch.round_number else None
            self.adopt_quorum_time(self._stored_time)

    @property
    def quorum_age_seconds(self) -> float:
        if self.quorum_time is None:
            return 0.0
        return max(0.0, self._clock.read_unix_time() - self.quorum_time)

    def adopt_quorum_time(self, time: float | None) -> None:
        if time is not None and (self.quorum_time is None or time < self.quorum_time):
            self.quorum_time = time

    def store_quorum_time(self, time: float | None) -> None:
        """Adopt `time`, and write the earliest one to the disk.

        The fsync is delayed, so that it does not precede that of a closing entry or of a proposal.
        """
        self.adopt_quorum_time(time)
        if time is not None and self.quorum_time != self._stored_time:
            self._stored_time = self.quorum_time
            row = encode_value((self._epoch.round_number, self.quorum_time))
            self._disk.write_row(_QUORUM_TIME_KEY, row)
            self._clock.call_at(self._clock.now + self._sync_delay_seconds, self._disk.request_sync)

    def record_quorum(self) -> None:
        self.store_quorum_time(self._clock.read_unix_time())

    def check_target(self, vote_count: int) -> bool:
        """Return whether the wait is over for a round whose `vote_count` is a quorum."""
        if vote_count >= self.vote_count:
            return True
        remaining_seconds = self._timeout_seconds - self.quorum_age_seconds
        self._deadline = min(self._deadline, self._clock.now + remaining_seconds)
        return self._clock.check_deadline(self._deadline)

    def describe_shortfall(self, vote_count: int) -> str:
        peers = format_count(len(self._epoch.registry.members), "peer")
        timeout = format_duration(self._timeout_seconds)
        return (
            f"{vote_count:,} of {peers} have voted; the round stays open for "
            f"{self.vote_count:,}, at most {timeout} after its quorum"
        )
