"""A running voter that votes late is counted under random takeovers, checkpoints and aborts."""

from random import Random

import pytest

from tallynet.simulation.bounds import FaultBounds
from tallynet.simulation.late_voter import LateVoter
from tests.simulation.support import start_fleet

ROUND_COUNT, TIMEOUT_SECONDS = 3, 150


@pytest.mark.parametrize("seed", [2, 28, 36, 37, 55])
def test_late_voter_is_counted(seed):
    random = Random(seed)
    server_count, holder_count = random.choice([(5, 96), (7, 96), (10, 96), (14, 7), (30, 10)])
    phone_count, outbound_only_count = random.choice([(2, 0), (0, 3), (2, 2)])
    simulation, _, _ = start_fleet(
        server_count, phone_count, outbound_only_count, seed=seed, holders_per_cell=holder_count
    )
    for _ in range(ROUND_COUNT):
        LateVoter(simulation, FaultBounds(simulation), TIMEOUT_SECONDS).run_round()

    assert simulation.last_final_round == ROUND_COUNT
