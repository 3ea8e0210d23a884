"""What a running phone knows in memory ends with the chain that a recovery has abandoned."""

from tests.simulation.support import TIMEOUT_SECONDS, abort_attempt, run_round, start_fleet


def test_attempt_of_the_abandoned_chain_is_forgotten():
    """history-8."""
    simulation, servers, (phone,) = start_fleet(5, 1)
    abort_attempt(simulation)
    simulation.scheduler.advance_time(30)
    running = simulation.nodes[phone].process.peer.phone
    assert running.attempt == 2

    running.state.discard_rounds(1)

    assert (running.attempt, running.is_ready) == (1, False)
    simulation.wait_for_catch_up([phone], TIMEOUT_SECONDS)
    run_round(simulation, [*servers, phone])


def test_phone_compares_its_result_after_it_has_lost_all_gateways():
    simulation, servers, (phone,) = start_fleet(5, 1)
    run_round(simulation, [*servers, phone])
    simulation.scheduler.advance_time(30)
    running = simulation.nodes[phone].process.peer.phone
    simulation.stop_peers(servers)
    running.state.final_result, running.state.hash_prefixes[1] = None, b"other"

    simulation.start_peers(servers)

    simulation.wait_until(lambda: running.refusal, TIMEOUT_SECONDS, "the refusal")
    assert running.refusal.code == "other_result"
