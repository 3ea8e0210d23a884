"""An absent phone leaves the quorum's count and returns by itself; no minority expires the rest."""

import pytest
from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.genesis import Removal
from tallynet.protocol.records.phone_changes import PhoneChanges
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.replication.phone_checks import check_phone_changes
from tallynet.runtime.api.diagnosis import REMEDIES
from tallynet.simulation.scenario import build_member
from tests.simulation.support import (
    FIXED_RATES,
    TIMEOUT_SECONDS,
    admit_votes,
    get_status,
    record_order,
    run_round,
    start_fleet,
    start_network,
    start_peers,
    submit_votes,
)

SERVER_COUNT, PHONE_COUNT, ROUND_COUNT = 4, 16, 2


def start_with_absent_phones(absent_count, expire_after_rounds=ROUND_COUNT):
    """Return the simulation, the running peers and the stopped phones."""
    simulation, servers, phones = start_fleet(
        SERVER_COUNT,
        PHONE_COUNT,
        expire_after_rounds=expire_after_rounds,
        straggler_timeout_seconds=2.0,
    )
    simulation.stop_peers(phones[-absent_count:])
    return simulation, servers + phones[:-absent_count], phones[-absent_count:]


def run_rounds(simulation, voters, round_count):
    """Return the phones that each round has expired."""
    expired = []
    for _ in range(round_count):
        simulation.scheduler.advance_time(5)
        run_round(simulation, voters)
        expired.append(list(simulation.chain.finals[simulation.last_final_round].expired_phones))
    return expired


def test_absent_phone_expires_and_returns_with_its_index():
    simulation, running, (phone,) = start_with_absent_phones(1)

    assert run_rounds(simulation, running, ROUND_COUNT + 1) == [[], [], [phone]]
    assert get_status(simulation, 0).registered_count == len(running)

    start_peers(simulation, [phone])
    admit_votes(simulation, [phone])
    assert get_status(simulation, 0).registered_count == len(running) + 1
    assert phone in run_round(simulation, running).counted
    simulation.stop_peers([phone])
    assert run_rounds(simulation, running, ROUND_COUNT + 1) == [[], [], [phone]]


def test_first_registration_of_a_round_does_not_wait_for_the_spacing_of_checkpoints():
    members = [build_member(i, is_intermittent=i >= SERVER_COUNT) for i in range(20)]
    simulation = start_network(
        members, FIXED_RATES, expire_after_rounds=ROUND_COUNT, straggler_timeout_seconds=2.0
    )
    *running, phone = range(20)
    simulation.stop_peers([phone])
    assert run_rounds(simulation, running, ROUND_COUNT + 1)[-1] == [phone]
    admit_votes(simulation, running[:1])

    simulation.start_peers([phone])
    submit_votes(simulation, [phone])
    simulation.wait_until(
        lambda: get_status(simulation, 0).registered_count == len(members),
        FIXED_RATES.checkpoint_delay_seconds / 2,
        "the registration",
    )


def test_round_that_waits_for_its_target_registers_a_returning_phone():
    """hang-711. With the quorum, the votes of the servers counted as a burst in transit."""
    simulation, servers, (*phones, sleeping, expired) = start_fleet(
        SERVER_COUNT,
        4,
        expire_after_rounds=ROUND_COUNT,
        straggler_timeout_seconds=2.0,
        target_participation_percent=85,
    )
    simulation.stop_peers([expired])
    assert run_rounds(simulation, [*servers, *phones, sleeping], ROUND_COUNT + 1)[-1] == [expired]
    simulation.stop_peers([phones[1], sleeping])
    admit_votes(simulation, [*servers, phones[0]])
    assert get_status(simulation, 0).last_final_round == ROUND_COUNT + 1

    simulation.start_peers([expired])

    simulation.wait_until(
        lambda: expired in simulation.chain.epoch.registry.members,
        FIXED_RATES.checkpoint_delay_seconds / 2,
        "the registration",
    )


def test_no_phone_expires_with_a_setting_of_zero():
    simulation, running, _ = start_with_absent_phones(1, expire_after_rounds=0)

    assert not any(run_rounds(simulation, running, ROUND_COUNT + 2))


def test_phone_that_only_confirms_does_not_expire():
    simulation, running, (phone,) = start_with_absent_phones(1)
    start_peers(simulation, [phone])

    assert not any(run_rounds(simulation, running, ROUND_COUNT + 2))


def test_wiped_gateways_report_no_phone_until_they_have_seen_a_whole_window():
    simulation, running, (phone,) = start_with_absent_phones(1)
    run_rounds(simulation, running, 1)
    for server in (0, 1):
        simulation.wipe_peer(server)
        start_peers(simulation, [server])
        simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    assert run_rounds(simulation, running, ROUND_COUNT + 1) == [[], [], [phone]]


def test_removed_phone_does_not_return_from_its_expiry():
    simulation, running, (phone,) = start_with_absent_phones(1)
    run_rounds(simulation, running, ROUND_COUNT + 1)
    process = simulation.nodes[0].process
    removal = simulation.sign_change(Removal(phone))
    process.call_peer(process.peer.requests.submit_removals, [removal])
    process.request_flush()
    simulation.wait_until(
        lambda: phone in simulation.chain.epoch.registry.removed, TIMEOUT_SECONDS, "the removal"
    )

    simulation.start_peers([phone])
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    assert get_status(simulation, phone).cause == "removed"
    assert simulation.chain.epoch.registry.find_member(phone) is None


def test_many_absent_phones_expire_in_steps_that_leave_a_majority():
    simulation, running, absent = start_with_absent_phones(8)

    steps = [phones for phones in run_rounds(simulation, running, 10) if phones]

    assert len(steps) > 2
    assert [phone for phones in steps for phone in phones] == absent


def test_round_that_lowers_the_quorum_expires_no_more_phones_than_the_new_quorum_allows():
    simulation, servers, phones = start_fleet(
        4, 36, expire_after_rounds=ROUND_COUNT, quorum_percent=75, straggler_timeout_seconds=2.0
    )
    simulation.stop_peers(phones[-10:])
    running = servers + phones[:-10]
    run_rounds(simulation, running, ROUND_COUNT)
    record_order(simulation, quorum_percent=60)

    (expired,) = run_rounds(simulation, running, 1)

    assert simulation.chain.epoch.settings.quorum_percent == 60
    assert len(expired) == 6  # 60% of the other 34 are 21, the smallest majority of 40


def test_cut_off_servers_and_their_phones_expire_nobody_else():
    """They have the votes from before the cut, and the other phones are due to expire."""
    simulation, running, absent = start_with_absent_phones(8)
    run_rounds(simulation, running, ROUND_COUNT)
    simulation.scheduler.advance_time(5)
    minority, others = running[:10], running[10:]
    admit_votes(simulation, others)
    cut = simulation.cut_off_peers(minority)
    simulation.start_peers(absent)

    submit_votes(simulation, minority)
    simulation.scheduler.advance_time(10 * TIMEOUT_SECONDS)

    decision = simulation.chain.finals[ROUND_COUNT + 1]
    assert 2 * len(minority) > len(simulation.nodes) - len(decision.expired_phones)
    assert simulation.confirmations.last_confirmed_round == ROUND_COUNT
    simulation.network.remove_cut(cut)
    simulation.wait_for_catch_up(list(simulation.nodes), TIMEOUT_SECONDS)
    assert get_status(simulation, 0).registered_count == len(simulation.nodes)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        (PhoneChanges({}, PeerSet.from_indices([0])), "a participant, or a peer that is no phone"),
        (PhoneChanges({}, PeerSet.from_indices([5])), "a participant, or a peer that is no phone"),
        (PhoneChanges({}, PeerSet.from_range(12, 20)), "a minority would be a quorum"),
        (PhoneChanges({5: b"\4" * 65}, PeerSet.from_indices([])), "is expired or lacks a key"),
    ],
)
def test_acceptor_refuses_invalid_phone_changes(changes, message):
    simulation, running, _ = start_with_absent_phones(8)
    run_rounds(simulation, running, ROUND_COUNT + 1)
    decision = simulation.chain.finals[ROUND_COUNT + 1]
    epoch = simulation.chain.get_epoch(decision.height)

    check_phone_changes(epoch, decision, 60)
    with pytest.raises(RemoteProtocolError, match=message):
        check_phone_changes(epoch, replace(decision, phones=changes), 60)


def test_status_names_the_command_when_too_many_phones_have_vanished():
    simulation, running, _ = start_with_absent_phones(9)
    admit_votes(simulation, running)
    simulation.scheduler.advance_time(TIMEOUT_SECONDS)

    status = get_status(simulation, 0)

    assert status.cause == "waiting_for_intermittent_peers"
    assert "tallynet membership revoke --confirm-loss" in REMEDIES[status.cause]


@pytest.mark.parametrize("is_non_voting", [False, True])
def test_round_waits_only_for_servers_that_vote(is_non_voting):
    members = [build_member(index, is_intermittent=index >= 4) for index in range(12)]
    members[:4] = [replace(member, is_non_voting=is_non_voting) for member in members[:4]]
    simulation = start_network(members, FIXED_RATES, target_participation_percent=70)
    status = get_status(simulation, 0)
    assert (status.progress.quorum, status.target_vote_count) == (8, 8 if is_non_voting else 9)

    admit_votes(simulation, range(4, 12))
    simulation.scheduler.advance_time(5)

    assert simulation.last_final_round == is_non_voting
