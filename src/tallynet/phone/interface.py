"""What an application gives to a phone, and gets from it."""

import abc
import enum
import logging
from collections.abc import Sequence
from typing import NamedTuple

from numpy.typing import ArrayLike

from tallynet.errors import OperatorError
from tallynet.tally.vector import CountExponents, Vector
from tallynet.voter_protocol.statements import Task

logger = logging.getLogger("tallynet.phone")


class FinalLabels(NamedTuple):
    round_number: int
    labels: Vector
    count_exponents: CountExponents | None  # None unless `minimum_label_votes` is above 1
    decision_hash: str
    participant_count: int
    registered_count: int
    task_digest: str | None = None  # of the round; None in the archive of an earlier release


class Application:
    """A visit calls these methods. If the process is killed during one, the next visit repeats it.

    An exception ends the visit.
    """

    # Whether a visit downloads the file of each published task for which `has_task` is false.
    accepts_task_files = False
    # Whether it can vote on the task of the `Phone`, whatever `has_task` returns.
    has_task_of_phone = True

    def accept_labels(self, labels: FinalLabels) -> None:
        """Receive the labels of each final round, in the order of rounds.

        Fsync what you keep of them before you return: they do not come again.
        """

    def compute_vote(self, round_number: int) -> ArrayLike | None:
        """Return a class or -1 for each probe, or None to send no vote in this visit.

        The phone stores the vote before it sends it, and asks for no second one in that round,
        unless a server has refused its first request because the phone has expired.
        """
        return None

    def has_task(self, task: Task) -> bool:
        """Return whether it can vote on `task`. A phone enrolls only if it can on the open one.

        For an announced task, a true result tells the network that this phone is ready.
        """
        return False

    def is_ready_for_task(self, task: Task, minimum_label_votes: int) -> bool:
        """It has the announced `task`. Return False if it could not vote under these values."""
        return True

    def accept_task_file(self, task: Task, content: bytes) -> None:
        """Store the verified file of a published task, if the application can use it."""

    def select_task(self, task: Task, minimum_label_votes: int) -> bool:
        """The open round has `task`, and a label needs at least that many votes.

        Return whether to call `compute_vote`. That fails with `wrong_task` for an unknown task.
        """
        return True

    def discard_rounds(self, first_round: int) -> None:
        """The operator has recovered the network: the labels from `first_round` on are void.

        Fsync their removal before you return.
        """

    def accept_participation(self, round_number: int, is_counted: bool) -> None:
        """The servers have certified whether the round's result counts a vote of this phone."""

    def report_violation(self, description: str, certificates: Sequence[bytes]) -> None:
        """`certificates`, each an encoded `Signed`, prove that the servers broke a promise."""
        encoded = [item.hex() for item in certificates]
        fields = {"event": "promise_violated", "reason": description, "certificates": encoded}
        # A handler that prints no fields must not lose the proof.
        logger.error("%s: %s", description, " ".join(encoded), extra={"fields": fields})


class LabelStore(Application, abc.ABC):
    """An application that keeps the labels."""

    @abc.abstractmethod
    def read_labels(self, round_number: int) -> FinalLabels | None:
        """Return None if the phone has skipped that round, or has not reached it."""

    def get_last_learned_round(self) -> int | None:
        """A visit fetches the labels and the tasks that the store lacks from that round on."""
        return None

    def has_learned_task(self) -> bool:
        """If not, a visit fetches the tasks of the last learned round and of the next one."""
        return True

    def accept_lost_round(self, round_number: int, decision_hash: str) -> None:
        """The last learned round has this decision, and no server has its labels."""


class Outcome(enum.Enum):
    ENROLLING = "a gateway has the ticket, and will have the phone registered"
    VOTED = "the vote is acknowledged"
    VOTED_EARLIER = "the servers have an earlier vote of this phone, which stands"
    NOT_VOTED = "it is open, and this phone has no vote for it"
    CONFIRMED = "its result is confirmed, and waits for the confirmations of others"
    FORKED = "the servers have certified contradicting results; their operator must resolve that"
    TIMED_OUT = "no server has completed the visit before its deadline"


class VisitReport(NamedTuple):
    outcome: Outcome
    round_number: int  # the one after the last final round that the phone holds
    failures: dict[str, str]  # the last one of each URL


class RefusedError(OperatorError):
    """Two servers, or the only one, have refused a request that a retry will not change."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code  # of docs/voter-protocol.md
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"
