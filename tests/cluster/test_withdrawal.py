"""The settings after one or two recoveries, for each history of two orders and each backup."""

import itertools
from dataclasses import dataclass, replace

import msgspec
import pytest

from tallynet.cluster.ledger import Ledger
from tallynet.cluster.withdrawal import plan_withdrawal
from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.genesis import Settings
from tallynet.protocol.records.decision import Abort, AbortCause, Decision
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.settings_history import (
    SettingsHistory,
    Verdicts,
    build_settings_order,
    decode_changes,
)

MINIMUM, RETENTION, QUORUM = "minimum_label_votes", "retained_round_count", "quorum_percent"
FIRST_KEYRING = Keyring(b"", b"", SettingsHistory.from_settings(Settings(minimum_label_votes=2)))
# The changes of an order, and its last state before the first restore.
ORDERS = [
    (changes, state)
    for changes in (
        {MINIMUM: 1},
        {MINIMUM: 4},
        {MINIMUM: 1, QUORUM: 100},
        {MINIMUM: 3, QUORUM: 100, RETENTION: 1},
        {QUORUM: 100, RETENTION: 2},
    )
    for state in ("unrecorded", "pending", "applied", "refused")
    if state != "refused" or QUORUM in changes
]


@pytest.fixture(autouse=True)
def accept_unsigned_orders(monkeypatch):
    monkeypatch.setattr("tallynet.protocol.records.keyring.verify_change", lambda *_: True)


@dataclass(frozen=True)
class Chain:
    """Only `key_orders` and `order_verdicts` of its decisions matter."""

    decisions: tuple[Decision, ...] = ()
    keyring: Keyring = FIRST_KEYRING

    def append_decision(self, **fields):
        height, outcome = len(self.decisions) + 1, Abort("", AbortCause.TALLY_TIMEOUT)
        decision = Decision(height, b"", height, 0, outcome, NO_PEERS, **fields)
        return Chain((*self.decisions, decision), self.keyring.apply_decision(decision))

    def record_orders(self, ledger):
        orders = self.keyring.select_orders(ledger.build_keyring(FIRST_KEYRING).orders)
        return self.append_decision(key_orders=orders)

    def judge_orders(self, is_quorum_reached):
        pending = self.keyring.settings.pending_orders
        refused = {o.sequence: "" for o in pending if QUORUM in o.changes and not is_quorum_reached}
        applied = tuple(o.sequence for o in pending if o.sequence not in refused)
        return self.append_decision(order_verdicts=Verdicts(applied, refused).encode_verdicts())

    def list_changes(self, *states):
        return [order.changes for order in self.keyring.settings.orders if order.state in states]


def merge_chain(ledger, chain):
    ledger = copy_ledger(ledger)
    ledger.reset_chain(FIRST_KEYRING)
    for decision in chain.decisions:
        ledger.merge_decision(decision, None)
    return ledger


def copy_ledger(ledger):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(ledger), type=Ledger)


@dataclass(frozen=True)
class Scenario:
    ledger: Ledger
    backups: tuple[Chain, ...]  # of each height of each chain
    first_chain: Chain  # before any restore
    is_complete: bool  # whether the ledger has seen each order applied
    # Whether a backup had a pending order from `first_chain`, which has then got another verdict.
    has_other_verdict: bool = False


def build_scenario(orders, is_verdict_seen):
    ledger, chains = Ledger(), [Chain()]
    for sequence, (changes, state) in enumerate(orders, 1):
        ledger = merge_chain(ledger, chains[-1])
        ledger.pending_orders.append(build_settings_order(changes, sequence))
        if state != "unrecorded":
            chains.append(chains[-1].record_orders(ledger))
        if state in ("applied", "refused"):
            chains.append(chains[-1].judge_orders(state == "applied"))
    ledger = merge_chain(ledger, chains[-1]) if is_verdict_seen else ledger
    return Scenario(
        ledger, tuple(chains), chains[-1], len(ledger.effective_sequences) == len(orders)
    )


def check_recovery(scenario, backup, is_quorum_reached):
    """Return the scenario after the recovery's round, whose decisions the ledger has not seen."""
    ledger, history = copy_ledger(scenario.ledger), backup.keyring.settings
    withdrawal = plan_withdrawal(ledger, FIRST_KEYRING, backup.keyring.sequence, lambda: history)
    ledger.pending_orders += filter(None, [withdrawal.last_order])
    recovered = backup.record_orders(ledger)
    chain = recovered.judge_orders(is_quorum_reached)

    applied = [changes for item in scenario.backups for changes in item.list_changes("applied")]
    for submitted in map(decode_changes, recovered.decisions[-1].key_orders):
        for name in submitted.keys() - {MINIMUM}:
            is_kept = name == RETENTION and submitted[name] == withdrawal.kept_changes.get(name)
            assert is_kept or any(changes.get(name) == submitted[name] for changes in applied)
    first_orders = scenario.first_chain.keyring.settings.orders
    assert chain.keyring.sequence >= scenario.ledger.build_keyring(FIRST_KEYRING).sequence

    states = {item.sequence: item.state for item in chain.keyring.settings.orders}
    pairs = zip(backup.decisions, scenario.first_chain.decisions, strict=False)
    recorded = {o.sequence for first, second in pairs if first is second for o in first.key_orders}
    pending = recorded & {item.sequence for item in history.pending_orders}
    has_other_verdict = scenario.has_other_verdict or any(
        item.sequence in pending and item.state != states[item.sequence] for item in first_orders
    )
    expected = scenario.first_chain.keyring.settings.newest_settings
    actual = chain.keyring.settings.newest_settings
    if not has_other_verdict:
        assert actual.minimum_label_votes >= expected.minimum_label_votes
        assert actual.retained_round_count >= expected.retained_round_count
        if scenario.is_complete:
            assert actual.minimum_label_votes == expected.minimum_label_votes
            assert actual.retained_round_count == expected.retained_round_count
    backups = (*scenario.backups, recovered, chain)
    return replace(scenario, backups=backups, has_other_verdict=has_other_verdict)


@pytest.mark.parametrize("first_order", ORDERS, ids=str)
def test_recoveries_keep_the_minimum_and_repeat_only_applied_values(first_order):
    """retest7-1 and retest7-2."""
    flags = (False, True)
    for second_order, is_verdict_seen in itertools.product(ORDERS, flags):
        first = build_scenario([first_order, second_order], is_verdict_seen)
        for backup, is_quorum_reached in itertools.product(first.backups, flags):
            second = check_recovery(first, backup, is_quorum_reached)
            # The ledger sees nothing of the new chain, only the recovery, or also its verdicts.
            ledgers = [first.ledger, *(merge_chain(first.ledger, c) for c in second.backups[-2:])]
            for ledger, next_backup in itertools.product(ledgers, second.backups):
                check_recovery(replace(second, ledger=ledger), next_backup, False)


@pytest.mark.parametrize(
    ("orders", "expected_by_height"),
    [
        ([({RETENTION: 1}, "pending"), ({RETENTION: 100}, "applied")], {0: 100, 1: 100, 2: 100}),
        ([({RETENTION: 1}, "applied"), ({RETENTION: 50}, "applied")], {0: 50, 1: 50, 2: 50}),
        ([({RETENTION: 500}, "applied")], {0: 500, 1: 500}),
        ([({RETENTION: 1}, "applied")], {0: 100, 1: 1}),
    ],
)
def test_recovery_keeps_a_higher_retention(orders, expected_by_height):
    """retest10-3. The ledger has not seen the last verdict."""
    scenario = build_scenario(orders, is_verdict_seen=False)

    for height, expected in expected_by_height.items():
        chain = check_recovery(scenario, scenario.backups[height], False).backups[-1]

        assert chain.keyring.settings.newest_settings.retained_round_count == expected


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="retest10-5: an order that has once applied stays so"
)
def test_second_recovery_withdraws_a_quorum_that_was_refused_after_the_first():
    """retest10-5."""
    first = build_scenario([({QUORUM: 100, RETENTION: 2}, "applied")], is_verdict_seen=True)
    second = check_recovery(first, first.backups[0], False)
    second = replace(second, ledger=merge_chain(first.ledger, second.backups[-1]))

    chain = check_recovery(second, first.backups[0], True).backups[-1]

    assert chain.list_changes("applied") == [{RETENTION: 2}]


def plan_recovery_from_the_genesis(orders):
    ledger = build_scenario(orders, is_verdict_seen=False).ledger
    return plan_withdrawal(ledger, FIRST_KEYRING, 0, lambda: FIRST_KEYRING.settings)


@pytest.mark.parametrize(("name", "value"), [(RETENTION, 100), (MINIMUM, 2)])
def test_recovery_keeps_the_correction_of_an_order_that_it_may_adopt(name, value):
    """retest13-2. The backup can have the first order as an accepted proposal."""
    orders = [({name: 1}, "pending"), ({name: value}, "pending")]

    assert plan_recovery_from_the_genesis(orders).kept_changes == {name: value}


def test_recovery_keeps_no_value_that_is_out_of_range():
    """retest13-3. A `Final` refused the recovery's whole order, with the kept minimum."""
    orders = [({RETENTION: 2_000_000}, "unrecorded"), ({MINIMUM: 3}, "unrecorded")]

    assert plan_recovery_from_the_genesis(orders).kept_changes == {MINIMUM: 3}
