"""Links between the nodes: latency, connections, partitions and faulty delivery."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.frames import decode_messages, encode_messages, split_frames
from tallynet.protocol.messages.relay import RelayChunk
from tallynet.simulation.node import Environment, Hooks, Node, Process
from tallynet.simulation.scenario import LinkFaults

_CONNECT_TIMEOUT_SECONDS = 5.0


@dataclass(eq=False)
class Cut:
    """Blocks the frames from `sources` to `destinations` and, unless `is_one_way`, back."""

    sources: PeerSet
    destinations: PeerSet
    is_one_way: bool = False
    # Whether blocked frames arrive once the cut is removed, as TCP's retransmissions do.
    is_buffering: bool = False
    frames: list[tuple[int, int, list[Message]]] = field(default_factory=list)

    def is_blocking(self, source: int, destination: int) -> bool:
        if source in self.sources and destination in self.destinations:
            return True
        return not self.is_one_way and destination in self.sources and source in self.destinations


class Network:
    def __init__(self, environment: Environment, nodes: Mapping[int, Node]) -> None:
        self.link_faults = LinkFaults()
        self.cuts: list[Cut] = []
        self.lost_types: set[type] = set()  # every message of these types is lost
        self.message_counts: Counter[int] = Counter()  # by sender
        self._nodes = nodes
        self._scenario = environment.scenario
        self._scheduler = environment.scheduler
        self._random = environment.random
        self._connections: defaultdict[int, set[int]] = defaultdict(set)
        self._arrival_times: dict[tuple[int, int], float] = {}
        self._substitutes: dict[int, Node] = {}
        self._listen_to(environment.hooks)
        environment.hooks.on_start.append(self._stop_substitute)

    def attach_substitute(self, node: Node) -> None:
        """Let `node`, which has its own hooks, use a stopped peer's links until that starts."""
        self._stop_substitute(node)
        self._substitutes[node.index] = node
        self._listen_to(node.environment.hooks)

    def remove_cut(self, cut: Cut) -> None:
        if cut in self.cuts:
            self.cuts.remove(cut)
            frames, cut.frames = cut.frames, []
            for frame in frames:
                self._transmit_frame(*frame)

    def fail_connection(self, source: int, destination: int, delay: float = 0.0) -> None:
        """Close the connection. Each side may be told of it, or find out by its own timeouts."""
        sides = [(source, destination)]
        if destination in self._connections[source]:
            sides.append((destination, source))
        for local, remote in sides:
            self._connections[local].discard(remote)
            process = self._get_process(local)
            if process and self._random.random() < self._scenario.failure_report_probability:
                report_delay = delay + self._draw_latency()
                self._scheduler.call_later(report_delay, process.report_failure, remote)

    def _listen_to(self, hooks: Hooks) -> None:
        hooks.on_send.append(self._send_frame)
        hooks.on_connect.append(self._open_connection)
        hooks.on_stop.append(self._reset_connections)

    def _stop_substitute(self, successor: Node | Process) -> None:
        if (node := self._substitutes.pop(successor.index, None)) is not None:
            node.stop_process()

    def _get_process(self, peer: int) -> Process | None:
        return self._substitutes.get(peer, self._nodes[peer]).process

    def _draw_latency(self) -> float:
        return (0.2 + 0.8 * self._random.random()) * self._scenario.max_latency_seconds

    def _reset_connections(self, process: Process) -> None:
        for remote in sorted(self._connections[process.index]):
            self.fail_connection(process.index, remote)

    def _open_connection(self, process: Process, destination: int) -> None:
        if destination != process.index and destination not in self._connections[process.index]:
            self._send_frame(process, destination, [])

    def _send_frame(self, process: Process, destination: int, messages: list[Message]) -> None:
        source, faults, random = process.index, self.link_faults, self._random
        self.message_counts[source] += len(messages)
        if destination not in self._connections[source]:
            member = process.peer.registry.members.get(destination)
            if member is None or not member.accepts_inbound:
                self.fail_connection(source, destination)
                return
        if faults.loss_probability and random.random() < faults.loss_probability:
            return
        if self.lost_types:
            messages = [message for message in messages if type(message) not in self.lost_types]
        if self._scenario.is_encoded:
            messages = decode_messages(encode_messages(messages))
        frames = split_frames(messages) if self._scenario.chunk_seconds and messages else [messages]
        for frame in frames:
            self._transmit_frame(source, destination, frame)
            if faults.duplication_probability and random.random() < faults.duplication_probability:
                self._transmit_frame(source, destination, frame)

    def _transmit_frame(self, source: int, destination: int, messages: list[Message]) -> None:
        delay, faults = self._draw_latency(), self.link_faults
        if faults.delay_probability and self._random.random() < faults.delay_probability:
            delay += self._random.random() * faults.max_delay_seconds
        elif not faults.is_reordering:
            now, link = self._scheduler.now, (source, destination)
            delay = max(delay, self._arrival_times.get(link, 0.0) - now + 1e-6)
            if messages and type(messages[0]) is RelayChunk:
                delay += self._scenario.chunk_seconds
            self._arrival_times[link] = now + delay
        self._scheduler.call_later(delay, self._deliver_frame, source, destination, messages)

    def _deliver_frame(self, source: int, destination: int, messages: list[Message]) -> None:
        for cut in self.cuts:
            if cut.is_blocking(source, destination):
                if cut.is_buffering:
                    cut.frames.append((source, destination, messages))
                else:
                    delay = self._random.random() * _CONNECT_TIMEOUT_SECONDS
                    self.fail_connection(source, destination, delay)
                return
        process = self._get_process(destination)
        if process is None or source in process.peer.registry.removed:
            self.fail_connection(source, destination)
            return
        if self._get_process(source) is not None:
            self._connections[source].add(destination)
            self._connections[destination].add(source)
        if messages:
            process.receive_frame(source, messages)
