"""Checks of the registry, the settings, the tasks and the operator's commands."""

import math

from benchmarks.fault_check.chain import Order, Outcome
from benchmarks.fault_check.checks.aborts import RETURN_SECONDS
from benchmarks.fault_check.history import FleetHistory
from benchmarks.harness.checks.safety import Violations
from benchmarks.harness.history import Event


def check_registry(history: FleetHistory) -> Violations:
    """A voter that a checkpoint has listed and removed stays a participant of that round."""
    chain = history.chain
    for number, record in history.records.items():
        if (final := chain.finals.get(number)) is None:
            continue  # the run has ended early
        participants = set(record["participants"])
        if (participants, record["registered_count"]) != (
            final.participants,
            len(final.registered),
        ):
            yield "record_is_not_decision", f"round {number}"
        decisions = [decision for decision in chain.decisions if decision.round_number == number]
        if peers := participants.difference(*(decision.registered for decision in decisions)):
            yield "unregistered_peer_counted", f"round {number}: {peers}"
    revoked = {command.get("removed_peer") for command in history.events["command"]}
    known = {event["voter"] for event in history.events["new_phone"]}
    known.update(range(history.run.peer_count))
    removed: set[int] = set()
    for height, decision in enumerate(chain.decisions, 1):
        if peers := (decision.removed - revoked) | (decision.joined & removed):
            yield "change_without_order", f"height {height}: {peers}"
        if (peers := decision.joined - known) and history.events["end"]:
            yield "change_without_order", f"height {height}: {peers}"
        removed |= decision.removed


def check_expiries(history: FleetHistory) -> Violations:
    chain = history.chain
    for decision in (decision for decision in chain.decisions if decision.expired):
        number = decision.round_number
        first_round = number - chain.get_settings(number)["expire_after_rounds"]
        active = decision.acceptors.union(
            *(final.participants for n, final in chain.finals.items() if first_round <= n <= number)
        )
        if (peers := decision.expired & active) or decision.outcome is not Outcome.FINAL:
            yield "active_peer_expired", f"round {number}: {peers}"


def check_settings(history: FleetHistory) -> Violations:
    chain = history.chain
    for reply in history.select_replies("settings"):
        if reply.round - 1 > max(chain.finals, default=0):
            continue  # the run has ended early
        expected, actual = chain.get_settings(reply.round), reply.body["settings"]
        if names := [name for name, value in expected.items() if actual.get(name) != value]:
            yield "settings_differ", f"{names}: {reply.describe_request()}"
        for sequence, *state in reply.body["orders"]:
            order = chain.orders.get(sequence)
            if order and state not in (["pending", None], [order.state, order.first_round]):
                yield "order_state_differs", f"{order}: {reply.describe_request()}"


def check_status_settings(history: FleetHistory) -> Violations:
    chain = history.chain
    settings = [chain.get_settings(n + 1) for n in range(max(chain.finals, default=0) + 1)]
    for status in history.select_replies("status"):
        if (last_round := status.body["last_final_round"]) < len(settings):
            expected = settings[last_round]
            if names := [
                n for n in status.body if status.body[n] != expected.get(n, status.body[n])
            ]:
                yield "status_settings_differ", f"{names}: {status.describe_request()}"


def _is_order_of(order: Order, command: Event) -> bool:
    return "order" in command and order.changes.get(command["order"][0]) == command["order"][1]


def _may_have_silent_acceptor(history: FleetHistory, round_number: int) -> bool:
    """An upgrade stays pending unless every acceptor answers the poll before the `Final`.

    That poll does not reach a server that the `Final` registers.
    """
    final = history.chain.finals[round_number]
    if any(map(history.scenario.is_server, final.joined - final.registered)):
        return True
    faults = history.list_faults(final.proposed_time - RETURN_SECONDS, final.proposed_time)
    return any(fault.peer in final.acceptors for fault in faults)


def check_orders(history: FleetHistory) -> Violations:
    chain, commands = history.chain, history.events["command"]
    last_round = max(chain.finals, default=0)
    for command in commands:
        if command["status"] not in (0, 1) or "Traceback" in command["output"]:
            yield "command_crashed", str(command)
        is_recorded = any(_is_order_of(order, command) for order in chain.orders.values())
        if "order" in command and command["status"] == 0 and not is_recorded:
            yield "confirmed_order_lost", str(command)
    for order in chain.orders.values():
        if not any(_is_order_of(order, command) for command in commands):
            yield "order_without_command", str(order)
        # A `Final` that records an order may leave its verdict to the next one.
        verdict_round = order.judged_round or last_round + 1
        rounds = (
            [] if "task_digest" in order.changes else range(order.recorded_round + 1, verdict_round)
        )
        is_upgrade = "cluster_version" in order.changes
        if not all(is_upgrade and _may_have_silent_acceptor(history, n) for n in rounds):
            yield "order_left_pending", str(order)
    rotation_count = sum(decision.rotation_count for decision in chain.decisions)
    outputs = [command["output"] for command in commands if command["name"] == "keys submit"]
    if sum("network has applied" in output for output in outputs) > rotation_count:
        yield "confirmed_order_lost", f"the chain has only {rotation_count} rotations"
    registered = set().union(*(decision.joined for decision in chain.decisions))
    for event in history.events["import"]:
        if voters := set(event["voters"]) - registered:
            yield "imported_phone_missing", str(voters)


def check_task_switches(history: FleetHistory) -> Violations:
    """The ready voters are a quorum. A return to the current task cancels, and needs none."""
    chain = history.chain
    for order in chain.orders.values():
        if order.first_round and "task_digest" in order.changes:
            number, file = order.judged_round, order.changes["task_file_digest"]
            time = history.first_use_times.get(number, math.inf)
            events = history.events["ready"]
            ready = {e["voter"] for e in events if e["file"] == file and e["time"] <= time}
            is_switch = history.get_task(number) != history.get_task(number + 1)
            if is_switch and not history.has_quorum(number, ready):
                yield "task_switch_without_quorum", f"round {number}: {sorted(ready)}"


CHECKS = (
    check_registry,
    check_expiries,
    check_settings,
    check_status_settings,
    check_orders,
    check_task_switches,
)
