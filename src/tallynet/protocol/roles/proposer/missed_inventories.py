"""Asks the holders of released cells that a poll has missed, directly and through other peers."""

import math
from functools import reduce

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.chain.history import Epoch
from tallynet.protocol.chain.holder_tunnel import HolderTunnel
from tallynet.protocol.chain.released_votes import ReleasedVotes
from tallynet.protocol.environment.environment import Environment
from tallynet.protocol.messages.inventory import InventoryReply, InventoryRequest
from tallynet.protocol.records.inventory import InventoryWindow, merge_windows


class MissedInventories:
    """It is valid for one height, during which no holder's inventory changes."""

    def __init__(
        self, environment: Environment, tunnel: HolderTunnel, epoch: Epoch, released: ReleasedVotes
    ) -> None:
        self._clock = environment.clock
        self._outbox = environment.outbox
        self._timing = environment.identity.timing
        self.tunnel = tunnel
        self._height = epoch.height
        self._absent = epoch.layout.absent
        self._released = released
        self.tunneled_holders = NO_PEERS  # the last poll has missed them, but other peers have not
        self._start_voter = 0
        self._has_closing_poll = False
        self._windows: dict[int, InventoryWindow] = {}  # by holder, from that voter on
        self._request_times: dict[int, tuple[float, float]] = {}  # the first and the last

    def start_poll(self, start_voter: int, is_closing: bool) -> None:
        """The search for the holders that are listed as absent overlaps the poll's timeouts."""
        for holder in self._released.select_silent_holders(self._absent):
            if is_closing and not self._has_closing_poll:  # the last chance of its votes
                self.tunnel.restart_search(holder)
            self.tunnel.find_route(holder)
        self._has_closing_poll = is_closing
        if start_voter != self._start_voter:
            self._start_voter, self._windows, self._request_times = start_voter, {}, {}

    def record_poll(self, responders: PeerSet) -> None:
        self.tunnel.record_poll(responders)

    def extend_window(self, window: InventoryWindow) -> InventoryWindow:
        return reduce(merge_windows, self._windows.values(), window)

    def request_windows(self, holders: PeerSet) -> bool:
        """Return whether the poll must be repeated, because one of `holders` may yet answer."""
        self.tunneled_holders = PeerSet.from_indices(filter(self.tunnel.has_answered, holders))
        missing = (holder for holder in holders if holder not in self._windows)
        return self.tunnel.is_available and sum(map(self._request_window, missing)) > 0

    def handle_reply(self, sender: int, reply: InventoryReply) -> None:
        is_loaded = reply.window.stop_voter != reply.start_voter
        if is_loaded and reply.start_voter == self._start_voter:
            self._windows[sender] = reply.window

    def _request_window(self, holder: int) -> bool:
        now, request = self._clock.now, InventoryRequest(self._height, self._start_voter)
        if not self.tunnel.find_route(holder):
            self._outbox.send_message(holder, request)
            return self.tunnel.is_searching(holder)
        first_time, last_time = self._request_times.get(holder, (now, -math.inf))
        # A full window needs many seconds on a thin link, so the delay doubles.
        if now - last_time >= max(self._timing.retry_delay_seconds, last_time - first_time):
            self._request_times[holder] = (first_time, now)
            self.tunnel.send_request(holder, request)
        return now < first_time + self._timing.job_timeout_seconds
