"""The leader of one ballot. The caller delivers its requests, and retransmits them."""

from tallynet.consensus.adoption import select_log
from tallynet.consensus.messages import Accept, Ballot, Log, Prepare, Reply, compute_digest
from tallynet.consensus.peer_set import PeerSet
from tallynet.consensus.quorum import QuorumRule, Responders


class Leader:
    def __init__(self, ballot: Ballot, rule: QuorumRule, known_log: Log) -> None:
        """`known_log` is any log accepted in a lower ballot. It saves transferring that log."""
        assert known_log.ballot < ballot
        self.ballot = ballot
        self.prepare = Prepare(ballot, known_log.log_id)
        self.is_prepared = False
        self.promised = Responders()
        self.incarnations: dict[int, int] = {}  # by acceptor, as it reports its own
        self.confirmed: dict[int, int] = {}  # the same, as others report it
        self.entries: tuple[bytes, ...] = ()
        self.commit_length = 0
        self.higher_ballot: Ballot | None = None  # set once this ballot is preempted
        self.rule = rule
        self._known_log = known_log
        self._promises = Reply(ballot)  # merged, until phase 1 has ended
        self._digests = [b""]  # by log length
        self.has_conflict = False  # whether a quorum has promised, but no log is safe to adopt
        self._accepted: dict[int, Responders] = {}  # by log length, above `commit_length`

    def handle_reply(self, reply: Reply) -> None:
        if reply.ballot != self.ballot:
            return
        if self._has_foreign_entries(reply):
            self.higher_ballot = self.higher_ballot or self.ballot
            return
        if reply.higher_ballot is not None:
            self.higher_ballot = max(reply.higher_ballot, self.higher_ballot or self.ballot)
        if not self.is_prepared:
            self._promises = self._promises.merge(reply)
        self.promised |= reply.responders
        self.incarnations.update(reply.incarnations)
        self.confirmed.update(reply.confirmed)
        for length in self._accepted:
            if length <= reply.length:
                self._accepted[length] |= reply.responders

    def check_quorums(self, unreachable: PeerSet) -> None:
        """Update `is_prepared` and `commit_length` from the replies so far."""
        if not self.is_prepared and self.rule.is_quorum(self.promised, unreachable):
            log = self.select_log(self.rule)
            self.is_prepared, self.has_conflict = log is not None, log is None
            for entry in () if log is None else log.entries:
                self.append_entry(entry)
        for length, responders in list(self._accepted.items()):
            if not self.rule.is_quorum(responders, unreachable):
                break
            self.commit_length = length
            del self._accepted[length]

    def select_log(self, rule: QuorumRule) -> Log | None:
        """Return the log to adopt, or None if none is safe. The promises must be a quorum."""
        return select_log(self._known_log, self._promises, rule)

    def get_digest(self, length: int) -> bytes:
        return self._digests[length]

    def append_entry(self, entry: bytes) -> None:
        assert self.is_prepared
        self.entries += (entry,)
        self._digests.append(compute_digest([entry], self._digests[-1]))
        self._accepted[len(self.entries)] = Responders()

    def build_accept(self, start: int) -> Accept:
        return Accept(self.ballot, start, self.entries[start:])

    def is_blocked(self, unreachable: PeerSet) -> bool:
        """Return whether every reachable member has replied, and they cannot commit."""
        has_all_replies = self.rule.members <= self.promised.members | unreachable
        has_quorum = self.rule.is_quorum(self.promised - unreachable, unreachable)
        return has_all_replies and (self.has_conflict or not has_quorum)

    def _has_foreign_entries(self, reply: Reply) -> bool:
        """Return whether another process has proposed in this ballot, as before a snapshot."""
        logs = [(i.length, i.digest) for i, _ in reply.log_ids if i.ballot == self.ballot]
        return any(
            self._digests[length : length + 1] != [digest]
            for length, digest in [*logs, (reply.length, reply.digest)]
        )
