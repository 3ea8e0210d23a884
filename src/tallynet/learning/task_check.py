"""Whether a network was created for a task."""

import logging

from msgspec.structs import replace

from tallynet import client as api
from tallynet.errors import OperatorError
from tallynet.learning.task import BaseTask
from tallynet.protocol.genesis import Settings

_logger = logging.getLogger(__name__)


def add_averaged_count(settings: Settings, task: BaseTask) -> Settings:
    """The certificate of a task does not have the number of its averaged probes."""
    count = min(task.create_settings().averaged_probe_count, settings.probe_count)
    return replace(settings, averaged_probe_count=count)


def check_task(
    task: BaseTask, status: api.PeerStatus | Settings, last_final_round: int = 0
) -> bool:
    """Return False if the learner must abstain on every probe.

    Its abstention keeps the rounds final, which an order for a higher minimum needs.
    """
    settings = task.create_settings()
    names = ("probe_count", "class_count", "averaged_probe_count")
    has_equal_sizes = all(getattr(status, name) == getattr(settings, name) for name in names)
    if not (has_equal_sizes and task.has_digest(status.task_digest)):
        raise OperatorError(
            f"the peer's network has another task ({status.probe_count} probes, "
            f"{status.averaged_probe_count} of them averaged, {status.class_count} classes, "
            f"task digest {status.task_digest or 'unset'}); "
            f"this task needs a network created with {task.format_init_options()}"
        )
    if status.minimum_label_votes < task.minimum_label_votes:
        if task.abstains_below_minimum and last_final_round > 0:
            _logger.warning(
                "the network's minimum label votes is %d, and the task's is %d, so this learner "
                "abstains. The operator must run `tallynet settings set --minimum-label-votes %d` "
                "and then, in a network with phones, `tallynet gateway publish`",
                status.minimum_label_votes,
                task.minimum_label_votes,
                task.minimum_label_votes,
            )
            return False
        if task.requires_minimum_label_votes:
            raise OperatorError(
                f"the network's minimum label votes is {status.minimum_label_votes}, and the "
                f"task's is {task.minimum_label_votes}, so labels would publish private words; "
                f"this task needs a network created with {task.format_init_options()}"
            )
        _logger.warning(
            "the network's minimum label votes is %d, and the task's is %d: "
            "a label can publish what fewer peers voted",
            status.minimum_label_votes,
            task.minimum_label_votes,
        )
    return True
