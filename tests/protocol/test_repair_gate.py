"""A repair's wait is bounded across rounds, and rounds with pauses keep the link."""

from collections import Counter
from unittest.mock import Mock

from tallynet.protocol.chain.transfer_gate import RepairGate, RoundPhase
from tallynet.protocol.environment.timing import Timing

IDLE, VOTING, CLOSING = RoundPhase


class GateDriver:
    """Each phase lasts one second. The `TransferGate` never reaches its own bound."""

    def __init__(self):
        self.phase, self.clock = IDLE, Mock(now=0.0)
        environment = Mock(clock=self.clock, identity=Mock(timing=Timing()))
        gate = Mock(check_gate=lambda blocking_phase=VOTING: self.phase < blocking_phase)
        self.gate = RepairGate(environment, gate)

    def count_open_phases(self, phases, has_work=True):
        counts = Counter()
        for self.phase in phases:
            self.gate.update_balance(has_work)
            counts[self.phase] += self.gate.check_gate()
            self.clock.now += 1
        return +counts


def test_repair_yields_to_every_round_if_the_link_is_idle_half_of_the_time():
    phases = [VOTING, CLOSING, IDLE, IDLE] * 100
    assert GateDriver().count_open_phases(phases) == {IDLE: 200}


def test_short_idle_phases_do_not_restart_the_wait():
    driver, phases = GateDriver(), [IDLE, *[VOTING] * 2, *[CLOSING] * 7]
    assert driver.count_open_phases(phases * 3) == {IDLE: 3}
    assert driver.count_open_phases(phases * 4).keys() == {IDLE, VOTING}
    driver.count_open_phases(phases)
    assert driver.count_open_phases(phases) == Counter(phases)

    driver.count_open_phases([IDLE], has_work=False)
    assert driver.count_open_phases(phases) == {IDLE: 1}
