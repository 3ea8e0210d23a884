"""The operator's changes to the server list of a running network."""

import hashlib
import time
from collections.abc import Collection, Sequence
from contextlib import nullcontext
from functools import reduce
from pathlib import Path

from tallynet.client import Client
from tallynet.cluster.decisions import iterate_decisions
from tallynet.cluster.gateway_authority import AUTHORITY_KEY_NAME, GatewayAuthority
from tallynet.cluster.gateways import GatewayRequest
from tallynet.cluster.key_orders import append_order, submit_orders
from tallynet.cluster.ledger import Ledger, read_ledger
from tallynet.cluster.replaced_rounds import ChainSummary, summarize_chain
from tallynet.cluster.signer import Signer, open_signer
from tallynet.consensus.quorum import count_decision_quorum
from tallynet.errors import OperatorError
from tallynet.formatting import format_peers
from tallynet.protocol.genesis import Genesis, Settings
from tallynet.protocol.records.key_order import KeyOrder
from tallynet.protocol.records.keyring import Keyring
from tallynet.protocol.records.server_lists import PublishedList, iterate_lists
from tallynet.runtime.directory import SERVER_LIST_NAME, read_genesis
from tallynet.runtime.files import PUBLIC_FILE_MODE, is_existing_path, lock_directory, replace_file
from tallynet.voter_protocol.certificates import OPERATOR_SIGNER, Signed
from tallynet.voter_protocol.fields import FormatError
from tallynet.voter_protocol.statements import (
    MAX_SERVER_COUNT,
    Lineage,
    Replacement,
    Server,
    ServerList,
)


class OptionalListError(OperatorError):
    """A recovery has published no list, and neither the chain nor the ledger knows of a phone."""


def read_network_keyring(genesis: Genesis, client: Client) -> Keyring:
    """Return the keyring after the newest decision, without the orders that none has applied."""
    return reduce(
        Keyring.apply_decision, iterate_decisions(client, 0), Keyring.from_genesis(genesis)
    )


def load_authority(directory: Path, keyring: Keyring) -> GatewayAuthority:
    """Create one only for a network that has no server list yet."""
    path, lists = directory / AUTHORITY_KEY_NAME, keyring.server_lists
    if not is_existing_path(path) and (lists or is_existing_path(directory / SERVER_LIST_NAME)):
        raise OperatorError(f"{directory} has no {AUTHORITY_KEY_NAME}; restore it from a backup")
    authority = GatewayAuthority(directory)
    if lists and lists[-1].content.operator_key != authority.list_key.public_key:
        raise OperatorError(f"{path} is the key of another network")
    return authority


def sign_server_list(
    directory: Path,
    client: Client,
    added: Sequence[GatewayRequest] = (),
    removed: Collection[int] = (),
    tls_root: bytes | None = None,
    first_replaced_round: int = 0,
    next_settings: Settings | None = None,
    ballot_heights: Collection[int] = (),
    signer: Signer | None = None,
) -> list[KeyOrder]:
    """Return the key orders to submit; the last has the new list. Removed peers leave the list.

    `tls_root` is empty for the platform's authorities, and None to keep the present one. The list
    holds under the present settings, under each order yet to apply, and under `next_settings`.
    It announces each recovery that no list has; see `summarize_chain`. A caller that has the lock
    of `directory` passes its `signer`.
    """
    with nullcontext(signer) if signer else open_signer(directory, client) as signer:
        lists = signer.keyring.server_lists
        previous = lists[-1].content if lists else None
        authority = load_authority(directory, signer.keyring)
        ledger = signer.ledger
        network, recovered_round = _summarize_chain(directory, client, ledger, ballot_heights)
        registered = _list_registered_servers(client)
        # Without phones, all listed servers can be removed. The list then only holds two settings.
        is_idle = bool(lists) and ledger.applied_removal_indices.issuperset(lists[-1].servers)
        is_idle = is_idle and not (added or removed or _may_have_phones(network, ledger))
        if is_idle:
            servers = lists[-1].content.servers
        else:
            kept = registered if recovered_round else None
            servers = _select_servers(signer, added, removed, kept)
        rounds = [first_replaced_round, recovered_round]
        if any(rounds):
            # The servers may have lost the confirmations of a decided round that is not final
            # here. A phone sends its confirmation again only after it has discarded that round.
            rounds.append(client.get_status().last_final_round + 1)
        if tls_root is None:
            tls_root = previous.tls_root if previous else authority.tls_root
        unrecorded = [order for order in signer.keyring.orders if order.sequence > network.sequence]
        planned = network.settings.iterate_planned_settings(unrecorded)
        settings = [*planned, *filter(None, [next_settings])]
        # Under a list below the open task's minimum, no keyboard votes. Such an order is refused.
        task_minimum = network.settings.get_task_minimum(settings[0])
        minimum = max(
            min(item.minimum_label_votes for item in settings),
            min(task_minimum, settings[0].minimum_label_votes),
        )
        first_round = min(filter(None, rounds), default=0)
        orders = (*signer.keyring.orders, *ledger.pending_orders)
        last_time = max((item.issue_time for item in iterate_lists(orders)), default=0)
        issue_time = max(time.time_ns() // 1_000_000, last_time + 1)
        try:
            content = ServerList(
                signer.keyring.network_id,
                len(lists) + 1,
                authority.list_key.public_key,
                first_round,
                count_decision_quorum(len(servers), min(item.quorum_percent for item in settings)),
                servers,
                tls_root,
                minimum,
                build_lineage([item.content for item in lists], issue_time, first_round),
            )
        except FormatError as error:
            raise OperatorError(f"the server list would be invalid: {error}") from error
        if not is_idle:
            _check_signers(client, content, registered)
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
    with lock_directory(directory):  # a concurrent command may have a later list
        lists = (keyring := read_network_keyring(read_genesis(directory), client)).server_lists
        published = next((i for i in lists if i.signed.encode_record() == order.server_list), None)
        if published is None:
            message = "an order of another ledger has overtaken the list; publish it again"
            raise OperatorError(message)
        minimum = keyring.settings.newest_settings.minimum_label_votes
        if lists[-1].content.minimum_label_votes > minimum:
            raise OperatorError(
                f"minimum_label_votes has fallen to {minimum} meanwhile, and the list promises "
                "more; run `tallynet gateway publish` again"
            )
        newest_list = lists[-1].signed.encode_record()
        replace_file(directory / SERVER_LIST_NAME, newest_list, PUBLIC_FILE_MODE)
    return published


def publish_recovery(
    directory: Path, client: Client, ballot_heights: Collection[int], timeout_seconds: float
) -> PublishedList | None:
    """Publish the list that a recovery needs, if any. `ballot_heights` is for `summarize_chain`."""
    ledger = read_ledger(directory)
    network, first_round = _summarize_chain(directory, client, ledger, ballot_heights)
    keyring = ledger.build_keyring(Keyring.from_genesis(read_genesis(directory)))
    if not (first_round and (network.server_lists or keyring.server_lists)):
        return None
    try:
        orders = sign_server_list(directory, client, ballot_heights=ballot_heights)
        return submit_server_list(directory, client, orders, timeout_seconds)
    except (OperatorError, OSError) as error:
        raise (OperatorError if _may_have_phones(network, ledger) else OptionalListError)(
            f"the network has a quorum, but phones need `tallynet gateway publish "
            f"--first-replaced-round {first_round}`, which has failed: {error}"
        ) from error


def build_lineage(
    previous: Sequence[ServerList], issue_time: int, first_replaced_round: int
) -> Lineage:
    entries = [(item.issue_time or item.sequence, item.first_replaced_round) for item in previous]
    entries.append((issue_time, first_replaced_round))
    return Lineage(issue_time, tuple(Replacement(*entry) for entry in entries if entry[1]))


def _summarize_chain(
    directory: Path, client: Client, ledger: Ledger, ballot_heights: Collection[int]
) -> ChainSummary:
    keyring = Keyring.from_genesis(read_genesis(directory))
    orders = (*ledger.applied_orders, *ledger.pending_orders)
    return summarize_chain(keyring, iterate_decisions(client, 0), orders, ballot_heights)


def _may_have_phones(network: Keyring, ledger: Ledger) -> bool:
    """An enrollment key has a ledger of its own, and a recovery may have reverted its joins."""
    orders = (*network.orders, *ledger.applied_orders, *ledger.pending_orders)
    has_signed = any(member.is_intermittent for member in ledger.joins) or ledger.phone_cohorts
    return bool(network.has_phones or has_signed or any(o.action == "enroll" for o in orders))


def _list_registered_servers(client: Client) -> set[int]:
    return {member.index for member in client.get_members().members if member.is_server}


def _check_signers(client: Client, content: ServerList, registered: set[int]) -> None:
    """A list whose quorum is absent would stop all receipts and results."""
    available = registered.difference(client.get_versions().unreachable_peers)
    absent = {server.index for server in content.servers} - available
    if len(content.servers) - len(absent) < content.quorum:
        raise OperatorError(
            f"the list would need the signatures of {content.quorum} of {len(content.servers)} "
            f"servers, but has {format_peers(absent)}, unregistered or unreachable. Start a new "
            "server before you add it, and --remove one that is gone"
        )


def _select_servers(
    signer: Signer,
    added: Sequence[GatewayRequest],
    removed: Collection[int],
    registered: Collection[int] | None,
) -> tuple[Server, ...]:
    """With `registered`, other servers leave the list: a recovery has reverted their joins."""
    lists = signer.keyring.server_lists
    previous = lists[-1].content.servers if lists else ()
    servers = {s.index: s for s in previous if registered is None or s.index in registered}
    if unknown := set(removed).difference(*(item.servers for item in lists)):  # not a repetition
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
            f"the list would have {len(selected)} servers; expected 1 to {MAX_SERVER_COUNT}. "
            "--add and --remove change them"
        )
    is_answering = any(server.index not in gone for server in previous)
    if is_answering and {server.url for server in previous}.isdisjoint(s.url for s in selected):
        raise OperatorError(
            "the list would have no URL that phones know. Keep a server in it until they have "
            "visited, or give a new server the URL of an old one"
        )
    return selected
