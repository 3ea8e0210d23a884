"""Protocol bugs, each as a patch to the source of one or more production functions."""

from collections.abc import Callable
from dataclasses import dataclass

from tallynet.consensus.acceptor import apply_request
from tallynet.consensus.leader import Leader
from tallynet.consensus.quorum import QuorumRule, count_required_members
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.client_requests import ClientRequests
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.placement.layout import Layout
from tallynet.protocol.records.cell_log import CellState
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.gateway.chain_view import ChainView
from tallynet.protocol.roles.holder.receipt_reporter import ReceiptReporter
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.roles.leader.dispersal_tracker import DispersalTracker
from tallynet.protocol.roles.proposer.proposer import Proposer
from tallynet.protocol.roles.voter.voter import Voter
from tallynet.protocol.services.tallying.task_output import combine_inputs
from tallynet.simulation.scenario import Fault, Scenario
from tallynet.tally.codec import VectorCodec
from tests.simulation.patches import Patch


@dataclass(frozen=True)
class SeededBug:
    expected_checks: set[str]
    patches: list[Patch]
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


_FORK_CHECKS = {"one_decision", "one_closed_set", "one_admission", "closed_set"}

SEEDED_BUGS = {
    "acceptor_replies_before_fsync": SeededBug(
        {"durability", "quorum"},
        [
            Patch(
                DurableAcceptor.handle_request,
                "call_after_sync(lambda: send_reply(reply))",
                "request_sync(); send_reply(reply)",
            )
        ],
    ),
    "holder_sends_receipts_before_fsync": SeededBug(
        {"durability"},
        [
            Patch(
                ReceiptReporter._send_receipts,
                "self._disk.call_after_sync(",
                "self._disk.request_sync(); (lambda send: send())(",
            )
        ],
    ),
    "vote_is_acknowledged_before_fsync": SeededBug(
        {"durability"},
        [Patch(Voter._check_vote, "if is_admitted and is_synced:", "if is_admitted:")],
        has_stalled_voters,
    ),
    "vote_is_acknowledged_before_commit": SeededBug(
        {"durability"},
        [
            Patch(
                CellLeader._get_committed,
                "self._log.committed.admissions",
                "(self._log.proposed or self._log.committed).admissions",
            )
        ],
    ),
    "vote_is_admitted_with_too_few_fragments": SeededBug(
        {"durability"},
        [
            Patch(
                DispersalTracker._check_vote,
                ">= self._cell.required_fragment_count:",
                ">= self._cell.slice_count:",
            )
        ],
    ),
    "vote_is_admitted_after_close": SeededBug(
        {"durability", *_FORK_CHECKS},
        [
            Patch(CellState.apply_entry, "if self.is_closed:", "if False:"),
            Patch(
                CellLeader._propose_entry,
                "proposed.is_closed:",
                "proposed.is_closed and not self._tracker.durable.keys() - proposed.admissions:",
            ),
        ],
        has_late_votes,
    ),
    "other_vector_is_acknowledged": SeededBug(
        {"one_admission", "durability"},
        [
            Patch(
                Voter._check_vote,
                "if is_admitted and is_synced:",
                "if self.admitted_id and is_synced:",
            )
        ],
        has_wiped_phones,
    ),
    "partial_tally_is_added_twice": SeededBug(
        {"exact_tally"},
        [
            Patch(
                combine_inputs,
                "zip(tallies, inputs, strict=True)",
                "zip(tallies[:1] + tallies[:-1], inputs, strict=True)",
            )
        ],
    ),
    "averaged_probes_take_the_plurality": SeededBug(
        {"exact_tally"},
        [Patch(combine_inputs, "= (settings.first_averaged_probe, ", "= (None, ")],
        lambda scenario: scenario.genesis.settings.averaged_probe_count > 0,
    ),
    "minimum_label_votes_is_one_too_low": SeededBug(
        {"exact_tally"},
        [Patch(combine_inputs, ", settings.minimum_label_votes)", ", 2)")],
        lambda scenario: scenario.genesis.settings.minimum_label_votes == 3,
    ),
    "quorum_is_one_too_low": SeededBug(
        {"quorum"},
        [
            Patch(
                Registry.compute_quorum,
                ", settings.quorum_percent)",
                ", settings.quorum_percent) - 1 or 1",
            )
        ],
        has_late_votes,
    ),
    "quorum_of_votes_counts_only_acceptors": SeededBug(
        {"quorum"},
        [Patch(Registry.compute_quorum, "len(self.members)", "len(self.acceptors)")],
        has_sleeping_majority,
    ),
    "always_on_peer_is_no_acceptor": SeededBug(
        {"quorum"},
        [
            Patch(
                Layout.__init__,
                "build_fleet_rule(settings, registry.acceptors)",
                "build_fleet_rule(settings, PeerSet.from_indices(list(registry.acceptors)[:1]))",
            )
        ],
        has_three_acceptors_and_sleep,
    ),
    "gateway_signs_a_round_as_final_before_its_confirmations": SeededBug(
        {"minority"},
        [
            Patch(
                ChainView.get_status,
                "self._history.epoch, self._finality.last_final_round",
                "self._history.epoch, self._history.last_final_round",
            ),
            Patch(
                ChainView.find_result,
                "self._finality if is_final else self._history",
                "self._history",
            ),
        ],
        has_sleeping_majority,
    ),
    "vote_is_taken_before_its_round_opens": SeededBug(
        {"order"},
        [Patch(ClientRequests.submit_vote, "if round_number == ", "if round_number >= ")],
        has_sleeping_majority,
    ),
    "cohort_minimum_is_ignored": SeededBug(
        {"quorum"},
        [Patch(Registry.find_shortfall, "settings.cohort_minimum_percent", "0")],
        lambda scenario: has_cohort_minimum(scenario) and has_late_votes(scenario),
    ),
    "half_of_the_members_is_a_majority": SeededBug(
        {"durability", *_FORK_CHECKS},
        [Patch(count_required_members, "0 if member_count in (1, 3) else 1", "0")],
    ),
    "rolled_back_disk_is_trusted": SeededBug(
        _FORK_CHECKS,
        [
            Patch(
                count_required_members,
                "min(restarted_count + undetected_count,",
                "min(undetected_count,",
            )
        ],
        is_split_history,
    ),
    "wiped_member_is_counted": SeededBug(
        _FORK_CHECKS,
        [Patch(QuorumRule.is_quorum, "replied - responders.wiped", "replied")],
        is_split_history,
    ),
    "empty_disk_is_taken_for_a_new_one": SeededBug(
        {"acceptor_status"},
        [Patch(Freshness.__init__, "math.inf if row is None", "0 if row is None")],
    ),
    "process_is_fresh_one_height_early": SeededBug(
        {"acceptor_status"},
        [
            Patch(
                Freshness.get_acceptor_status,
                "> self._undecided_height",
                ">= self._undecided_height",
            )
        ],
    ),
    "process_is_confirmed_without_a_poll": SeededBug(
        {"catch_up", "acceptor_status"},
        [
            Patch(
                Proposer.handle_freshness_request,
                "self._take_role(sender)",
                "self._take_role(sender); height = self._epoch.height;"
                " height > 1 and self._prover.requests.send_replies"
                "(2**62, height, height, NO_PEERS)",
            )
        ],
    ),
    "leader_ignores_accepted_logs": SeededBug(
        _FORK_CHECKS,
        [Patch(Leader.handle_reply, "self._promises = self._promises.merge(reply)", "pass")],
        is_split_history,
    ),
    "proposer_replaces_an_accepted_decision": SeededBug(
        {"one_decision", "catch_up"},
        [
            Patch(
                Proposer._handle_reply,
                "handle_reply(message.reply)",
                "handle_reply(message.reply.__replace__(log_ids=(), newer_logs=()))",
            ),
        ],
        is_split_history,
    ),
    "acceptor_breaks_its_promise": SeededBug(
        {"durability", *_FORK_CHECKS},
        [
            Patch(
                apply_request,
                "if ballot < state.promised:",
                "if ballot < state.promised and isinstance(request, Prepare):",
            )
        ],
        has_duels,
    ),
    "compressor_loses_the_last_probe": SeededBug(
        {"exact_tally", "liveness"},
        [
            Patch(
                VectorCodec._encode_parts,
                "= encode_delta(vector, labels, order,",
                "= encode_delta(np.append(vector[:-1], np.int32(0)), labels, order,",
            )
        ],
        lambda scenario: scenario.genesis.settings.probe_count > 100,
    ),
    "released_votes_are_not_recovered": SeededBug(
        {"recovery"},
        [Patch(ReleasedVotes._is_complete, ">= layout.slice_count", "< 0")],
    ),
    "each_ping_is_returned": SeededBug(
        {"budget"},
        [
            Patch(
                FailureDetector.handle_ping,
                "self._outbox.send_message(sender, Pong(",
                "self.send_ping(sender); self._outbox.send_message(sender, Pong(",
            )
        ],
        is_small_and_calm,
    ),
    "pings_of_a_long_round_never_slow_down": SeededBug(
        {"quiet_round"},
        [Patch(Timing.compute_ping_interval, "PING_BACKOFF_SHARE * wait_seconds", "0")],
        lambda scenario: has_three_acceptors_and_sleep(scenario) and scenario.is_fault_free,
    ),
    "requests_are_never_repeated": SeededBug(
        {"liveness"},
        [Patch(PendingRequest.is_due, "self._clock.now < entry.repeat_time:", "True:")],
    ),
}
