"""Repair pauses for the time in which it can have used a link, and not for round trips."""

from tallynet.protocol.genesis import Settings
from tallynet.protocol.messages.blobs import BlobRequest
from tallynet.protocol.services.blobs.service import MAX_ACTIVE_SEARCH_COUNT
from tallynet.simulation.link import LinkClass
from tallynet.simulation.phases import REPAIR_TIMEOUT_SECONDS
from tallynet.simulation.redundancy import check_redundancy, wait_for_shares
from tallynet.simulation.scenario import Scenario, build_genesis, build_member
from tallynet.simulation.simulation import Simulation
from tests.simulation.support import (
    FIXED_RATES,
    PROBE_COUNT,
    PROMPT_CHANGES,
    TIMEOUT_SECONDS,
    admit_votes,
    count_sent_messages,
    join_peers,
    request_checkpoint,
    run_round,
    start_network,
    start_peers,
)


def test_long_round_trips_leave_a_repair_within_the_liveness_limit():
    settings = Settings(probe_count=PROBE_COUNT, class_count=5)
    genesis = build_genesis(settings, map(build_member, range(4)))
    links = (LinkClass(1, 128, 512, 250),)  # a round trip takes 1 s
    simulation = Simulation(Scenario(seed=0, genesis=genesis, links=links, timing=FIXED_RATES))
    start_peers(simulation, range(4))
    for _ in range(25):
        run_round(simulation, range(4))
    simulation.wipe_peer(3)
    start_peers(simulation, [3])

    wait_for_shares(simulation, REPAIR_TIMEOUT_SECONDS)
    check_redundancy(simulation)


def test_new_keeper_fetches_a_small_tally_with_few_requests():
    """hang-630: a round with a checkpoint has a blob for each part of its SUM stage."""
    simulation = start_network(4, PROMPT_CHANGES, probe_count=2_000)
    admit_votes(simulation, [0])
    request_checkpoint(simulation)
    run_round(simulation, range(4))
    wait_for_shares(simulation, TIMEOUT_SECONDS)
    counts = count_sent_messages(simulation)

    join_peers(simulation, 1)
    wait_for_shares(simulation, TIMEOUT_SECONDS)

    assert counts[BlobRequest] <= MAX_ACTIVE_SEARCH_COUNT
