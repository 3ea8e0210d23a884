"""`tallynet task`: change the probes or the vocabulary of a running network."""

import hashlib
from pathlib import Path

import click

from tallynet.cli.options import EXISTING_DIRECTORY, EXISTING_FILE, ROUND_NUMBER, SECONDS
from tallynet.cli.settings import report_order
from tallynet.cli.signing import decision_timeout_option, print_wait_notice
from tallynet.client import Client
from tallynet.cluster.task_orders import publish_task
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import MAXIMUM_TASK_FILE_BYTES, Settings
from tallynet.runtime.documents import parse_file
from tallynet.runtime.files import PUBLIC_FILE_MODE, replace_file


@click.group()
def task() -> None:
    """Change the probes or the vocabulary of a running network."""


@task.command("publish")
@click.argument("directory", type=EXISTING_DIRECTORY)
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.argument("task_path", metavar="TASK", type=EXISTING_FILE)
@click.option("--probes", "probe_count", type=int, help="Of a TASK in a format of your own.")
@click.option("--classes", "class_count", type=int, help="Of a TASK in a format of your own.")
@click.option("--averaged-probes", "averaged_probe_count", type=int, help="With --probes.")
@click.option("--task-digest", help="With --probes. By default, the SHA-256 of TASK.")
@decision_timeout_option
def publish_task_file(
    directory: Path,
    peer_directory: Path,
    task_path: Path,
    timeout: float,
    **values: int | str | None,
) -> None:
    """Sign TASK with the key of DIRECTORY, and distribute it through PEER_DIRECTORY's server.

    TASK is a file of `tallynet learn build` or, with --probes and --classes, any file. The network
    switches to it once enough voters report that they have it; `tallynet settings show` follows
    that.
    """
    content = _read_file(task_path)
    options = {name: value for name, value in values.items() if value is not None}
    if options and not {"probe_count", "class_count"} <= options.keys():
        raise click.UsageError("Give both --probes and --classes, or neither and no other size.")
    settings = _describe_task(task_path, content, options)
    client = Client.from_peer_directory(peer_directory)
    print_wait_notice(timeout)
    report_order(publish_task(directory, client, settings, content, timeout))


@task.command("fetch")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.argument("output_path", metavar="OUTPUT", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--round", "round_number", type=ROUND_NUMBER, help="By default, the open round.")
@click.option("--announced", "is_announced", is_flag=True, help="The task that is to follow.")
@click.option("--timeout", type=SECONDS, default=60.0, help="Time to wait for the peer's download.")
def fetch_task_file(
    peer_directory: Path,
    output_path: Path,
    round_number: int | None,
    is_announced: bool,
    timeout: float,
) -> None:
    """Write the file of a round's task to OUTPUT, and print its SHA-256."""
    if is_announced and round_number is not None:
        raise click.UsageError("Give --round or --announced, not both.")
    client = Client.from_peer_directory(peer_directory)
    answer = client.get_settings(round_number)
    if (settings := answer.announced_task if is_announced else answer.settings) is None:
        raise OperatorError("no task is announced")
    if not settings.task_file_digest:
        raise OperatorError(f"round {answer.round} has the network's first task, which has no file")
    content = client.read_task_file(settings.task_file_digest, timeout)
    replace_file(output_path, content, PUBLIC_FILE_MODE)
    click.echo(settings.task_file_digest)


@task.command("restore")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.argument("task_path", metavar="TASK", type=EXISTING_FILE)
def restore_task_file(peer_directory: Path, task_path: Path) -> None:
    """Give PEER_DIRECTORY's server the file of a published task that every server has lost."""
    client, content = Client.from_peer_directory(peer_directory), _read_file(task_path)
    file_digest = hashlib.sha256(content).hexdigest()
    if all(o.changes.get("task_file_digest") != file_digest for o in client.get_settings().orders):
        raise OperatorError(
            f"no published task has the file {task_path}, with SHA-256 {file_digest}"
        )
    client.upload_task_file(content)


def _describe_task(path: Path, content: bytes, options: dict[str, int | str]) -> Settings:
    """Learners are ready once they have a file, so its order must have the file's own settings."""
    from tallynet.learning.text_task import read_text_task  # it imports SciPy

    try:
        settings = read_text_task(path, tokenizer=None).create_settings()
    except OperatorError:
        if not options:
            raise
        values = {"task_digest": hashlib.sha256(content).hexdigest()} | options
        try:
            return Settings(**values)  # type: ignore[arg-type]
        except ValueError as error:
            raise click.UsageError(str(error)) from error
    for name, value in options.items():
        if value != (actual := getattr(settings, name)):
            raise click.UsageError(f"{name} is {value}; the task in {path} has {actual}.")
    return settings


def _read_file(path: Path) -> bytes:
    if not (content := parse_file(path, bytes, MAXIMUM_TASK_FILE_BYTES)):
        raise OperatorError(f"{path} is empty")
    return content
