"""The phones for whose votes the round waits, because gateways report that they are running."""

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.gateway import RunningPhones


class RunningPhoneReports:
    def __init__(self, environment: Environment, epoch: Epoch) -> None:
        self._clock = environment.clock
        self._timing = environment.identity.timing
        self._phones = epoch.registry.phones
        self._reports: dict[int, tuple[PeerSet, float]] = {}  # by gateway, with its expiry

    def handle_report(self, sender: int, report: RunningPhones) -> None:
        self._reports[sender] = (
            report.phones,
            self._clock.now + self._timing.outage_timeout_seconds,
        )
        self._clock.schedule_check(self._clock.now)

    def find_missing_phones(self, admitted: PeerSet) -> PeerSet:
        running = NO_PEERS
        for phones, expiry in self._reports.values():
            if not self._clock.check_deadline(expiry):
                running |= phones
        return running and (running & self._phones) - admitted
