"""`tallynet visit`, and what it shares with `tallynet learn visit`."""

from pathlib import Path

import click

from tallynet.cli.options import EXISTING_DIRECTORY, EXISTING_FILE, ROUND_NUMBER, SECONDS
from tallynet.client import load_vote
from tallynet.phone import Outcome, Phone, VisitReport
from tallynet.phone.interface import FinalLabels
from tallynet.phone.label_archive import LabelArchive
from tallynet.phone.phone import DEFAULT_TIMEOUT_SECONDS
from tallynet.tally.vector import Vector
from tallynet.voter_protocol.statements import Task

deadline_option = click.option(
    "--deadline",
    "timeout",
    type=SECONDS,
    default=DEFAULT_TIMEOUT_SECONDS,
    help="Send no request after this time. The next visit continues.",
)
backlog_option = click.option(
    "--backlog", type=ROUND_NUMBER, help="Skip all but this many of the final rounds."
)


class _FixedVote(LabelArchive):
    def __init__(
        self,
        phone_directory: Path,
        vote: tuple[int, Path] | None,
        task_digest: str | None,
        ready_task_digest: str | None,
    ) -> None:
        super().__init__(phone_directory)
        self._task_digest, self._ready_task_digest = task_digest, ready_task_digest
        self._votes = {vote[0]: load_vote(vote[1])} if vote else {}

    def accept_labels(self, labels: FinalLabels) -> None:
        super().accept_labels(labels)
        path = self.get_path(labels.round_number)
        click.echo(f"round {labels.round_number}: labels stored in {path}")

    def has_task(self, task: Task) -> bool:
        return task.task_digest in (self._task_digest, self._ready_task_digest)

    def select_task(self, task: Task, minimum_label_votes: int) -> bool:
        expected = self._task_digest
        if expected is None and task.task_digest != self._ready_task_digest:
            return bool(self._votes)  # the visit compares it with the network's first task
        if self._votes and task.task_digest != expected:
            message = f"the round has the task {task.task_digest!r}; --task-digest is {expected!r}"
            raise click.ClickException(message)
        return bool(self._votes)

    def compute_vote(self, round_number: int) -> Vector | None:
        return self._votes.pop(round_number, None)

    @property
    def has_unused_vote(self) -> bool:
        return bool(self._votes)


@click.command("visit")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@click.option(
    "--vote",
    type=(ROUND_NUMBER, EXISTING_FILE),
    metavar="ROUND FILE",
    help="Vote the .npy FILE if ROUND is open, unless the phone has a vote for it.",
)
@click.option("--task-digest", help="The task of the vote, if it is not the network's first one.")
@click.option("--ready-task-digest", help="An announced task on which you can vote.")
@deadline_option
@backlog_option
def visit_gateways(
    peer_directory: Path,
    vote: tuple[int, Path] | None,
    task_digest: str | None,
    ready_task_digest: str | None,
    timeout: float,
    backlog: int | None,
) -> None:
    """As the phone of PEER_DIRECTORY: fetch new labels, confirm or vote, and exit.

    It needs no running peer. Final labels are written to PEER_DIRECTORY/state/labels/ROUND.npz.
    """
    application = _FixedVote(peer_directory, vote, task_digest, ready_task_digest)
    print_report(report := Phone(peer_directory).run_visit(application, timeout, backlog))
    if vote and application.has_unused_vote:
        cause = f"round {vote[0]} is not open, or the phone has a vote for it"
        if report.outcome is Outcome.ENROLLING:
            cause = "the phone is not registered yet; repeat this command"
        click.echo(f"{vote[1]} was not used: {cause}.", err=True)


def print_report(report: VisitReport) -> None:
    """Raise `ClickException` if the visit is not complete."""
    summary = f"round {report.round_number}: {report.outcome.value}"
    if report.outcome in (Outcome.TIMED_OUT, Outcome.FORKED):
        details = (f"  {url}: {failure}" for url, failure in sorted(report.failures.items()))
        raise click.ClickException("\n".join([summary, *details]))
    click.echo(summary)
