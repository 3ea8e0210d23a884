"""Recreates fragments whose holder is gone.

All requests for one vote go to one peer, so a vote is rebuilt once however many of its fragments
are missing. That peer is the vote's delegate or its voter if possible, since they have all of it.

A peer that fails to rebuild a vote reports which sources were silent, and the proposer judges the
loss; see environment/request.py. If any was, it also refuses, and the requester turns to the next.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.chain.saved_vote import read_saved_vote
from tallynet.protocol.chain.vote_slices import build_fragments, decode_vote, rebuild_slices
from tallynet.protocol.environment.detector import FailureDetector
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.environment.marks import Mark
from tallynet.protocol.environment.request import PendingRequest
from tallynet.protocol.genesis import MINIMUM_QUORUM_PERCENT
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.messages.tallying import (
    FragmentsReply,
    FragmentsRequest,
    RestoreRequest,
)
from tallynet.protocol.placement.delegation import (
    MAX_BATCHED_SLICE_BYTES,
    get_delegates,
    iterate_delegates,
    needs_delegate,
)
from tallynet.protocol.placement.layout import Cell, rotate_items
from tallynet.protocol.placement.placement import MAX_KBPS
from tallynet.protocol.placement.rebuilders import (
    GROUP_UPLOAD_SECONDS,
    iterate_fragment_sources,
    iterate_rebuilders,
)
from tallynet.protocol.records.cell_log import VoteId
from tallynet.protocol.records.registry import compute_fraction
from tallynet.protocol.services.tallying.vote_store import VoteStore
from tallynet.tally.codec import VectorCodec
from tallynet.tally.envelope import split_envelope
from tallynet.tally.erasure import MAXIMUM_FRAGMENT_COUNT

SPARE_FRAGMENT_COUNT = 4
# One peer fetches at most this much for unfinished rebuilds, or one vote, or at the current height
# a whole group of votes (placement/rebuilders.py). Later ones wait.
MAX_REBUILD_BYTES = 400_000
MAX_BACKGROUND_REBUILD_BYTES = 32_000  # the same for a final round


@dataclass(eq=False)
class Rebuild:
    voter: int
    vote_id: VoteId
    cell: Cell
    search: PendingRequest
    vote: tuple[VoteId, list[bytes]] | None = None  # the result, as its id and slices
    encoded: list[bytes] | None = None  # the result's fragments, once they are needed
    has_reached_quorum: bool = False  # of the holders, at the last failure
    fragments: dict[int, bytes] = field(default_factory=dict)  # by index
    tunnel_deadline: float = math.inf  # finite once a holder is asked through another peer
    tunnel_times: dict[int, float] = field(default_factory=dict)  # of each holder's last request
    contributors: set[int] = field(default_factory=set)
    # An ordered set of (peer, fragment index).
    requests: dict[tuple[int, int], None] = field(default_factory=dict)
    # Only of a released height: the tunnel is tried after a failed pass, and can still serve them.
    refused_requests: dict[tuple[int, int], None] = field(default_factory=dict)

    @property
    def silent_sources(self) -> PeerSet | None:
        return self.search.silent_sources

    @property
    def is_pending(self) -> bool:
        """Whether it counts toward `MAX_REBUILD_BYTES`."""
        return self.vote is None and not self.has_reached_quorum


class FragmentReconstruction:
    def __init__(
        self,
        environment: Environment,
        detector: FailureDetector,
        disk: Disk,
        store: VoteStore,
        codec: VectorCodec,
        tunnel: HolderTunnel,
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._index = environment.identity.index
        self._timing = environment.identity.timing
        self._detector = detector
        self._disk = disk
        self._epoch = store.epoch
        self._store = store
        self._codec = codec
        self._tunnel = tunnel
        # By (voter, current height), which can change the candidates: the peer that was asked last.
        self._sources: dict[tuple[int, int], int] = {}
        self._request_times: dict[tuple[int, int], float] = {}  # by (voter, fragment index)
        self._dispersed: dict[tuple[int, VoteId], list[bytes]] = {}  # by (voter, vote id)
        self._dispersers: dict[int, int] = {}  # by voter: who has last sent a large fragment
        self._restores = defaultdict[int, PendingRequest](
            lambda: PendingRequest(detector)
        )  # by voter
        self._rebuilds: dict[tuple[int, VoteId], Rebuild] = {}
        self.absent = NO_PEERS  # according to the leader of this peer's cell

    @property
    def is_finished(self) -> bool:
        return all(rebuild.vote is not None for rebuild in self._rebuilds.values())

    def add_vote(self, voter: int, vote_id: VoteId, fragments: list[bytes]) -> None:
        """Keep a vote that this peer disperses, so that it need not be rebuilt."""
        self._dispersed[voter, vote_id] = fragments

    def record_disperser(self, sender: int, fragments: list[Fragment]) -> None:
        """`sender` has the whole votes, and a connection to this peer."""
        for voter, _, _, data in fragments:
            if len(data) > MAX_BATCHED_SLICE_BYTES:
                self._dispersers[voter] = sender

    def has_dispersed_vote(self, voter: int, vote_id: VoteId) -> bool:
        return (voter, vote_id) in self._dispersed

    def discard_vote(self, voter: int, vote_id: VoteId) -> None:
        self._dispersed.pop((voter, vote_id), None)

    def request_fragment(
        self, voter: int, vote_id: VoteId, fragment_index: int, unreachable: PeerSet
    ) -> PeerSet | None:
        """Have the fragment added to the store. Repeat the call on every tick until it is.

        Once each source has refused or is unreachable, return the holders that have not refused.
        """
        cell, restore = self._store.get_voter_cell(voter), self._restores[voter]
        unreachable |= self.absent
        current = self._sources.get(key := (voter, self._store.current_height))
        request_time = self._request_times.setdefault((voter, fragment_index), self._clock.now)
        if current is not None and current in restore.answered:
            current = None
        source = restore.select_source(
            self._iterate_sources(cell, voter, vote_id, restore),
            lambda sources: self._store.select_source(sources, current, request_time, unreachable),
        )
        if source is None:
            return cell.rule.members - restore.answered
        self._sources[key] = source
        # On a slow link, the fragment may still be in transit from its dispersal.
        is_late = self._clock.now >= request_time + self._detector.delays.get_delay(source)
        if cell.holders[fragment_index] != self._index:  # unless it went to a holder that is gone
            is_late |= self._store.get_closed_set(cell.index) is not None
        if self._detector.watch_peer(source) and is_late and restore.is_due(source, fragment_index):
            request = RestoreRequest(
                self._store.current_height,
                self._epoch.height,
                voter,
                vote_id,
                fragment_index,
                unreachable & cell.voters,
            )
            self._outbox.send_message(source, request)
        return None

    def rebuild_vote(self, voter: int, vote_id: VoteId) -> Rebuild:
        """Start rebuilding the vote, or renew the demand for it."""
        if (rebuild := self._rebuilds.get((voter, vote_id))) is None:
            cell = self._store.get_voter_cell(voter)
            rebuild = Rebuild(voter, vote_id, cell, PendingRequest(self._detector))
            self._rebuilds[voter, vote_id] = rebuild
            rebuild.encoded = self._dispersed.get((voter, vote_id))
            envelopes = (rebuild.encoded or [])[: rebuild.cell.slice_count]
            slices: list[bytes] | None = [split_envelope(item)[0] for item in envelopes]
            if not slices and voter == self._index:
                slices = self._read_own_slices(rebuild.cell, vote_id)
            if slices:
                rebuild.vote = (vote_id, slices)
            if rebuild not in self._list_queued_rebuilds():
                self._request_fragments(rebuild)
        rebuild.search.renew_demand()
        return rebuild

    def handle_restore_request(self, sender: int, request: RestoreRequest) -> None:
        cell = self._store.get_voter_cell(request.voter)
        cell.check_fragment_index(request.fragment_index)
        self._detector.adopt_suspicions(request.unreachable)
        rebuild = self.rebuild_vote(request.voter, request.vote_id)
        rebuild.requests[sender, request.fragment_index] = None
        self._answer_requests(rebuild)

    def handle_restore_reply(self, sender: int, reply: FragmentsReply) -> None:
        if not reply.fragments:
            self._restores[reply.voter].handle_denial(sender)
            self._clock.schedule_check(self._clock.now)
        else:
            self._store.add_fragments(reply.fragments)
            if self._epoch.height < self._store.current_height:  # see rebuild_window.py
                self._clock.schedule_check(self._clock.now)

    def handle_fragments_reply(self, sender: int, reply: FragmentsReply) -> None:
        for rebuild in list(self._rebuilds.values()):
            if rebuild.voter != reply.voter or rebuild.vote is not None:
                continue
            if reply.has_vote:  # it answers a `RestoreRequest`, so nothing is lost
                rebuild.search.handle_answer(sender)
            else:
                rebuild.search.handle_denial(sender)
            for _, vote_id, fragment_index, data in reply.fragments:
                if rebuild.vote_id == vote_id and fragment_index < MAXIMUM_FRAGMENT_COUNT:
                    rebuild.fragments[fragment_index] = data
                    rebuild.contributors.add(sender)
            if reply.slices:
                self._add_voter_slices(rebuild, reply.slices)
            self._decode_vote(rebuild)
            self._answer_requests(rebuild)
            if sender not in rebuild.contributors:  # another holder is asked in its place
                self._clock.schedule_check(self._clock.now)

    def check_timeouts(self) -> None:
        self._rebuilds = {
            k: item for k, item in self._rebuilds.items() if not item.search.is_expired
        }
        queued = set(self._list_queued_rebuilds())
        for rebuild in self._rebuilds.values():
            if rebuild not in queued:
                self._request_fragments(rebuild)

    def _read_own_slices(self, cell: Cell, vote_id: VoteId) -> list[bytes] | None:
        saved = read_saved_vote(self._disk, self._epoch.round_number)
        return None if saved is None else self._convert_slices(cell, vote_id, saved.slices)

    def _convert_slices(
        self, cell: Cell, vote_id: VoteId, slices: list[bytes]
    ) -> list[bytes] | None:
        """The voter may have saved its vote with the slices of another height."""
        if (vector := decode_vote(self._codec, slices, vote_id)) is None:
            return None
        if len(slices) == cell.slice_count:
            return slices
        return self._codec.encode_slices(vector, cell.slice_count)

    def _add_voter_slices(self, rebuild: Rebuild, saved_slices: list[bytes]) -> None:
        """Store all of the vote: most holders have no connection to its voter, and ask this one."""
        if (slices := self._convert_slices(rebuild.cell, rebuild.vote_id, saved_slices)) is None:
            return
        slices = build_fragments(self._codec, rebuild.cell, rebuild.vote_id, slices)[: len(slices)]
        rebuild.fragments = dict(enumerate(slices))
        vote = (rebuild.voter, rebuild.vote_id)
        self._store.add_fragments([Fragment(*vote, *item) for item in enumerate(slices)])

    def _is_outbound_source(self, voter: int) -> bool:
        """Return whether only the peers to which `voter` has connected can fetch its vote."""
        member = self._epoch.registry.members[voter]
        is_outbound = not (voter == self._index or member.is_dialable or member.is_intermittent)
        return is_outbound and self._store.custody.is_listed

    def _list_queued_rebuilds(self) -> list[Rebuild]:
        """Return those above the budget. A failed rebuild keeps its share until it expires."""
        pending = [rebuild for rebuild in self._rebuilds.values() if rebuild.is_pending]
        if len(pending) < 2:  # the estimate would index all fragments of the height
            return []
        vote_bytes = self._store.estimate_fragment_bytes() * self._epoch.layout.slice_count
        limit = MAX_REBUILD_BYTES if self._store.is_round_open else MAX_BACKGROUND_REBUILD_BYTES
        member = self._epoch.registry.find_member(self._index)
        if member is not None and self._epoch.height == self._store.current_height:
            kbps = min(member.uplink_kbps, MAX_KBPS)  # the votes of a group share their frames
            limit = max(limit, int(GROUP_UPLOAD_SECONDS * kbps * 1000 / 8))
        return pending[max(1, limit // max(1, vote_bytes)) :]

    def _iterate_sources(
        self, cell: Cell, voter: int, vote_id: VoteId, restore: PendingRequest
    ) -> Iterator[int]:
        """Yield the peers that probably have the whole vote, then holders that can rebuild it."""
        epoch, member = self._epoch, self._epoch.registry.members[voter]
        is_small = self._store.estimate_fragment_bytes((voter, vote_id)) <= MAX_BATCHED_SLICE_BYTES
        # A delegate has its votes in memory only.
        is_current = epoch.height == self._store.current_height
        if is_small:
            rebuilders = iterate_delegates(epoch.layout, cell, epoch.height, voter)
        else:
            rebuilders = self._iterate_rebuilders(cell, voter)
        candidates = itertools.chain(rebuilders, self._store.custody.iterate_successors(cell))
        holders = (peer for peer in candidates if peer not in restore.answered)
        if is_small and is_current and voter in get_delegates(epoch.layout, cell, epoch.height):
            yield from itertools.islice(holders, 1)
        elif (disperser := self._dispersers.get(voter)) is not None:
            yield disperser
        itself = [] if member.is_intermittent else [voter]  # a phone answers no request
        # A slow voter needs seconds for the handshakes and slices that a mass dropout asks of it.
        is_slow = is_current and not is_small and needs_delegate(member, cell)
        if (member.is_dialable and not is_slow) or voter == self._index:
            yield from itself
        yield from holders
        yield from itself  # an outbound-only one may be connected

    def _iterate_rebuilders(self, cell: Cell, voter: int) -> Iterator[int]:
        """Yield the holders for a large vote. Those of a decided height take one vote at a time."""
        epoch = self._epoch
        if epoch.height == self._store.current_height:
            yield from iterate_rebuilders(epoch.settings, epoch.layout.placement, cell, voter)
        else:  # consecutive offsets spread the rebuilds evenly
            yield from cell.iterate_holders(len(cell.voters & PeerSet.from_range(0, voter)))

    def _request_fragments(self, rebuild: Rebuild) -> None:
        is_tunneling = rebuild.vote is None and self._request_through_tunnel(rebuild)
        if rebuild.vote is None and rebuild.silent_sources is not None and not is_tunneling:
            owners = self._find_unheard_owners(rebuild)
            is_corrupt = len(rebuild.fragments) >= rebuild.cell.slice_count
            if is_corrupt and self._store.custody.has_exhausted_recoveries(rebuild.voter):
                owners = NO_PEERS  # the holders that made it recoverable have answered
            # A voter that is reachable is asked by the requester, and reports its own failure.
            is_asked = rebuild.voter in owners & self._store.epoch.registry.acceptors
            if not (is_asked and self._detector.watch_peer(rebuild.voter)):
                self._store.report_loss(rebuild.cell, owners, rebuild.voter, is_corrupt)
        if rebuild.vote is not None:
            return
        spare_count, slice_count = SPARE_FRAGMENT_COUNT, rebuild.cell.slice_count
        if self._epoch.height < self._store.current_height:  # few slices mean large fragments
            spare_count = min(spare_count, slice_count // spare_count)
        count = max(1, spare_count + max(0, slice_count - len(rebuild.fragments)))
        sources, delay = self._iterate_holders(rebuild), self._timing.ping_timeout_seconds
        for peer in rebuild.search.select_recipients(
            sources, delay, count, self._store.is_round_open
        ):
            heights = (self._store.current_height, self._epoch.height)
            request = FragmentsRequest(*heights, rebuild.voter, rebuild.vote_id)
            self._outbox.send_message(peer, request)
            if peer not in rebuild.cell.rule.members:
                self._outbox.count_mark(Mark.REPAIRED_FRAGMENT_REQUESTED)
        self._clock.schedule_tick()
        if not (rebuild.search.is_waiting or is_tunneling):
            self._handle_failure(rebuild)

    def _request_through_tunnel(self, rebuild: Rebuild) -> bool:
        """Return whether to wait for a silent holder of a recovered vote that others reach."""
        if not (rebuild.silent_sources and self._store.custody.is_released):
            return False
        silent = rebuild.silent_sources & rebuild.cell.rule.members
        tunnel = self._tunnel
        holders = list(filter(tunnel.find_route, silent))
        # Their answers may wait behind votes. They come last, since they may also have stopped.
        holders += [peer for peer in silent if peer not in holders and tunnel.has_answered(peer)]
        now, timeout = self._clock.now, self._timing.tally_timeout_seconds
        for peer in holders[: rebuild.cell.slice_count]:
            rebuild.tunnel_deadline = min(rebuild.tunnel_deadline, now + timeout)
            # A timer would repeat a reply that is still queued on a thin link.
            time = rebuild.tunnel_times.get(peer)
            is_due = time is None or tunnel.has_drained(peer, time)
            if is_due and peer not in rebuild.contributors:
                rebuild.tunnel_times[peer] = now
                heights = (self._store.current_height, self._epoch.height)
                request = FragmentsRequest(*heights, rebuild.voter, rebuild.vote_id)
                self._tunnel.send_request(peer, request)
        return (
            now < rebuild.tunnel_deadline
            if holders
            else any(map(self._tunnel.is_searching, silent))
        )

    def _iterate_holders(self, rebuild: Rebuild) -> Iterator[int]:
        """Yield the sources of fragments. Each kind follows once none of the last is awaited."""
        search, voter = rebuild.search, rebuild.voter
        holders = rotate_items(rebuild.cell.holders, voter)
        is_large = self._store.estimate_fragment_bytes() > MAX_BATCHED_SLICE_BYTES
        if is_large and self._epoch.height == self._store.current_height:
            placement = self._epoch.layout.placement
            holders = iterate_fragment_sources(placement, rebuild.cell, self._index)
        is_source = self._is_outbound_source(voter) and self._store.is_connected(voter)
        voters = [voter] if is_source else []
        for sources in (holders, self._store.iterate_repairers(rebuild.cell), voters):
            for peer in () if search.is_waiting else dict.fromkeys(sources):
                if peer in rebuild.contributors:  # its fragments are not fetched twice
                    search.handle_answer(peer)
                yield peer

    def _handle_failure(self, rebuild: Rebuild) -> None:
        """Call it while no source is left. The proposer aborts if no holder returns."""
        answered = rebuild.search.answered
        quorum = compute_fraction(len(rebuild.cell.holders), MINIMUM_QUORUM_PERCENT)
        rebuild.has_reached_quorum = len(answered & rebuild.cell.rule.members) >= quorum
        is_voter_unheard = self._is_outbound_source(rebuild.voter) and rebuild.voter not in answered
        if is_voter_unheard:
            self._store.request_connections(rebuild.cell, PeerSet.from_indices([rebuild.voter]))
        refused = [rebuild] if is_voter_unheard or self._find_unheard_owners(rebuild) else []
        if not rebuild.has_reached_quorum:  # the others would fail in the same way
            refused += self._list_queued_rebuilds()
        for item in refused:
            for peer in dict.fromkeys(peer for peer, _ in item.requests):
                self._outbox.count_mark(Mark.RESTORE_REFUSED)
                self._send_reply(peer, item.voter, [])
            if self._store.custody.is_released:
                item.refused_requests |= item.requests
            item.requests.clear()

    def _find_unheard_owners(self, rebuild: Rebuild) -> PeerSet:
        """Return the silent sources of a failed rebuild, and its voter, which has the vote."""
        assert rebuild.silent_sources is not None
        voter = rebuild.voter
        is_source = voter != self._index and self._epoch.registry.members[voter].is_dialable
        return rebuild.silent_sources | PeerSet.from_indices([voter] if is_source else [])

    def _decode_vote(self, rebuild: Rebuild) -> None:
        if slices := rebuild_slices(self._codec, rebuild.cell, rebuild.fragments, rebuild.vote_id):
            self._outbox.count_mark(Mark.VOTE_REBUILT)
            rebuild.vote, rebuild.fragments = (rebuild.vote_id, slices), {}
            rebuild.search.handle_value()
            self._clock.schedule_check(self._clock.now)  # for a queued one

    def _answer_requests(self, rebuild: Rebuild) -> None:
        if rebuild.vote is None or not (requests := rebuild.refused_requests | rebuild.requests):
            return
        fragments = self._select_fragments(rebuild, [index for _, index in requests])
        for (peer, _), fragment in zip(requests, fragments, strict=True):
            self._send_reply(peer, rebuild.voter, [fragment])
        rebuild.requests, rebuild.refused_requests = {}, {}

    def _send_reply(self, peer: int, voter: int, fragments: list[Fragment]) -> None:
        heights = (self._store.current_height, self._epoch.height)
        self._outbox.send_message(
            peer, FragmentsReply(*heights, voter, fragments, is_restored=True)
        )

    def _select_fragments(self, rebuild: Rebuild, indices: list[int]) -> list[Fragment]:
        assert rebuild.vote is not None
        vote_id, slices = rebuild.vote
        if rebuild.encoded is None:
            rebuild.encoded = build_fragments(self._codec, rebuild.cell, vote_id, slices)
        return [Fragment(rebuild.voter, vote_id, i, rebuild.encoded[i]) for i in indices]
