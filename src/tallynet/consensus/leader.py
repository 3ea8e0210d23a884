"""The leader of one ballot. The caller delivers its requests, and retransmits them."""

from tallynet.consensus.messages import Accept, Ballot, Log, Prepare, Reply
from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import QuorumRule, Responders


class Leader:
    def __init__(self, ballot: Ballot, rule: QuorumRule, known_log: Log) -> None:
        """`known_log` is any log accepted in a lower ballot. It saves transferring that log."""
        assert known_log.ballot < ballot
        self.ballot = ballot
        self.prepare = Prepare(ballot, known_log.version)
        self.is_prepared = False
        self.promised = Responders()
        self.incarnations: dict[int, int] = {}  # by acceptor, as it reports its own
        self.confirmed: dict[int, int] = {}  # the same, as others report it
        self.entries: tuple[bytes, ...] = ()
        self.commit_length = 0
        self.higher_ballot: Ballot | None = None  # set once this ballot is preempted
        self.rule = rule
        self._newest_log = known_log
        self._accepted: dict[int, Responders] = {}  # by log length, above `commit_length`

    def handle_reply(self, reply: Reply) -> None:
        if reply.ballot != self.ballot:
            return
        if reply.higher_ballot is not None:
            self.higher_ballot = max(reply.higher_ballot, self.higher_ballot or self.ballot)
        if reply.newer_log is not None and reply.newer_log.version > self._newest_log.version:
            self._newest_log = reply.newer_log
        self.promised |= reply.responders
        self.incarnations.update(reply.incarnations)
        self.confirmed.update(reply.confirmed)
        for length in self._accepted:
            if length <= reply.length:
                self._accepted[length] |= reply.responders

    def check_quorums(self, unreachable: PeerSet) -> None:
        """Update `is_prepared` and `commit_length` from the replies so far."""
        if not self.is_prepared and self.rule.is_quorum(self.promised, unreachable):
            self.is_prepared = True
            for entry in self._newest_log.entries:
                self.append_entry(entry)
        for length, responders in list(self._accepted.items()):
            if not self.rule.is_quorum(responders, unreachable):
                break
            self.commit_length = length
            del self._accepted[length]

    def append_entry(self, entry: bytes) -> None:
        assert self.is_prepared
        self.entries += (entry,)
        self._accepted[len(self.entries)] = Responders()

    def build_accept(self, start: int) -> Accept:
        return Accept(self.ballot, start, self.entries[start:])

    def is_blocked(self, unreachable: PeerSet) -> bool:
        """Return whether every reachable member has replied, and they are not a quorum."""
        has_all_replies = self.rule.members <= self.promised.members | unreachable
        return has_all_replies and not self.rule.is_quorum(self.promised - unreachable, unreachable)
