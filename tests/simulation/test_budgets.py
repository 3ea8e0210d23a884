"""Checkpoints that record a final round's sum have a budget too."""

import pytest

from tallynet.simulation.budgets import enforce_budgets
from tallynet.simulation.violation import ViolationError
from tests.simulation.support import TIMEOUT_SECONDS, run_round, start_network


def test_second_checkpoint_for_the_sum_of_a_round_exceeds_the_budget():
    simulation = start_network(3)
    chain = simulation.chain
    with enforce_budgets(simulation, max_abort_count=0):
        run_round(simulation, range(3))
        simulation.wait_until(lambda: chain.decisions[-1].stored, TIMEOUT_SECONDS, "the sum")

    with (
        pytest.raises(ViolationError, match="1 aborts and checkpoints"),
        enforce_budgets(simulation, max_abort_count=0),
    ):
        chain.decisions.append(chain.decisions[-1])
