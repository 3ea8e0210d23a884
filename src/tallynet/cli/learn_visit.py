"""`tallynet learn visit`."""

from pathlib import Path

import click

from tallynet.cli import learn_models
from tallynet.cli.options import EXISTING_DIRECTORY, vote_on_every_probe_option
from tallynet.cli.visit import backlog_option, deadline_option, print_report
from tallynet.learning.checkpoint import lock_checkpoint, move_damaged_checkpoint
from tallynet.learning.visiting_learner import VisitingLearner
from tallynet.phone import Outcome, Phone
from tallynet.runtime.files import is_existing_path


@click.command("visit")
@click.argument("peer_directory", type=EXISTING_DIRECTORY)
@learn_models.task_option
@learn_models.training_text_option
@learn_models.training_checkpoint_option
@learn_models.model_option
@vote_on_every_probe_option
@deadline_option
@backlog_option
def visit_and_learn(
    peer_directory: Path,
    task_path: Path,
    text_path: Path,
    checkpoint_path: Path,
    model_name: str,
    votes_on_every_probe: bool,
    timeout: float,
    backlog: int | None,
) -> None:
    """As the phone of PEER_DIRECTORY: confirm, learn, vote and exit. It needs no running peer."""
    learn_models.check_training_text(text_path, checkpoint_path)
    phone = Phone(peer_directory)
    with lock_checkpoint(target_path := checkpoint_path.resolve()):
        move_damaged_checkpoint(target_path)
        task = learn_models.read_training_task(task_path, target_path)
        model, prepare_vote = learn_models.create_learner(
            model_name, task, text_path, is_existing_path(target_path), votes_on_every_probe
        )
        learner = VisitingLearner(model, task, peer_directory, target_path, prepare_vote)
        report = phone.run_visit(learner, timeout, backlog)
        if report.outcome not in (Outcome.TIMED_OUT, Outcome.FORKED):
            learner.learn_new_rounds()  # a confirmation does not wait for the training
    print_report(report)
    click.echo(f"{checkpoint_path} holds the model after round {learner.completed_round}.")
