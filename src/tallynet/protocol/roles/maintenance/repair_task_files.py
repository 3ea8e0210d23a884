"""Each server stores the file of every published task. services/task_files/ fetches them."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.roles.maintenance.repair_share import Share
from tallynet.protocol.services.task_files.service import TaskFiles
from tallynet.voter_protocol.statements import TaskFile


class TaskFileShare(Share):
    """A file that no server has stays missing, since the operator can upload it again."""

    def __init__(self, detector: FailureDetector, history: History, files: TaskFiles) -> None:
        self._detector = detector
        self._history = history
        self._files = files

    def find_missing_round(self) -> int | None:
        return min(self._find_missing_files().values(), default=None)

    def needs_leaving_peers(self) -> bool:
        return any(map(self._files.list_leaving_sources, self._find_missing_files()))

    def list_blocked_rounds(self) -> list[int]:
        suspected = self._detector.suspected
        return sorted(
            number
            for file, number in self._find_missing_files().items()
            if any(peer in suspected for peer in self._files.list_leaving_sources(file))
        )

    def check_timeouts(self) -> None:
        """`TaskFiles` has its own check, since outbound-only peers download too."""

    def restart_searches(self, includes_lost: bool) -> None:
        self._files.restart_downloads()

    def _find_missing_files(self) -> dict[TaskFile, int]:
        """Return them with the first round of their task. An announced one has the open round."""
        settings = self._history.keyring.settings
        first_rounds, open_round = settings.first_rounds_by_file, self._history.epoch.round_number
        return {
            file: first_rounds.get(file, open_round)
            for file in self._files.list_needed_files()
            if file.file_size and not self._files.store.is_durable(file.file_digest)
        }
