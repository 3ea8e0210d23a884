"""`tallynet membership`."""

from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from tallynet.cli.options import (
    EXISTING_DIRECTORY,
    EXISTING_FILE,
    OUTPUT_DIRECTORY,
    OUTPUT_FILE,
    PORT,
    SECONDS,
    single_server_option,
)
from tallynet.cli.signing import check_output_path, peer_option, print_wait_notice
from tallynet.client import Client
from tallynet.cluster import roster
from tallynet.cluster.enrollment import Certificates, create_request, install_certificate
from tallynet.cluster.removals import (
    PROPOSAL_WARNING,
    find_unavailable_peers,
    find_unregistered_indices,
    list_stranded_enrollment_keys,
    list_stranded_peers,
    require_issued_indices,
    submit_batch,
)
from tallynet.cluster.signing import sign_removals, sign_requests
from tallynet.errors import OperatorError
from tallynet.formatting import format_count, format_peers
from tallynet.protocol.genesis import Removal
from tallynet.runtime.api.bodies import MemberEntry
from tallynet.runtime.directory import TICKET_NAME, read_genesis
from tallynet.runtime.documents import encode_document, read_document, write_document

ATTENDANCE_TIMEOUT_SECONDS = 30.0  # a new proposer first waits for the reports of the cells


@click.group()
def membership() -> None:
    """Add peers to a running network, and remove them."""


@membership.command("request")
@click.argument("peer_directory", type=OUTPUT_DIRECTORY)
@click.option(
    "--host",
    default=roster.ANY_HOST,
    help="Where others reach this device; not needed with --outbound-only or --intermittent.",
)
@click.option("--port", type=PORT, default=roster.DEFAULT_FIRST_PORT, help="Port for other peers.")
@click.option("--api-port", type=PORT, default=roster.DEFAULT_FIRST_API_PORT, help="HTTP API port.")
@click.option("--uplink-kbps", default=0, help="Link rate hint; 0 if unknown.")
@click.option("--downlink-kbps", default=0, help="Link rate hint; 0 if unknown.")
@click.option("--cohort", default="", help="Group of similar devices, such as a language.")
@click.option("--outbound-only", is_flag=True, help="The device accepts no inbound connections.")
@click.option(
    "--intermittent",
    is_flag=True,
    help="The device is often off. It votes, but the network does not need it to be online.",
)
@click.option("--non-voting", is_flag=True, help="No round waits for the vote of this server.")
def request_certificate(peer_directory: Path, host: str, cohort: str, **fields: Any) -> None:
    """On a device: create a key and a join request in the new PEER_DIRECTORY."""
    entry = roster.RosterEntry(
        roster.normalize_host(host), cohort=roster.normalize_cohort(cohort), **fields
    )
    click.echo(f"Send {create_request(peer_directory, entry)} to the operator.")


@membership.command("sign")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("requests", type=EXISTING_FILE, nargs=-1, required=True)
@click.option("--output", type=OUTPUT_FILE, required=True, help="File for the certificates.")
@peer_option
def sign_certificates(
    directory: Path, requests: tuple[Path, ...], output: Path, client: Client | None
) -> None:
    """Offline: sign the REQUESTS with the operator key or the enrollment key of DIRECTORY."""
    check_output_path(directory, output)
    certificates = sign_requests(directory, requests, client)
    write_document(output, certificates)
    for path, member in zip(requests, certificates.members, strict=True):
        click.echo(f"peer {member.index}: {path}")
    click.echo(f"Send {output} to these devices.")


@membership.command("install")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.argument("certificates_path", metavar="CERTIFICATES", type=EXISTING_FILE)
def install_membership(peer_directory: Path, certificates_path: Path) -> None:
    """On a device: complete PEER_DIRECTORY with its certificate from CERTIFICATES.

    For a peer that has its certificate, update that and its addresses of other peers.
    """
    certificates = read_document(certificates_path, Certificates)
    member = install_certificate(peer_directory, certificates)
    click.echo(
        f"This is peer {member.index} of network {certificates.genesis.compute_digest().hex()}.\n"
        f"Join with `tallynet peer run {peer_directory}`."
    )
    if (peer_directory / TICKET_NAME).exists():
        click.echo(f"Or run no peer, and use the gateways: `tallynet visit {peer_directory}`.")


@membership.command("revoke")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("indices", type=int, nargs=-1, required=True)
@click.option("--output", type=OUTPUT_FILE, required=True, help="File for the signed removals.")
@click.option("--force", is_flag=True, help="Also remove a peer whose index was issued twice.")
@click.option(
    "--confirm-loss",
    "is_loss_confirmed",
    is_flag=True,
    help="Accept the loss of these peers. Each, except a server that answers, is removed at once, "
    "with any labels and votes that only it has. Use it after `submit` has named what is at stake.",
)
@single_server_option
@peer_option
def revoke_certificates(
    directory: Path,
    indices: tuple[int, ...],
    output: Path,
    client: Client | None,
    **flags: bool,
) -> None:
    """As the operator, offline: sign the removal of the peers INDICES."""
    check_output_path(directory, output)
    removals = sign_removals(directory, indices, client, **flags)
    write_document(output, removals)
    click.echo(f"Signed {format_count(len(removals), 'removal')} for `tallynet membership submit`.")


@membership.command("submit")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.argument("removals_path", metavar="REMOVALS", type=EXISTING_FILE)
@click.option(
    "--timeout", type=SECONDS, default=180.0, help="Longest wait for the network's decision."
)
@click.option(
    "--allow-unregistered",
    "allows_unregistered",
    is_flag=True,
    help="Also revoke an enrollment key's indices that no device has registered, such as that of "
    "an unused ticket. A device that gets such an index later cannot join.",
)
def submit_removals(
    peer_directory: Path, removals_path: Path, timeout: float, allows_unregistered: bool
) -> None:
    """Submit signed REMOVALS through the running peer of PEER_DIRECTORY.

    It succeeds once a decision has applied or recorded each of them.
    """
    removals = read_document(removals_path, list[Removal])
    client = Client.from_peer_directory(peer_directory)
    listing, indices = client.get_members(), {removal.index for removal in removals}
    unregistered = find_unregistered_indices(listing, indices)
    if not allows_unregistered:
        require_issued_indices(listing, unregistered)
    first_peer_count = len(read_genesis(peer_directory).members)
    unavailable = find_unavailable_peers(client, listing)
    members, keys = listing.members, listing.enrollment_keys
    if stranded := list_stranded_peers(members, indices, first_peer_count, unavailable, keys):
        click.echo(
            f"Warning: {format_peers(stranded)} may know only the servers that this batch removes, "
            "and others that are unreachable or leaving. "
            "A removed server tells a device its successors, so keep one running until each has "
            "voted again. Otherwise the device needs `tallynet membership install` with new "
            "certificates.",
            err=True,
        )
    for key in list_stranded_enrollment_keys(listing, indices, unavailable):
        click.echo(
            f"Warning: the enrollment key for peers {key.first_index} to {key.stop_index - 1} may "
            "know no server that stays available, like the devices that it signs. In its "
            "directory, run `tallynet membership sign --peer PEER_DIRECTORY` once, and keep a "
            "removed server running until the devices that it has signed before have joined.",
            err=True,
        )
    print_wait_notice(timeout)
    leaving = submit_batch(client, removals, listing, timeout)
    if applied_count := len(indices) - len(leaving):
        click.echo(f"The network has applied {format_count(applied_count, 'removal')}.")
    if unregistered:
        click.echo(f"No device was registered as {format_peers(unregistered)}, and none can be.")
    if leaving:
        click.echo(
            f"Submitted {format_count(len(leaving), 'removal')}, which a decision has recorded; "
            f"the other peers first copy labels and fragments. Keep {format_peers(leaving)} "
            "running until removed."
        )
    if voided := leaving.intersection(item.index for item in removals if item.is_loss_confirmed):
        click.echo(
            f"Warning: that decision lists {format_peers(voided)} as reachable, so --confirm-loss "
            "has no effect. If such a peer is gone, submit the file again.",
            err=True,
        )


@membership.command("cancel")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
def cancel_removals(peer_directory: Path) -> None:
    """Withdraw the removals submitted through PEER_DIRECTORY that no decision has recorded."""
    client = Client.from_peer_directory(peer_directory)
    cancelled = client.cancel_removals()
    if cancelled.peers:
        warning = "" if cancelled.is_final else f" {PROPOSAL_WARNING}."
        click.echo(f"Withdrew the removal of {format_peers(cancelled.peers)}.{warning}")
        return
    pending = client.get_status().pending_removals
    if pending is not None and pending.state in ("accepted", "blocked"):
        raise click.ClickException(
            f"a decision has recorded {format_count(pending.count, 'removal')}, which cannot be "
            "withdrawn"
        )
    click.echo("This peer has no removal to withdraw.")
    if not cancelled.is_final:
        click.echo(
            "It has restarted since the last decision. It now withdraws any batch of its earlier "
            "process, but the next decision may still record that; check `tallynet membership "
            "list` then."
        )


@membership.command("list")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.option(
    "--absent-rounds",
    "absent_round_count",
    type=click.IntRange(min=0),
    default=0,
    help="Only peers that were registered for this many last final rounds and voted in none.",
)
@click.option(
    "--not-voted",
    "omits_voters",
    is_flag=True,
    help="Only peers that have no acknowledged vote in the open round.",
)
@click.option(
    "--not-confirmed",
    "omits_confirmers",
    is_flag=True,
    help="Only peers whose confirmation a decided round still waits for.",
)
@click.option(
    "--include-servers",
    "includes_servers",
    is_flag=True,
    help="With these three options, also list the servers, which need not vote to be in use.",
)
@click.option(
    "--format",
    "output_format",
    type=click.Choice(["table", "json", "indices"]),
    default="table",
    help="`indices` prints arguments for `membership revoke`.",
)
def list_members(
    peer_directory: Path,
    absent_round_count: int,
    omits_voters: bool,
    omits_confirmers: bool,
    includes_servers: bool,
    output_format: str,
) -> None:
    """List the registered peers, through the running peer of PEER_DIRECTORY."""
    client = Client.from_peer_directory(peer_directory)
    listing = client.get_members()
    members = [
        member
        for member in listing.members
        # After a join during the wait for confirmations, `first_round` is `last_final_round` + 2.
        if max(0, listing.last_final_round - max(member.last_round or 0, member.first_round - 1))
        >= absent_round_count
    ]
    if omits_voters:
        attendance = client.get_attendance(ATTENDANCE_TIMEOUT_SECONDS)
        if not attendance.is_complete:
            raise OperatorError(
                f"the votes of round {attendance.round} are unknown, because the proposer reaches "
                "too few always-on peers, or is new and has heard of no vote. Start the peers that "
                "`tallynet cluster status` names, and repeat the command after a minute"
            )
        cohorts = attendance.cohorts.values()
        absent = {index for item in cohorts for index in (*item.not_voted, *item.unreachable)}
        absent.difference_update(*(item.unreachable_voters for item in cohorts))
        members = [member for member in members if member.index in absent]
    if omits_confirmers:
        cohorts = client.get_attendance(ATTENDANCE_TIMEOUT_SECONDS).cohorts.values()
        absent = {index for item in cohorts for index in item.not_confirmed}
        members = [member for member in members if member.index in absent]
    if (absent_round_count or omits_voters or omits_confirmers) and not includes_servers:
        absent_count, members = len(members), [m for m in members if not m.is_server]
        if omitted_count := absent_count - len(members):
            omitted = format_count(omitted_count, "server")
            click.echo(f"Omitted {omitted} without a vote; see --include-servers.", err=True)
    if output_format == "json":
        click.echo(encode_document(replace(listing, members=members)), nl=False)
    elif output_format == "indices":
        click.echo("".join(f"{member.index}\n" for member in members), nl=False)
    else:
        click.echo(_format_members(members))
        total = format_count(len(listing.members), "registered peer")
        click.echo(f"{len(members)} of {total}, after round {listing.last_final_round}.")


def _format_members(members: list[MemberEntry]) -> str:
    """Pad the columns here, since `rich` is too slow for 40,000 rows."""
    rows: list[tuple[str, ...]] = [
        ("peer", "first round", "last vote", "address", "online", "cohort")
    ]
    for member in members:
        address = "outbound-only" if member.outbound_only else f"{member.host}:{member.port}"
        numbers = (member.index, member.first_round, member.last_round or "never")
        online = "intermittent" if member.intermittent else "always"
        rows.append((*map(str, numbers), address, online, member.cohort))
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
