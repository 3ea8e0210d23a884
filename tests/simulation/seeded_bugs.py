"""Protocol bugs, each as a patch to the source of one or more production functions."""

import contextlib
import inspect
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from types import CodeType

from tallynet.consensus.acceptor import apply_request
from tallynet.consensus.leader import Leader
from tallynet.consensus.quorum import QuorumRule
from tallynet.protocol.environment.retries import Retries
from tallynet.protocol.placement.layout import build_layout
from tallynet.protocol.records.cell_log import CellState
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.replication.acceptors import DurableAcceptor
from tallynet.protocol.replication.freshness import Freshness
from tallynet.protocol.roles.holder.receipt_reporter import ReceiptReporter
from tallynet.protocol.roles.leader.cell_leader import CellLeader
from tallynet.protocol.roles.leader.dispersal_tracker import DispersalTracker
from tallynet.protocol.roles.proposer.proposer import Proposer
from tallynet.protocol.roles.voter.voter import Voter
from tallynet.protocol.services.tallying.task_output import combine_inputs
from tallynet.simulation.scenario import Fault, Scenario


@dataclass(frozen=True)
class Patch:
    function: Callable[..., object]
    old_text: str
    new_text: str


@dataclass(frozen=True)
class SeededBug:
    expected_checks: set[str]
    patches: list[Patch]
    # Selects the seeds to run, for a bug that few of all seeds expose.
    is_relevant: Callable[[Scenario], bool] = lambda _: True


def is_split_history(scenario: Scenario) -> bool:
    is_odd_size = len(scenario.genesis.members) in (3, 5)
    return is_odd_size and list(scenario.fault_weights) == [Fault.SPLIT_HISTORY]


def has_slow_disks(scenario: Scenario) -> bool:
    is_small = 3 <= len(scenario.genesis.members) <= 5
    return is_small and scenario.max_sync_seconds >= 100 * scenario.max_latency_seconds


def has_duels(scenario: Scenario) -> bool:
    return Fault.DUEL in scenario.fault_weights and len(scenario.fault_weights) <= 4


def has_cohort_minimum(scenario: Scenario) -> bool:
    cohorts = {member.cohort for member in scenario.genesis.members}
    return len(cohorts) > 1 and scenario.genesis.settings.cohort_minimum_percent > 50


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
        {"durability"}, [Patch(Voter.submit_vote, " and self._is_synced", "")], has_slow_disks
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
        [Patch(DispersalTracker._check_vote, "required_fragment_count", "slice_count")],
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
    ),
    "other_vector_is_acknowledged": SeededBug(
        {"one_admission", "durability"},
        [Patch(Voter.submit_vote, "admitted_id == vote_id and self", "admitted_id and self")],
    ),
    "partial_tally_is_added_twice": SeededBug(
        {"exact_tally"},
        [
            Patch(
                combine_inputs,
                "merge_tallies(tallies)",
                "merge_tallies(tallies[:1] + tallies[:-1])",
            )
        ],
    ),
    "averaged_probes_take_the_plurality": SeededBug(
        {"exact_tally"},
        [Patch(combine_inputs, "settings.first_averaged_probe", "None")],
        lambda scenario: scenario.genesis.settings.averaged_probe_count > 0,
    ),
    "minimum_label_votes_is_one_too_low": SeededBug(
        {"exact_tally"},
        [Patch(combine_inputs, "settings.minimum_label_votes", "2")],
        lambda scenario: scenario.genesis.settings.minimum_label_votes == 3,
    ),
    "quorum_is_one_too_low": SeededBug(
        {"quorum"},
        [Patch(Registry.compute_quorum, "quorum_percent)", "quorum_percent) - 1 or 1")],
    ),
    "cohort_minimum_is_ignored": SeededBug(
        {"quorum"},
        [Patch(Registry.find_shortfall, "settings.cohort_minimum_percent", "0")],
        has_cohort_minimum,
    ),
    "half_of_the_members_is_a_majority": SeededBug(
        {"durability", *_FORK_CHECKS},
        [Patch(QuorumRule.is_quorum, "len(self.members) // 2 + 1", "(len(self.members) + 1) // 2")],
    ),
    "rolled_back_disk_is_trusted": SeededBug(
        _FORK_CHECKS,
        [Patch(QuorumRule.is_quorum, "min(restarted_count, self.rollback_tolerance)", "0")],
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
                "self._take_role()",
                "self._take_role(); height = self._epoch.height;"
                " height > 1 and self._freshness_requests.send_replies"
                "(2**62, height, height, NO_PEERS)",
            )
        ],
    ),
    "leader_ignores_accepted_logs": SeededBug(
        _FORK_CHECKS, [Patch(Leader.handle_reply, "self._newest_log = reply.newer_log", "pass")]
    ),
    "proposer_replaces_an_accepted_decision": SeededBug(
        {"one_decision", "catch_up"},
        [
            Patch(
                Proposer._handle_reply,
                "handle_reply(message.reply)",
                "handle_reply(message.reply.__replace__(newer_log=None))",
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
    "requests_are_never_repeated": SeededBug(
        {"liveness"},
        [Patch(Retries.should_transmit, "self._clock.now < entry.repeat_time:", "True:")],
    ),
}


@contextlib.contextmanager
def apply_patches(patches: list[Patch]) -> Iterator[None]:
    """Replace each function's code object, so that every reference to the function is affected."""
    original_codes = [patch.function.__code__ for patch in patches]
    try:
        for patch in patches:
            patch.function.__code__ = _compile_patch(patch)
        build_layout.cache_clear()  # a layout contains quorum sizes
        yield
    finally:
        for patch, code in zip(patches, original_codes, strict=True):
            patch.function.__code__ = code
        build_layout.cache_clear()


def _compile_patch(patch: Patch) -> CodeType:
    code, source = patch.function.__code__, inspect.getsource(patch.function)
    assert source.count(patch.old_text) == 1, f"{code.co_qualname} has changed; update its patch"
    module_source = Path(code.co_filename).read_text()
    module_source = module_source.replace(source, source.replace(patch.old_text, patch.new_text))
    codes = _iterate_codes(compile(module_source, code.co_filename, "exec"))
    return next(other for other in codes if other.co_qualname == code.co_qualname)


def _iterate_codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _iterate_codes(constant)
