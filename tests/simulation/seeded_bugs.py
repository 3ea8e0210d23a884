"""Protocol bugs, each at one or more fault points."""

from collections.abc import Callable
from dataclasses import dataclass

from tallynet.consensus import quorum
from tallynet.consensus.leader import Leader
from tallynet.consensus.quorum import QuorumRule
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.client_requests import ClientRequests
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.placement import layout
from tallynet.protocol.records.cell_log import CellState
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.replication import acceptors
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.holder.receipt_reporter import ReceiptReporter
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.roles.leader.dispersal_tracker import DispersalTracker
from tallynet.protocol.roles.proposer.proposer import Proposer
from tallynet.protocol.roles.voter.voter import Voter
from tallynet.protocol.services.tallying import task_output, task_runner
from tallynet.simulation.scenario import Fault, Scenario
from tallynet.tally import codec
from tests.simulation import mistakes
from tests.simulation.fault_points import FaultPoint


@dataclass(frozen=True)
class SeededBug:
    expected_checks: set[str]
    fault_points: list[FaultPoint]
    # Selects the seeds to run, for a bug that few of all seeds expose.
    is_relevant: Callable[[Scenario], bool] = lambda _: True


def is_split_history(scenario: Scenario) -> bool:
    is_odd_size = len(scenario.genesis.members) in (3, 5)
    return is_odd_size and list(scenario.fault_weights) == [Fault.SPLIT_HISTORY]


def has_stalled_voters(scenario: Scenario) -> bool:
    """The cell admits a vote without the disk of a voter that is not a holder."""
    faults, members = scenario.fault_weights, scenario.genesis.members
    is_frequent = len(faults) <= 5 and scenario.fault_interval_seconds <= 3
    is_triggered = Fault.STALL_DISK in faults and scenario.trigger_probability > 0
    has_non_holder = any(not item.accepts_inbound or 0 < item.uplink_kbps < 512 for item in members)
    return is_frequent and is_triggered and has_non_holder and len(members) >= 3


def is_small_and_calm(scenario: Scenario) -> bool:
    is_small = 2 <= len(scenario.genesis.members) <= 4 and scenario.max_latency_seconds == 0.02
    return is_small and scenario.is_fault_free


def has_late_votes(scenario: Scenario) -> bool:
    is_timeout_short = scenario.genesis.settings.straggler_timeout_seconds < 5
    return is_timeout_short and scenario.workload.max_vote_delay_seconds > 5


def has_wiped_phones(scenario: Scenario) -> bool:
    """A wiped server causes a checkpoint, after which its first vector is listed."""
    is_frequent = Fault.WIPE in scenario.fault_weights and len(scenario.fault_weights) <= 4
    return is_frequent and not all(member.is_dialable for member in scenario.genesis.members)


def has_duels(scenario: Scenario) -> bool:
    return Fault.DUEL in scenario.fault_weights and len(scenario.fault_weights) <= 4


def has_cohort_minimum(scenario: Scenario) -> bool:
    cohorts = {member.cohort for member in scenario.genesis.members}
    return len(cohorts) > 1 and scenario.genesis.settings.cohort_minimum_percent > 50


def has_sleeping_majority(scenario: Scenario) -> bool:
    members = scenario.genesis.members
    return 2 * sum(member.is_intermittent for member in members) > len(members)


def has_three_acceptors_and_sleep(scenario: Scenario) -> bool:
    acceptor_count = sum(not member.is_intermittent for member in scenario.genesis.members)
    return acceptor_count == 3 and scenario.sleep.day_seconds > 0


def list_combine_points(wrapper):
    return [FaultPoint(module, "combine_inputs", wrapper) for module in (task_output, task_runner)]


_FORK_CHECKS = {"one_decision", "one_closed_set", "one_admission", "closed_set"}

SEEDED_BUGS = {
    "acceptor_replies_before_fsync": SeededBug(
        {"durability", "quorum"},
        [FaultPoint(DurableAcceptor, "handle_request", mistakes.skip_fsync)],
    ),
    "holder_sends_receipts_before_fsync": SeededBug(
        {"durability"},
        [FaultPoint(ReceiptReporter, "_send_receipts", mistakes.skip_fsync)],
    ),
    "vote_is_acknowledged_before_fsync": SeededBug(
        {"durability"},
        [FaultPoint(Voter, "_check_vote", mistakes.acknowledge_before_fsync)],
        has_stalled_voters,
    ),
    "vote_is_acknowledged_before_commit": SeededBug(
        {"durability"},
        [FaultPoint(CellLeader, "_get_committed", mistakes.take_proposed_for_committed)],
    ),
    "vote_is_admitted_with_too_few_fragments": SeededBug(
        {"durability"},
        [FaultPoint(DispersalTracker, "_check_vote", mistakes.require_only_the_slices)],
    ),
    "vote_is_admitted_after_close": SeededBug(
        {"durability", *_FORK_CHECKS},
        [
            FaultPoint(CellState, "apply_entry", mistakes.apply_entry_after_close),
            FaultPoint(CellLeader, "_propose_entry", mistakes.propose_entry_after_close),
        ],
        has_late_votes,
    ),
    "other_vector_is_acknowledged": SeededBug(
        {"one_admission", "durability"},
        [FaultPoint(Voter, "_check_vote", mistakes.acknowledge_any_saved_vector)],
        has_wiped_phones,
    ),
    "partial_tally_is_added_twice": SeededBug(
        {"exact_tally"},
        list_combine_points(mistakes.merge_first_input_twice),
    ),
    "averaged_probes_take_the_plurality": SeededBug(
        {"exact_tally"},
        list_combine_points(mistakes.combine_with_settings(first_averaged_probe=None)),
        lambda scenario: scenario.genesis.settings.averaged_probe_count > 0,
    ),
    "minimum_label_votes_is_one_too_low": SeededBug(
        {"exact_tally"},
        list_combine_points(mistakes.combine_with_settings(minimum_label_votes=2)),
        lambda scenario: scenario.genesis.settings.minimum_label_votes == 3,
    ),
    "quorum_is_one_too_low": SeededBug(
        {"quorum"},
        [FaultPoint(Registry, "compute_quorum", mistakes.lower_quorum)],
        has_late_votes,
    ),
    "quorum_of_votes_counts_only_acceptors": SeededBug(
        {"quorum"},
        [FaultPoint(Registry, "compute_quorum", mistakes.count_only_acceptors)],
        has_sleeping_majority,
    ),
    "always_on_peer_is_no_acceptor": SeededBug(
        {"quorum"},
        [FaultPoint(layout, "build_fleet_rule", mistakes.keep_one_acceptor)],
        has_three_acceptors_and_sleep,
    ),
    "gateway_signs_a_round_as_final_before_its_confirmations": SeededBug(
        {"minority"},
        [
            FaultPoint(ChainView, "get_status", mistakes.take_decided_for_final),
            FaultPoint(ChainView, "find_result", mistakes.take_decided_for_final),
        ],
        has_sleeping_majority,
    ),
    "vote_is_taken_before_its_round_opens": SeededBug(
        {"order"},
        [FaultPoint(ClientRequests, "submit_vote", mistakes.take_vote_of_later_round)],
        has_sleeping_majority,
    ),
    "cohort_minimum_is_ignored": SeededBug(
        {"quorum"},
        [FaultPoint(Registry, "describe_shortfall", mistakes.ignore_cohort_minimum)],
        lambda scenario: has_cohort_minimum(scenario) and has_late_votes(scenario),
    ),
    "half_of_the_members_is_a_majority": SeededBug(
        {"durability", *_FORK_CHECKS},
        [FaultPoint(quorum, "count_required_members", mistakes.ignore_undetected_rollback)],
    ),
    "rolled_back_disk_is_trusted": SeededBug(
        _FORK_CHECKS,
        [FaultPoint(quorum, "count_required_members", mistakes.ignore_restarts)],
        is_split_history,
    ),
    "wiped_member_is_counted": SeededBug(
        _FORK_CHECKS,
        [FaultPoint(QuorumRule, "is_quorum", mistakes.ignore_wipes)],
        is_split_history,
    ),
    "empty_disk_is_taken_for_a_new_one": SeededBug(
        {"acceptor_status"},
        [FaultPoint(Freshness, "__init__", mistakes.trust_empty_disk)],
    ),
    "process_is_fresh_one_height_early": SeededBug(
        {"acceptor_status"},
        [FaultPoint(Freshness, "get_acceptor_status", mistakes.become_fresh_early)],
    ),
    "process_is_confirmed_without_a_poll": SeededBug(
        {"catch_up", "acceptor_status"},
        [FaultPoint(Proposer, "handle_freshness_request", mistakes.confirm_without_poll)],
    ),
    "leader_ignores_accepted_logs": SeededBug(
        _FORK_CHECKS,
        [FaultPoint(Leader, "handle_reply", mistakes.forget_promises)],
        is_split_history,
    ),
    "proposer_replaces_an_accepted_decision": SeededBug(
        {"one_decision", "catch_up"},
        [FaultPoint(Proposer, "_handle_reply", mistakes.drop_accepted_logs)],
        is_split_history,
    ),
    "acceptor_breaks_its_promise": SeededBug(
        {"durability", *_FORK_CHECKS},
        [FaultPoint(acceptors, "apply_request", mistakes.accept_lower_ballot)],
        has_duels,
    ),
    "compressor_loses_the_last_probe": SeededBug(
        {"exact_tally", "liveness"},
        [FaultPoint(codec, "encode_delta", mistakes.clear_last_probe)],
        lambda scenario: scenario.genesis.settings.probe_count > 100,
    ),
    "released_votes_are_not_recovered": SeededBug(
        {"recovery"},
        [FaultPoint(ReleasedVotes, "_is_complete", lambda *_: False)],
    ),
    "each_ping_is_returned": SeededBug(
        {"budget"},
        [FaultPoint(FailureDetector, "handle_ping", mistakes.return_ping)],
        is_small_and_calm,
    ),
    "pings_of_a_long_round_never_slow_down": SeededBug(
        {"quiet_round"},
        [
            FaultPoint(
                Timing, "compute_ping_interval", lambda original, timing, _: original(timing, 0)
            )
        ],
        lambda scenario: has_three_acceptors_and_sleep(scenario) and scenario.is_fault_free,
    ),
    "requests_are_never_repeated": SeededBug(
        {"liveness"},
        [FaultPoint(PendingRequest, "is_due", mistakes.never_repeat)],
    ),
}
