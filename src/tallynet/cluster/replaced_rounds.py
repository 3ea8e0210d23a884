"""Which rounds the next server list must tell the phones to discard."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.server_lists import iterate_lists
from tallynet.protocol.versions import VERSION_8


class ChainSummary(NamedTuple):
    keyring: Keyring  # after the newest decision
    first_replaced_round: int  # of the recoveries that no list has announced; 0 without one


def summarize_chain(
    keyring: Keyring,
    decisions: Iterable[Decision],
    ledger_orders: Iterable[KeyOrder],
    ballot_heights: Collection[int] = (),
) -> ChainSummary:
    """`keyring` is that of the genesis. A recovery's ballot has ended each of `ballot_heights`.

    A restored chain can lack all phones, so a recovery counts without them too. It can also lack
    the lists of an abandoned chain, whose phones have other results from those lists' rounds on.
    """
    recovered_round, announced_sequence, abandoned_orders = 0, 0, list[KeyOrder]()
    for decision in decisions:
        list_count, keyring = len(keyring.server_lists), keyring.apply_decision(decision)
        # Release 0.3.0 has left a recovery without phones unannounced, perhaps long ago.
        is_tracked = keyring.settings.newest_settings.cluster_version >= VERSION_8
        is_recovery = decision.is_recovery and (is_tracked or keyring.has_phones)
        new_lists = (item.content for item in keyring.server_lists[list_count:])
        if is_recovery or decision.height in ballot_heights:
            recovered_round = recovered_round or max(1, decision.round_number)
            abandoned_orders += decision.key_orders
        elif any(0 < item.first_replaced_round <= recovered_round for item in new_lists):
            recovered_round, announced_sequence, abandoned_orders = 0, keyring.sequence, []
    if not recovered_round:
        return ChainSummary(keyring, 0)
    recorded = set(keyring.orders)
    abandoned_orders += (
        o for o in ledger_orders if o not in recorded and o.sequence > announced_sequence
    )
    rounds = (item.first_replaced_round for item in iterate_lists(abandoned_orders))
    return ChainSummary(keyring, min(filter(None, [recovered_round, *rounds])))
