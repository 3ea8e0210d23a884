"""The operator's changes to the server list of a running network."""

import hashlib
from collections.abc import Collection, Sequence
from functools import reduce
from pathlib import Path

from tallynet.client import Client
from tallynet.cluster.decisions import iterate_decisions
from tallynet.cluster.gateway_authority import AUTHORITY_KEY_NAME, GatewayAuthority
from tallynet.cluster.gateways import GatewayRequest
from tallynet.cluster.key_orders import append_order, submit_orders
from tallynet.cluster.ledger import read_ledger
from tallynet.cluster.signer import Signer, open_signer
from tallynet.consensus.quorum import count_decision_quorum
from tallynet.errors import OperatorError
from tallynet.formatting import format_peers
from tallynet.protocol.genesis import Genesis, Settings
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.server_lists import PublishedList
from tallynet.runtime.directory import SERVER_LIST_NAME, read_genesis
from tallynet.runtime.files import PUBLIC_FILE_MODE, replace_file
from tallynet.voter_protocol.certificates import OPERATOR_SIGNER, Signed
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import MAX_SERVER_COUNT, Server, ServerList


def read_network_keyring(genesis: Genesis, client: Client) -> Keyring:
    """Return the keyring after the newest decision, without the orders that none has applied."""
    return reduce(
        Keyring.apply_decision, iterate_decisions(client, 0), Keyring.from_genesis(genesis)
    )


def sign_server_list(
    directory: Path,
    client: Client,
    added: Sequence[GatewayRequest] = (),
    removed: Collection[int] = (),
    tls_root: bytes | None = None,
    first_replaced_round: int = 0,
    next_settings: Settings | None = None,
) -> list[KeyOrder]:
    """Return the key orders to submit; the last has the new list. Removed peers leave the list.

    `tls_root` is empty for the platform's authorities, and None to keep the present one. The list
    holds under the present settings, under each order yet to apply, and under `next_settings`.
    """
    with open_signer(directory, client) as signer:
        lists = signer.keyring.server_lists
        previous = lists[-1].content if lists else None
        if previous is not None and not (directory / AUTHORITY_KEY_NAME).exists():
            raise OperatorError(
                f"{directory} has no {AUTHORITY_KEY_NAME}; restore it from a backup"
            )
        authority = GatewayAuthority(directory)
        if previous is not None and previous.operator_key != authority.list_key.public_key:
            raise OperatorError(f"{directory / AUTHORITY_KEY_NAME} is the key of another network")
        servers = _select_servers(signer, previous.servers if previous else (), added, removed)
        network = read_network_keyring(signer.genesis, client)
        rounds = [first_replaced_round, network.first_replaced_round]
        if any(rounds):
            # The servers may have lost the confirmations of a decided round that is not final
            # here. A phone sends its confirmation again only after it has discarded that round.
            rounds.append(client.get_status().last_final_round + 1)
        if tls_root is None:
            tls_root = previous.tls_root if previous else authority.tls_root
        unrecorded = [order for order in signer.keyring.orders if order.sequence > network.sequence]
        planned = network.settings.iterate_planned_settings(unrecorded)
        settings = [*planned, *filter(None, [next_settings])]
        try:
            content = ServerList(
                signer.keyring.network_id,
                len(lists) + 1,
                authority.list_key.public_key,
                min(filter(None, rounds), default=0),
                count_decision_quorum(len(servers), min(item.quorum_percent for item in settings)),
                servers,
                tls_root,
                min(item.minimum_label_votes for item in settings),
            )
        except FormatError as error:
            raise OperatorError(f"the server list would be invalid: {error}") from error
        encoded = Signed.sign_statement(
            content, OPERATOR_SIGNER, authority.list_key
        ).encode_record()
        digest = hashlib.sha256(encoded).digest()
        return append_order(signer, KeyOrder(0, "publish", digest, server_list=encoded))


def submit_server_list(
    directory: Path, client: Client, orders: list[KeyOrder], timeout_seconds: float
) -> PublishedList:
    """Wait for the decision on the result of `sign_server_list`, then write the list's file."""
    submit_orders(client, orders, timeout_seconds)
    return save_server_list(directory, client, orders[-1])


def save_server_list(directory: Path, client: Client, order: KeyOrder) -> PublishedList:
    """A decision has recorded `order`."""
    lists = read_network_keyring(read_genesis(directory), client).server_lists
    if not lists or lists[-1].signed.encode_record() != order.server_list:
        raise OperatorError("an order of another ledger has overtaken the list; publish it again")
    replace_file(directory / SERVER_LIST_NAME, order.server_list, PUBLIC_FILE_MODE)
    return lists[-1]


def publish_recovery(
    directory: Path, client: Client, recovered_round: int, timeout_seconds: float
) -> int:
    """Publish the list that a recovery needs, if any. Return its first replaced round, or 0.

    `recovered_round` was undecided when the caller began a recovery; it is 0 without one.
    """
    genesis, ledger = read_genesis(directory), read_ledger(directory)
    keyring = ledger.build_keyring(Keyring.from_genesis(genesis))
    # An enrollment key has a ledger of its own, and the recovery may have reverted its joins.
    may_have_phones = keyring.has_phones or any(member.is_intermittent for member in ledger.joins)
    may_have_phones |= bool(ledger.phone_cohorts)
    may_have_phones |= any(order.action == "enroll" for order in keyring.orders)
    if not (keyring.server_lists and may_have_phones):
        return 0
    rounds = (recovered_round, read_network_keyring(genesis, client).first_replaced_round)
    if first_round := min(filter(None, rounds), default=0):
        try:
            orders = sign_server_list(directory, client, first_replaced_round=first_round)
            published = submit_server_list(directory, client, orders, timeout_seconds)
            return published.content.first_replaced_round
        except (OperatorError, OSError) as error:
            raise OperatorError(
                f"the network has a quorum, but phones need `tallynet gateway publish "
                f"--first-replaced-round {first_round}`, which has failed: {error}"
            ) from error
    return 0


def _select_servers(
    signer: Signer,
    previous: Sequence[Server],
    added: Sequence[GatewayRequest],
    removed: Collection[int],
) -> tuple[Server, ...]:
    servers = {server.index: server for server in previous}
    if unknown := set(removed) - servers.keys():
        raise OperatorError(f"the server list does not have {format_peers(unknown)}")
    gone = signer.ledger.applied_removal_indices
    members = (*signer.genesis.members, *signer.ledger.joins) if added else ()
    keys = {m.index: m.public_key for m in members if m.is_dialable and m.index not in gone}
    for request in added:
        if keys.get(index := request.server.index) != request.peer_public_key:
            raise OperatorError(f"the request of peer {index} is not from a server of this network")
        servers[index] = request.server
    selected = tuple(servers[index] for index in sorted(servers.keys() - {*removed, *gone}))
    if not 1 <= len(selected) <= MAX_SERVER_COUNT:
        raise OperatorError(
            f"the list would have {len(selected)} servers; expected 1 to {MAX_SERVER_COUNT}"
        )
    if previous and not {server.url for server in previous} & {server.url for server in selected}:
        raise OperatorError(
            "the list would have no URL that phones know. Keep a server in it until they have "
            "visited, or give a new server the URL of an old one"
        )
    return selected
