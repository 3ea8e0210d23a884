"""Check a recorded history. The last line is JSON, and the exit status 1 after a violation."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from benchmarks.fault_check.chain import Outcome
from benchmarks.fault_check.checks import aborts, changes, inclusion, java_phones, phones, service
from benchmarks.fault_check.history import FleetHistory, load_history
from benchmarks.harness.check import collect_violations, print_violations
from benchmarks.harness.checks import availability, safety, votes

CHECKS = (
    safety.check_agreement,
    safety.check_decisions,
    safety.check_participants,
    safety.check_tallies,
    safety.check_order,
    safety.check_finality,
    safety.check_quorum,
    safety.check_partitions,
    votes.check_acknowledgements,
    votes.check_refusals,
    availability.check_processes,
    *phones.CHECKS,
    *java_phones.CHECKS,
    *inclusion.CHECKS,
    *aborts.CHECKS,
    *changes.CHECKS,
    *service.CHECKS,
)
FAULT_KINDS = (
    "down",
    "paused",
    "cut_off",
    "muted",
    "disk_full",
    "power_loss",
    "wipe",
    "rollback",
    "partial_link",
    "packet_loss",
    "move",
)
NEAR_SECONDS = 3  # a decision is near a fault if it is proposed during it, or this close to it


def count_events(history: FleetHistory) -> Counter[str]:
    """Return what the run has exercised. A fault counts once for each peer."""
    chain, counts = history.chain, Counter()
    start_time = min(history.final_times.values(), default=0)
    faults = [f for f in history.faults if f.kind in FAULT_KINDS and f.begin_time > start_time]
    counts["requests"] = len(history.exchanges) + len(history.events["phone"])
    counts["final_rounds"] = len(history.records)
    counts["acknowledgements"] = len(history.select_replies("vote"))
    counts["timely_votes"] = len({(v.round, v.peer) for v in inclusion.list_timely_votes(history)})
    acknowledged = {
        vote[:2]
        for vote in aborts.list_acknowledgements(history)
        if vote.time < max(history.list_abort_times(vote.round), default=0)
    }
    counts["votes_before_aborts"] = len(acknowledged)
    counts["omitted_votes"] = len(aborts.list_omitted_votes(history))
    counts["java_visits"] = sum(event["call"] == "outcome" for event in history.events["java"])
    counts["clock_steps"] = len(history.events["clock"])
    counts["tally_reads"] = len(history.select_replies("tally"))
    counts["storage_errors"] = len(
        {s.peer for s in history.select_replies("status") if s.body["storage_error"]}
    )
    counts.update(f"fault_{fault.kind}" for fault in faults)
    counts.update(f"episode_{event['action']}" for event in history.events["injection"])
    for event in history.events["phone"]:
        counts["certificates"] += "certificate" in event
        counts["vote_parts"] += "offset" in event
        counts["phone_refusals_for_load"] += event.get("code") in ("overloaded", "rate_limited")
    for decision in chain.decisions:
        time = decision.proposed_time
        is_hit = _is_near_fault(faults, time)
        for name, count in {
            "aborts": decision.outcome is Outcome.ABORT,
            "checkpoints": decision.outcome is Outcome.CHECKPOINT,
            "stored_sums": decision.stored_sum_count,
            "joins": bool(decision.joined - decision.registered),
            "key_rotations": decision.rotation_count,
            "removals": len(decision.removed),
            "expiries": len(decision.expired),
        }.items():
            counts[name] += count
            counts[f"{name}_near_faults"] += count * is_hit
    for order in (order for order in chain.orders.values() if order.first_round):
        kinds = {"task_digest": "task_orders", "cluster_version": "upgrades"}
        name = next((kinds[key] for key in kinds if key in order.changes), "settings_orders")
        counts[name] += 1
        time = chain.finals[order.judged_round].proposed_time
        counts[f"{name}_near_faults"] += _is_near_fault(faults, time)
    return +counts


def _is_near_fault(faults: list, time: float) -> bool:
    return any(f.begin_time - NEAR_SECONDS <= time <= f.end_time + NEAR_SECONDS for f in faults)


def report_results(history_directory: Path) -> bool:
    history = load_history(history_directory)
    violations = collect_violations(history, CHECKS)
    print_violations(violations)
    summary = {"scenario": history.run.workload, "seed": history.run.seed, "passed": not violations}
    summary["violations"] = {rule: len(examples) for rule, examples in violations.items()}
    print(json.dumps(summary | {"counts": dict(sorted(count_events(history).items()))}))
    return not violations


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    sys.exit(not report_results(parser.parse_args().history_directory))
