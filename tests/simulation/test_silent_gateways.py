"""A round awaits the running phone of a silent gateway, also with a second fault."""

import pytest

from tallynet.protocol.roles.gateway.answers import RefusalError
from tests.simulation.late_voters import assert_vote_counts, start_with_late_voter
from tests.simulation.support import (
    TIMEOUT_SECONDS,
    admit_votes,
    cut_links,
    get_status,
    run_round,
    start_fleet,
    start_peers,
)


def cut_off_gateway(simulation, voter, companion_offset):
    """Cut off the phone's gateway together with another server. Return the remaining servers."""
    gateway = simulation.nodes[voter].process.phone.list_gateways()[0]
    servers = sorted(set(range(voter)) - {gateway})
    cut_links(simulation, [gateway, servers.pop(companion_offset)], servers)
    return servers


@pytest.mark.parametrize("cut_seconds", [2, 30])
@pytest.mark.parametrize("companion_offset", range(8))
def test_round_waits_for_the_phone_of_two_servers_that_are_cut_off_together(
    companion_offset, cut_seconds
):
    simulation, voter = start_with_late_voter("phone")
    servers = cut_off_gateway(simulation, voter, companion_offset)
    simulation.scheduler.advance_time(cut_seconds)
    admit_votes(simulation, servers)

    assert_vote_counts(simulation, voter, 20)


@pytest.mark.parametrize("companion_offset", range(8))
def test_next_round_waits_for_the_phone_of_two_servers_that_are_cut_off_together(companion_offset):
    simulation, voter = start_with_late_voter("phone", straggler_timeout_seconds=120)
    admit_votes(simulation, [voter])
    servers = cut_off_gateway(simulation, voter, companion_offset)
    admit_votes(simulation, servers)
    simulation.wait_for_round(1, TIMEOUT_SECONDS)
    simulation.wait_for_catch_up(servers, TIMEOUT_SECONDS)
    admit_votes(simulation, servers)

    assert_vote_counts(simulation, voter, 60)


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("paused_count", [1, 2])
@pytest.mark.parametrize("departure", ["exit", "refusal"])
def test_round_waits_for_a_phone_that_turns_to_gateways_which_have_long_been_paused(
    departure, paused_count, is_resumed, monkeypatch
):
    """record-3. Each handshake takes the phone 15 s."""
    simulation, voter = start_with_late_voter("phone", straggler_timeout_seconds=60)
    phone, status = simulation.nodes[voter].process.phone, get_status(simulation, 0)
    gateway = phone.list_gateways()[0]
    assert gateway not in (status.proposer, status.cell_leader)
    paused = sorted(set(range(voter)) - {gateway, status.proposer, status.cell_leader})
    paused = paused[:paused_count]
    for server in paused:
        simulation.nodes[server].process.pause()
    simulation.scheduler.advance_time(100)
    admit_votes(simulation, set(range(voter)) - set(paused))
    simulation.scheduler.advance_time(2)
    urls = [phone.phone.state.server_list.find_server(server).url for server in paused]
    select_url = phone.random.choice
    monkeypatch.setattr(phone.random, "choice", lambda items: (urls or [select_url(items)]).pop())

    def refuse_once(*_):
        if len(urls) == paused_count:
            raise RefusalError("unavailable", "a test")

    if departure == "exit":
        simulation.stop_peers([gateway])
    else:
        presence = simulation.nodes[gateway].process.peer.gateway._presence
        monkeypatch.setattr(presence, "_check_isolation", refuse_once)
    simulation.scheduler.advance_time(15 * paused_count - 0.5)
    for server in paused * is_resumed:
        simulation.nodes[server].process.resume()

    assert_vote_counts(simulation, voter, 12)
    assert not urls


@pytest.mark.parametrize(
    ("target_offset", "wait_seconds", "departure"),
    [*((offset, 2, "exit") for offset in range(5)), (2, 640, "exit"), (2, 640, "refusal")],
)
def test_round_waits_for_a_phone_that_turns_to_a_gateway_which_has_just_been_cut_off(
    target_offset, wait_seconds, departure, monkeypatch
):
    """vote-179. Its last report is empty, and it grants leases until it notices the cut.

    retest9-2. After 640 s, the proposer's ping interval exceeds the phone's lease.
    """
    timeout_seconds = 120 if wait_seconds < 120 else 1800
    simulation, voter = start_with_late_voter("phone", straggler_timeout_seconds=timeout_seconds)
    phone, status = simulation.nodes[voter].process.phone, get_status(simulation, 0)
    gateway = phone.list_gateways()[0]
    assert gateway not in (status.proposer, status.cell_leader)
    admit_votes(simulation, range(voter))
    simulation.scheduler.advance_time(wait_seconds)
    others = sorted(set(range(voter)) - {gateway, status.proposer, status.cell_leader})
    target, companion = others[target_offset : target_offset + 2]
    isolated = {target, companion}
    cut_links(simulation, isolated, set(range(voter)) - isolated)
    urls, select_url = [phone.phone.state.server_list.find_server(target).url], phone.random.choice
    monkeypatch.setattr(phone.random, "choice", lambda items: (urls or [select_url(items)]).pop())

    def refuse_once(*_):
        if urls:
            raise RefusalError("unavailable", "a test")

    if departure == "exit":
        simulation.stop_peers([gateway])
    else:
        presence = simulation.nodes[gateway].process.peer.gateway._presence
        monkeypatch.setattr(presence, "_check_isolation", refuse_once)
    simulation.scheduler.advance_time(1 if departure == "exit" else 5)
    assert not urls

    assert_vote_counts(simulation, voter, 50)


def test_stopped_phone_delays_a_long_wait_only_by_its_lease_and_one_ping():
    simulation, voter = start_with_late_voter("phone", straggler_timeout_seconds=1800)
    admit_votes(simulation, range(voter))
    simulation.scheduler.advance_time(300)
    simulation.stop_peers([voter])

    simulation.wait_for_round(1, 13)


def test_votes_of_other_phones_do_not_extend_the_wait_for_a_stopped_phone():
    simulation, servers, (stopped, *phones) = start_fleet(9, 7, straggler_timeout_seconds=300)
    status = get_status(simulation, 0)
    paused = max(set(servers) - {status.proposer, status.cell_leader})
    simulation.nodes[paused].process.pause()
    simulation.scheduler.advance_time(100)
    admit_votes(simulation, [*(set(servers) - {paused}), *phones[:2]])
    simulation.scheduler.advance_time(100)
    simulation.stop_peers([stopped])
    for phone in phones[2:]:
        simulation.scheduler.advance_time(12)
        admit_votes(simulation, [phone])

    simulation.wait_for_round(1, 8)


@pytest.mark.parametrize("companion_offset", [2, 4, 6])
@pytest.mark.parametrize("timeout_seconds", [5, 30])
@pytest.mark.parametrize("proposer_fault", ["restart", "cut"])
def test_proposer_without_a_report_waits_for_the_phone_of_a_silent_gateway(
    proposer_fault, timeout_seconds, companion_offset
):
    """retest-4."""
    simulation, voter = start_with_late_voter("phone", straggler_timeout_seconds=timeout_seconds)
    phone, proposer = simulation.nodes[voter].process.phone, get_status(simulation, 0).proposer
    if proposer_fault == "cut":
        phone.phone.hints.last_url = phone.phone.state.server_list.find_server(proposer).url
        simulation.scheduler.advance_time(20)
        assert phone.list_gateways()[0] == proposer
    servers = cut_off_gateway(simulation, voter, companion_offset)
    simulation.scheduler.advance_time(2)
    if proposer_fault == "restart":
        assert proposer in servers
        simulation.stop_peers([proposer])
        start_peers(simulation, [proposer])
    admit_votes(simulation, servers)

    assert_vote_counts(simulation, voter, timeout_seconds - 2)


def test_gateway_that_the_proposer_has_never_heard_delays_no_later_round():
    """retest-33."""
    simulation, voter = start_with_late_voter(
        "phone", straggler_timeout_seconds=5, expire_after_rounds=0
    )
    status, servers = get_status(simulation, 0), range(voter)
    gateway = min(set(servers) - {status.proposer, status.cell_leader})
    simulation.stop_peers([voter, *servers])
    cut_links(simulation, [status.proposer], [gateway])
    start_peers(simulation, servers)
    for _ in range(3):
        run_round(simulation, servers)
        simulation.scheduler.advance_time(40)
    start_time = simulation.scheduler.now

    run_round(simulation, servers)

    assert get_status(simulation, 0).proposer == status.proposer
    assert simulation.scheduler.now - start_time < 20
