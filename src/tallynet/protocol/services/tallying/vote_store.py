"""What this peer stores of one attempt's votes: fragments and closed sets."""

import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.custody import Custody
from tallynet.protocol.chain.history import Epoch, History
from tallynet.protocol.chain.saved_vote import read_own_vote_id, read_saved_vote
from tallynet.protocol.chain.vote_ids import read_archived_set
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.fetch import Fetch, Fetches
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import Outcome, classify_failure
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.messages.reports import InputLost, VoteCorrupt
from tallynet.protocol.messages.tallying import (
    ClosedSetReply,
    ClosedSetRequest,
    FragmentBatchReply,
    FragmentBatchRequest,
    FragmentsReply,
    FragmentsRequest,
)
from tallynet.protocol.placement.delegation import is_replicated
from tallynet.protocol.placement.layout import Cell
from tallynet.protocol.placement.repairers import iterate_past_repairers
from tallynet.protocol.records.cell_log import (
    Admissions,
    VoteId,
    compute_closed_set_checksum,
    is_id_of_vote,
)
from tallynet.protocol.records.serialization import RemoteProtocolError, decode_value, encode_value
from tallynet.protocol.services.tallying.fragment_store import FragmentStore, Location, VoteKey
from tallynet.protocol.services.tallying.vote_id_collector import VoteIdCollector
from tallynet.protocol.services.tallying.voter_connections import VoterConnections
from tallynet.protocol.versions import VERSION_8

# Above this size, a `FragmentsReply` has only the fragments that a rebuild needs, to fit a frame.
MAX_REDUNDANT_REPLY_BYTES = 2**23
UNCOMPRESSED_BYTES_PER_PROBE = 2


class VoteStore:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        history: History,
        epoch: Epoch,
        collected_ids: dict[tuple[int, int], Admissions],
        connections: VoterConnections,
        fragment_store: FragmentStore,
    ) -> None:
        self._environment = environment
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self.fragment_store = fragment_store
        self.epoch = epoch
        self.custody = Custody(history, epoch)
        self._on_change: Callable[[], None] = lambda: None
        self._history = history
        self._closed_sets: dict[int, Admissions | None] = {}  # None: the disk has none
        # By cell: the ids in the archives that lack some phones, as release 0.3.0 has copied them.
        self._partial_sets: dict[int, Admissions] = {}
        self._fetches = Fetches()
        self._connections = connections
        self._collected_ids = collected_ids  # by (height, cell index)
        self._collectors: dict[int, VoteIdCollector] = {}  # by cell index, for a failed fetch
        # With (cell index, current height). A failing rebuild searches them on every check.
        self._repairers: tuple[tuple[int, int] | None, list[int]] = (None, [])
        self._report_time = self._clock.now  # the earliest for the next report of a loss

    @property
    def current_height(self) -> int:
        return self._history.height

    @property
    def is_round_open(self) -> bool:
        return self.epoch.round_number > self._history.last_final_round

    @property
    def is_fetching(self) -> bool:
        return bool(self._fetches)

    @property
    def _is_retained(self) -> bool:
        """Whether a ledger lists this height's votes, and their voters still store them."""
        first_round = self._history.first_retained_round
        return self.custody.is_listed and self.epoch.round_number >= first_round

    @property
    def _is_archived(self) -> bool:
        """Whether vote id replicas store the vote ids of this height."""
        history, number = self._history, self.epoch.round_number
        return number < history.first_retained_round or history.is_summed(number, self.epoch.height)

    @property
    def fragments(self) -> Mapping[VoteKey, Mapping[int, Location]]:
        """The stored ones, by vote and then by fragment index."""
        return self.fragment_store.locations

    def set_listener(self, on_change: Callable[[], None]) -> None:
        """Call `on_change` after each addition of a closed set."""
        self._on_change = on_change

    def close(self) -> None:
        self.save_fragments()
        self._on_change = lambda: None  # breaks a reference cycle, which frees memory at once

    def get_fragment(self, voter: int, vote_id: VoteId, fragment_index: int) -> bytes | None:
        return self.fragment_store.read_fragment((voter, vote_id), fragment_index)

    def has_fragment(self, voter: int, vote_id: VoteId, fragment_index: int) -> bool:
        return fragment_index in self.fragments.get((voter, vote_id), ())

    @property
    def allows_hedges(self) -> bool:
        """Whether a round waits for these votes, and they are small enough to be fetched twice."""
        is_current, layout = self.epoch.height == self._history.height, self.epoch.layout
        return is_current and is_replicated(self.estimate_fragment_bytes(), layout.slice_count)

    def select_source(
        self, candidates: Iterable[int], current: int | None, wait_start: float, absent: PeerSet
    ) -> int | None:
        """Return the peer to ask for data that the first candidate has, and others must recreate.

        This peer's suspicion may predate the end of a partition. So the first candidate is skipped
        only if a leader lists it in `absent`, or if it has failed or stayed silent since
        `wait_start`. Until then it is returned although it is suspected, and the caller waits.
        """
        detector, iterator, allows_hedges = self._detector, iter(candidates), self.allows_hedges
        if (first := next(iterator, None)) is None:
            return None
        is_reachable = detector.watch_peer(first, is_optional=first in absent)
        if not (is_reachable or self._is_absent(first, wait_start, absent)):
            return first
        candidates = itertools.chain([first], iterator)
        return detector.select_substitute(
            candidates, current, wait_start if allows_hedges else None
        )

    def estimate_fragment_bytes(self, vote: tuple[int, VoteId] | None = None) -> int:
        """Return the size of a stored fragment of the vote, else the mean size, else 0."""
        sizes = (
            item.byte_count for item in (self.fragments.get(vote, {}) if vote else {}).values()
        )
        return next(sizes, self.fragment_store.mean_fragment_bytes)

    def estimate_slice_bytes(self) -> int:
        """Unlike `estimate_fragment_bytes`, it assumes the worst if no fragment is here."""
        vote_bytes = UNCOMPRESSED_BYTES_PER_PROBE * self.epoch.settings.probe_count
        return self.estimate_fragment_bytes() or max(1, vote_bytes // self.epoch.layout.slice_count)

    def add_fragments(self, fragments: list[Fragment]) -> None:
        """Keep `fragments` in memory until `save_fragments`. A stored one is never replaced."""
        cell = None
        for voter, _, fragment_index, _ in fragments:
            if cell is None or voter not in cell.voters:
                cell = self.get_voter_cell(voter)
            cell.check_fragment_index(fragment_index)
        self.fragment_store.add_fragments(fragments)

    def save_fragments(self) -> None:
        """Fragments that arrive after the decision that has erased their height stay in memory."""
        if self._history.needs_votes(self.epoch.round_number, self.epoch.height):
            self.fragment_store.save_fragments()

    def request_connections(self, cell: Cell, voters: PeerSet) -> None:
        self._connections.request_connections(self.epoch, cell, voters)

    def is_connected(self, voter: int) -> bool:
        return self._connections.is_connected(voter)

    def get_voter_cell(self, voter: int) -> Cell:
        if (cell := self.epoch.layout.get_cell(voter)) is None:
            raise RemoteProtocolError(f"peer {voter} is no voter at height {self.epoch.height}")
        return cell

    def get_closed_set(self, cell_index: int) -> Admissions | None:
        if cell_index not in self._closed_sets and cell_index < len(self.epoch.layout.cells):
            closed_set = self._read_closed_set(cell_index)
            if closed_set is not None and self._contradicts_decision(cell_index, closed_set):
                self._add_partial_set(cell_index, closed_set)
                closed_set = None
            self._closed_sets[cell_index] = closed_set
        return self._closed_sets.get(cell_index)

    def add_closed_set(self, cell_index: int, closed_set: Admissions) -> None:
        if self.get_closed_set(cell_index) is None:
            self._closed_sets[cell_index] = closed_set
            self._disk.write_row(self._build_key(cell_index), encode_value(closed_set))
            self._fetches.pop(cell_index, None)
            self._collected_ids.pop((self.epoch.height, cell_index), None)
            self._outbox.notify_progress()
            self._on_change()

    def fetch_closed_set(self, cell: Cell) -> Admissions | None:
        """Return the closed set of `cell`, or start fetching it and return None.

        If no source has all archived ids, return those that some have.
        """
        if (closed_set := self.get_closed_set(cell.index)) is None:
            self._fetches.demand_value(cell.index, lambda: self._create_fetch(cell))
            if self.get_partial_set(cell) and self.has_search_ended(cell):
                return self.get_partial_set(cell)
        return closed_set

    def get_partial_set(self, cell: Cell) -> Admissions:
        return self._partial_sets.get(cell.index, {}) if self._is_archived else {}

    def get_silent_sources(self, cell: Cell) -> PeerSet | None:
        """Return the sources of the closed set that have not answered, if its search has failed.

        Outbound-only voters are omitted: they are asked only while they are connected.
        """
        if (fetch := self._fetches.get(cell.index)) is None or fetch.silent_sources is None:
            return None
        collector = self._collectors.get(cell.index)
        if self._is_retained if collector is None else collector.is_waiting:
            return None
        members = self._history.epoch.registry.members
        return PeerSet.from_indices(
            peer
            for peer in fetch.silent_sources
            if peer in cell.rule.members or (peer in members and members[peer].is_dialable)
        )

    def has_search_ended(self, cell: Cell) -> bool:
        """Return whether each source lacks the closed set or, twice in a row, has been silent."""
        silent_sources = self.get_silent_sources(cell)
        if classify_failure(silent_sources, self._history.epoch.registry.indices) is Outcome.ABSENT:
            return True
        return silent_sources is not None and self._fetches[cell.index].failure_count > 1

    def report_loss(
        self,
        cell: Cell,
        silent_sources: PeerSet | None,
        voter: int | None = None,
        is_corrupt: bool = False,
    ) -> None:
        """Report the vote of `voter`, or else the closed set, if a tally needs it.

        For the open round, the proposer aborts if the reports continue, and its polls reach none of
        `silent_sources`. A final round is lost once no server is silent, which a decision records.
        Repeat the call on every tick while the loss lasts: one search can outlast a report.
        """
        history, height, number = self._history, self.epoch.height, self.epoch.round_number
        current, index = history.epoch, self._environment.identity.index
        if self._clock.now < self._report_time or number < history.first_retained_round:
            return
        if (is_final := number < current.round_number) and (
            number in history.lost_rounds
            or classify_failure(silent_sources, current.registry.servers) is not Outcome.ABSENT
        ):
            return
        is_needed = height == current.height or any(
            batch.height == height and cell.index in batch.closed_set_checksums
            for batch in history.get_ledger(number).batches
            if voter is not None or not batch.is_recovered  # its decision has the closed set
        )
        route = cell if height == current.height else current.layout.get_cell(index)
        if is_needed and route is not None:
            self._report_time = self._clock.now + self._timing.retry_delay_seconds
            self._outbox.count_mark(Mark.CLOSED_SET_LOST if voter is None else Mark.VOTE_LOST)
            is_corrupt &= not is_final and current.settings.cluster_version >= VERSION_8
            report = (VoteCorrupt if is_corrupt else InputLost)(
                current.height,
                0,
                route.index,
                voter,
                silent_sources or NO_PEERS,
                is_final,
                batch_cell=None if height == current.height else (height, cell.index),
            )
            self._outbox.send_message(index, report)

    def request_successors(self, silent_executors: PeerSet) -> None:
        """Ask for a decision without `silent_executors`, so that other servers may fetch votes.

        Repeat the call on every tick, like that of `report_loss`.
        """
        index, epoch = self._environment.identity.index, self._history.epoch
        is_needed = (
            self.custody.is_listed
            and self.epoch.round_number < epoch.round_number
            and silent_executors & epoch.layout.reachable
        )
        cell = epoch.layout.get_cell(index)
        if is_needed and cell is not None and self._clock.now >= self._report_time:
            self._report_time = self._clock.now + self._timing.retry_delay_seconds
            report = InputLost(epoch.height, 0, cell.index, None, silent_executors, is_final=True)
            self._outbox.send_message(index, report)

    def is_search_inconclusive(self, silent_sources: PeerSet | None, unreachable: PeerSet) -> bool:
        """Return whether a search has failed, and another peer may reach one of its sources.

        `unreachable` is from the proposer. For an old height, the last decision takes its place.
        """
        current = self._history.epoch
        available = current.registry.acceptors - unreachable
        if self.epoch.height < current.height:
            available &= current.layout.reachable
        return classify_failure(silent_sources, available) is Outcome.INCONCLUSIVE

    def iterate_repairers(self, cell: Cell) -> Iterator[int]:
        """Yield the peers that can have fragments of `cell` as successors, or from format 6."""
        current = self._history.epoch
        if self.custody.is_listed:
            if (key := (cell.index, current.height)) != self._repairers[0]:
                peers = iterate_past_repairers(current.layout, self.epoch.height, cell)
                self._repairers = (key, list(peers))
            yield from self._repairers[1]

    def handle_closed_set_request(self, sender: int, request: ClosedSetRequest) -> None:
        cell_index = request.cell_index
        closed_set = self.get_closed_set(cell_index)
        own_id = None
        own_cell = self.epoch.layout.get_cell(self._environment.identity.index)
        if closed_set is None and self._is_retained and own_cell and own_cell.index == cell_index:
            own_id = read_own_vote_id(self._disk, self.epoch.round_number, self.epoch.height)
        if closed_set is None and self._is_archived:
            closed_set = self._partial_sets.get(cell_index)
        heights = (self._history.height, self.epoch.height)
        self._outbox.send_message(sender, ClosedSetReply(*heights, cell_index, closed_set, own_id))

    def handle_closed_set_reply(self, sender: int, reply: ClosedSetReply) -> None:
        if (fetch := self._fetches.get(reply.cell_index)) is None:
            return
        if reply.closed_set is None or self._contradicts_decision(
            reply.cell_index, reply.closed_set
        ):
            self._add_partial_set(reply.cell_index, reply.closed_set or {})
            if (collector := self._collectors.get(reply.cell_index)) is not None:
                collector.add_reply(sender, reply.own_vote_id)
            fetch.handle_refusal(sender)
            return
        cell = self.epoch.layout.cells[reply.cell_index]
        if any(self.get_voter_cell(voter) is not cell for voter in reply.closed_set):
            raise RemoteProtocolError(f"the closed set of cell {cell.index} has a foreign voter")
        self._outbox.count_mark(Mark.CLOSED_SET_FETCHED)
        self.add_closed_set(cell.index, reply.closed_set)

    def handle_fragments_request(self, sender: int, request: FragmentsRequest) -> None:
        voter, vote_id = request.voter, request.vote_id
        stored = self.fragment_store.read_fragments((voter, vote_id))
        fragments = [Fragment(voter, vote_id, *item) for item in stored.items()]
        if sum(map(len, stored.values())) > MAX_REDUNDANT_REPLY_BYTES:
            fragments = sorted(fragments)[: self.get_voter_cell(voter).slice_count]
        is_own = voter == self._environment.identity.index and self.custody.is_listed
        saved = read_saved_vote(self._disk, self.epoch.round_number) if is_own else None
        has_vote = saved is not None and is_id_of_vote(vote_id, saved.digest)
        heights = (self._history.height, self.epoch.height)
        is_source = has_vote and not (
            fragments or self._environment.identity.certificate.is_dialable
        )
        slices = saved.slices if saved is not None and is_source else None
        reply = FragmentsReply(*heights, voter, fragments, has_vote=has_vote, slices=slices)
        self._outbox.send_message(sender, reply)

    def handle_batch_request(self, sender: int, request: FragmentBatchRequest) -> None:
        """The reply omits the votes that would not fit a frame."""
        fragments, byte_count = [], 0
        for vote in request.votes:
            stored = self.fragment_store.read_fragments(vote)
            if (
                byte_count := byte_count + sum(map(len, stored.values()))
            ) > MAX_REDUNDANT_REPLY_BYTES:
                break
            fragments += [Fragment(*vote, *item) for item in stored.items()]
        heights = (self._history.height, self.epoch.height)
        self._outbox.send_message(sender, FragmentBatchReply(*heights, request.votes[0], fragments))

    def check_timeouts(self) -> None:
        self._fetches.check_timeouts()
        self._collectors = {i: item for i, item in self._collectors.items() if i in self._fetches}
        for cell_index, fetch in list(self._fetches.items()):
            if (
                fetch.silent_sources is not None
                and self._is_retained
                and self._has_checksum(cell_index)
            ):
                self._rebuild_closed_set(cell_index)
            else:
                self._collectors.pop(cell_index, None)

    def _has_checksum(self, cell_index: int) -> bool:
        batch = self.custody.read_batch()
        return batch is not None and cell_index in batch.closed_set_checksums

    def _rebuild_closed_set(self, cell_index: int) -> None:
        if cell_index not in self._collectors:
            batch = self.custody.read_batch()
            assert batch is not None
            self._collectors[cell_index] = VoteIdCollector(
                self._environment,
                self._detector,
                self._history,
                self._connections,
                self.epoch.height,
                cell_index,
                batch.voters & self.epoch.layout.cells[cell_index].voters,
                batch.closed_set_checksums[cell_index],
                self._collected_ids.setdefault((self.epoch.height, cell_index), {}),
            )
        collector = self._collectors[cell_index]
        if (closed_set := collector.collect_ids()) is None:
            self.request_connections(self.epoch.layout.cells[cell_index], collector.missing_voters)
        else:
            self._outbox.count_mark(Mark.CLOSED_SET_REBUILT)
            self.add_closed_set(cell_index, closed_set)

    def _is_absent(self, peer: int, wait_start: float, absent: PeerSet) -> bool:
        # No partition that has ended explains a refused connection, or an outage.
        is_gone = peer in absent or peer in self._detector.refusing | self._detector.missing
        if is_gone or self._detector.has_failed_since(peer, wait_start):
            return True
        current = self._history.epoch
        if self.epoch.height < current.height and peer not in current.layout.reachable:
            return True
        timeout = self._timing.ping_timeout_seconds
        if self.allows_hedges:
            timeout = self._detector.hedge_timeout_seconds
        return self._clock.check_deadline(wait_start + timeout)

    def _create_fetch(self, cell: Cell) -> Fetch:
        height = self.epoch.height
        return Fetch(
            self._detector,
            lambda: self._iterate_closed_set_sources(cell),
            lambda: ClosedSetRequest(self._history.height, height, cell.index),
            lambda: self.report_loss(cell, self.get_silent_sources(cell)),
        )

    def _iterate_closed_set_sources(self, cell: Cell) -> Iterator[int]:
        """Once the cell is listed, thousands of phones must not precede its repairers."""
        leaders = cell.iterate_leaders(self.epoch.height)
        if self.custody.is_listed:
            current = self._history.epoch
            servers = current.layout.placement.servers
            sources = servers | (cell.rule.members & current.registry.indices)
            leaders = filter(sources.__contains__, leaders)
        return itertools.chain(leaders, self.iterate_repairers(cell))

    def _read_closed_set(self, cell_index: int) -> Admissions | None:
        cells = self.epoch.layout.cells
        if (row := self._disk.read_row(self._build_key(cell_index))) is not None:
            return decode_value(row, Admissions)
        if self._is_archived:
            return read_archived_set(self._disk, self.epoch.height, cells[cell_index])
        return None

    def _contradicts_decision(self, cell_index: int, closed_set: Admissions) -> bool:
        batch = self.custody.read_batch()
        if batch is None or cell_index not in batch.closed_set_checksums:
            return False
        if batch.closed_set_checksums[cell_index] == compute_closed_set_checksum(closed_set):
            return False
        # The ids of removed voters are not archived, which voids the checksum.
        counted = batch.voters & self.epoch.layout.cells[cell_index].voters
        registry = self._history.epoch.registry
        registered = counted & (registry.indices | registry.expired)
        voters = PeerSet.from_indices(closed_set)
        return not (self._is_archived and registered <= voters <= counted and voters != counted)

    def _add_partial_set(self, cell_index: int, vote_ids: Admissions) -> None:
        """`vote_ids` contradict the decision. Keep them if the reason is that they lack phones."""
        if not (vote_ids and self._is_archived and (batch := self.custody.read_batch())):
            return
        counted = batch.voters & self.epoch.layout.cells[cell_index].voters
        voters = PeerSet.from_indices(vote_ids)
        if counted & self._history.epoch.registry.acceptors <= voters <= counted != voters:
            self._partial_sets[cell_index] = self._partial_sets.get(cell_index, {}) | vote_ids

    def _build_key(self, cell_index: int) -> Key:
        return Key(Table.CLOSED_SET, self.epoch.height, cell_index.to_bytes(8))
