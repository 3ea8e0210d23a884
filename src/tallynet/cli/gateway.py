"""`tallynet gateway`."""

import ssl
from collections.abc import Collection, Sequence
from pathlib import Path

import click

from tallynet.cli.options import EXISTING_DIRECTORY, EXISTING_FILE, OUTPUT_FILE, PORT, SECONDS
from tallynet.cli.signing import check_output_path, decision_timeout_option, print_wait_notice
from tallynet.client import Client
from tallynet.cluster.gateway_authority import AUTHORITY_KEY_NAME, allows_signatures, read_tls_root
from tallynet.cluster.gateways import (
    REQUEST_NAME,
    GatewayRequest,
    enable_cluster_gateways,
    enable_gateway,
)
from tallynet.cluster.key_file import read_key_file
from tallynet.cluster.manifest import PEERS_NAME, load_cluster
from tallynet.cluster.server_lists import (
    load_authority,
    read_network_keyring,
    sign_server_list,
    submit_server_list,
)
from tallynet.cluster.signer import open_signer
from tallynet.cluster.tickets import DEFAULT_BATCH_TIMEOUT_SECONDS, import_phones, issue_tickets
from tallynet.errors import OperatorError
from tallynet.formatting import format_count, format_peers
from tallynet.phone.transport import verify_server_certificate
from tallynet.runtime.directory import SERVER_LIST_NAME, read_genesis
from tallynet.runtime.documents import read_document
from tallynet.runtime.files import PUBLIC_FILE_MODE, is_existing_path, replace_file
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME, GatewayConfig
from tallynet.voter_protocol.fields import INDEX
from tallynet.voter_protocol.statements import Ticket

directory_argument = click.argument("directory", type=EXISTING_DIRECTORY)
peer_argument = click.argument("peer_directory", type=EXISTING_DIRECTORY)


@click.group()
def gateway() -> None:
    """Serve phones over HTTPS, and enroll them."""


@gateway.command("enable")
@peer_argument
@click.option("--port", type=PORT, help="Port for phones, if it is not that of the peer.")
@click.option("--url", default="", help="URL for phones, if it is not https://HOST:PORT.")
def enable_peer(peer_directory: Path, port: int | None, url: str) -> None:
    """Make the server of PEER_DIRECTORY a gateway, from its next start."""
    enable_gateway(peer_directory, GatewayConfig(port=port), url)
    path = peer_directory / REQUEST_NAME
    click.echo(
        f"Wrote {path}, for `tallynet gateway certify` and `gateway publish --add`.\n"
        f"The peer needs {peer_directory / TLS_CERTIFICATE_NAME} before it starts again."
    )


@gateway.command("init")
@directory_argument
def initialize_gateways(directory: Path) -> None:
    """Enable and certify the first 15 servers whose directories are in the cluster DIRECTORY.

    A network of release 0.2.0 or earlier needs it for its phones, and then `gateway publish`.
    """
    cluster = load_cluster(directory)
    with open_signer(directory) as signer:
        indices = enable_cluster_gateways(cluster, load_authority(directory, signer.keyring))
    click.echo(
        f"New gateways: {format_peers(indices) if indices else 'none'}. Start or restart them, "
        f"then run `tallynet gateway publish`. Keep {directory / AUTHORITY_KEY_NAME} like the "
        "operator key."
    )


@gateway.command("certify")
@directory_argument
@click.argument("request_path", metavar="REQUEST", type=EXISTING_FILE)
@click.option("--output", type=OUTPUT_FILE, required=True, help="File for the certificate.")
def certify_gateway(directory: Path, request_path: Path, output: Path) -> None:
    """Issue the TLS certificate of a gateway's REQUEST."""
    check_output_path(directory, output)
    request = read_document(request_path, GatewayRequest)
    with open_signer(directory) as signer:
        certificate = request.issue_certificate(load_authority(directory, signer.keyring))
    replace_file(output, certificate, PUBLIC_FILE_MODE)
    click.echo(f"Wrote {output}. Peer {request.server.index} reads it as {TLS_CERTIFICATE_NAME}.")


@gateway.command("publish")
@directory_argument
@peer_argument
@click.option(
    "--add",
    "request_paths",
    type=EXISTING_FILE,
    multiple=True,
    help="Request of a gateway to add or to update.",
)
@click.option("--remove", "removed", type=int, multiple=True, help="Index of a server to remove.")
@click.option("--tls-root", type=EXISTING_FILE, help="PEM certificate of your own TLS authority.")
@click.option(
    "--platform-tls", is_flag=True, help="Have phones trust their platform's authorities."
)
@click.option(
    "--first-replaced-round",
    type=click.IntRange(1, INDEX.maximum),
    help="Have phones discard their results from this round on. A recovery sets it by itself.",
)
@decision_timeout_option
def publish_list(
    directory: Path,
    peer_directory: Path,
    request_paths: tuple[Path, ...],
    removed: tuple[int, ...],
    tls_root: Path | None,
    platform_tls: bool,
    first_replaced_round: int | None,
    timeout: float,
) -> None:
    """Sign the next server list, and submit it through the running peer of PEER_DIRECTORY.

    A first list without --add has the gateways of `gateway init`.
    """
    if tls_root is not None and platform_tls:
        raise click.UsageError("Give at most one of --tls-root and --platform-tls.")
    root = b"" if platform_tls else None if tls_root is None else read_tls_root(tls_root)
    added = [read_document(path, GatewayRequest) for path in request_paths]
    print_wait_notice(timeout)
    client = Client.from_peer_directory(peer_directory)
    if not (added or is_existing_path(directory / SERVER_LIST_NAME)):
        added = _read_initial_requests(directory, client)
    if added or removed or root is not None:
        _check_tls_certificates(directory, client, added, removed, root)
    orders = sign_server_list(directory, client, added, removed, root, first_replaced_round or 0)
    newest = submit_server_list(directory, client, orders, timeout)
    click.echo(
        f"Server list {newest.content.sequence} has {format_peers(newest.servers)}, with a quorum "
        f"of {newest.content.quorum}. Ship {directory / SERVER_LIST_NAME} with the application."
    )


def _read_initial_requests(directory: Path, client: Client) -> list[GatewayRequest]:
    """Return those of `gateway init`, which also enables the directories of removed servers."""
    paths = sorted(directory.glob(f"{PEERS_NAME}/*/{REQUEST_NAME}"))
    registered = {member.index for member in client.get_members().members}
    requests = (read_document(path, GatewayRequest) for path in paths)
    return [request for request in requests if request.server.index in registered]


def _check_tls_certificates(
    directory: Path,
    client: Client,
    added: Sequence[GatewayRequest],
    removed: Collection[int],
    tls_root: bytes | None,
) -> None:
    """Refuse a list under which a phone would refuse every gateway that this machine reaches."""
    lists = read_network_keyring(read_genesis(directory), client).server_lists
    if tls_root is None and not lists:  # the first one has the operator's own authority
        return
    root = lists[-1].content.tls_root if tls_root is None else tls_root
    servers = [*(lists[-1].content.servers if lists else ()), *(item.server for item in added)]
    urls = {server.index: server.url for server in servers if server.index not in removed}
    refusals = []
    for url in dict.fromkeys(urls.values()):
        try:
            if allows_signatures(verify_server_certificate(url, root)):
                return
            refusals.append(f"  {url}: its keyUsage lacks digitalSignature")
        except ssl.SSLCertVerificationError as error:
            refusals.append(f"  {url}: {error.verify_message}")
        except OSError:
            continue  # phones may have a route that this machine lacks
    if refusals:
        message = f"phones would refuse these gateways; first replace their {TLS_CERTIFICATE_NAME}"
        raise OperatorError("\n".join([f"{message}, and restart them:", *refusals]))


@gateway.command("ticket")
@directory_argument
@click.argument("public_key")
@click.option("--cohort", default="", help="Group of similar devices, such as a language.")
@click.option("--output", type=OUTPUT_FILE, required=True, help="File for the ticket.")
def issue_ticket(directory: Path, public_key: str, cohort: str, output: Path) -> None:
    """Issue the ticket of a phone, whose PUBLIC_KEY is an uncompressed P-256 point in hexadecimal.

    DIRECTORY is the operator's, or that of an enrollment key.
    """
    check_output_path(directory, output)
    try:
        key = bytes.fromhex(public_key)
    except ValueError as error:
        raise click.BadParameter(
            f"expected hexadecimal: {error}", param_hint="PUBLIC_KEY"
        ) from error
    (ticket,) = issue_tickets(directory, [key], cohort)
    replace_file(output, ticket)
    click.echo(f"Wrote the ticket of voter {Ticket.decode_record(ticket).voter} to {output}.")


@gateway.command("import")
@directory_argument
@peer_argument
@click.argument("key_file", type=EXISTING_FILE)
@click.option("--cohort", default="", help="Group of similar devices, such as a language.")
@click.option("--output", type=OUTPUT_FILE, help="CSV file for the index of each key.")
@click.option(
    "--timeout",
    type=SECONDS,
    default=DEFAULT_BATCH_TIMEOUT_SECONDS,
    show_default=True,
    help="Seconds to wait for the decision of each batch.",
)
def import_keys(
    directory: Path,
    peer_directory: Path,
    key_file: Path,
    cohort: str,
    output: Path | None,
    timeout: float,
) -> None:
    """Register many phones at once, through the running peer of PEER_DIRECTORY.

    KEY_FILE has one public key on each line, as for `gateway ticket`. DIRECTORY is the operator's,
    or that of an enrollment key.
    """
    if output is not None:
        check_output_path(directory, output)
    keys, title_line_count, has_other_columns = read_key_file(key_file)
    if title_line_count:
        lines = format_count(title_line_count, "line")
        click.echo(f"Ignored {lines} before the first key.", err=True)
    if has_other_columns:
        click.echo("Ignored the columns other than that of the keys.", err=True)
    client = Client.from_peer_directory(peer_directory)
    indices = import_phones(directory, client, keys, cohort, timeout)
    if output is not None:
        rows = (f"{key.hex()},{index}\n" for key, index in zip(keys, indices, strict=True))
        replace_file(output, "".join(["public_key,voter\n", *rows]).encode())
    click.echo(f"Registered {format_count(len(set(indices)), 'phone')}.")
