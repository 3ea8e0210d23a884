"""The votes that are in no recorded sum. No peer copies them, so their repair is a fold."""

from collections.abc import Callable

from tallynet.protocol.chain.history import History
from tallynet.protocol.roles.maintenance.repair_labels import LabelRepair
from tallynet.protocol.roles.maintenance.repair_share import Share
from tallynet.protocol.roles.maintenance.silent_servers import SilentServers
from tallynet.protocol.roles.maintenance.unsummed_votes import UnsummedVotes


class VoteShare(Share):
    def __init__(
        self,
        history: History,
        votes: UnsummedVotes,
        silent_servers: SilentServers,
        labels: LabelRepair,
        get_handover_height: Callable[[], int],
        list_lost_rounds: Callable[[], list[int]],
    ) -> None:
        self._history = history
        self._votes = votes
        self._silent_servers = silent_servers
        self._labels = labels
        self._get_handover_height = get_handover_height
        self._list_lost_rounds = list_lost_rounds  # no fold can replace their votes

    def find_missing_round(self) -> int | None:
        rounds = set(self._votes.list_missing_rounds()) - set(self._list_lost_rounds())
        return min(rounds, default=None)

    def needs_leaving_peers(self) -> bool:
        return bool(self._list_handover_rounds())

    def list_blocked_rounds(self) -> list[int]:
        label_rounds = self._labels.list_blocked_rounds()
        silent = self._silent_servers.peers | self._history.epoch.layout.absent
        return [
            number
            for number in self._list_handover_rounds()
            if number - 1 in label_rounds or self._votes.is_blocked(number, silent)
        ]

    def check_timeouts(self) -> None:
        self._votes.check_timeouts()

    def _list_handover_rounds(self) -> set[int]:
        """Return the rounds with unsummed votes that a leaving peer may hold."""
        rounds = self._votes.list_rounds_before(self._get_handover_height())
        return set(rounds) - set(self._list_lost_rounds())
