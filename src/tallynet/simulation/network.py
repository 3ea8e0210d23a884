"""Connects the processes through their transports, and adds partitions and faulty delivery.

TCP alone never loses, repeats or reorders a frame. The protocol must tolerate all three, which
connections that fail and are replaced can cause, so `LinkFaults` injects them directly.
"""

from collections import Counter
from dataclasses import dataclass, field

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.frames import decode_messages, encode_frames, encode_messages
from tallynet.protocol.messages.relay import RelayChunk
from tallynet.runtime.framing import MAX_FRAME_BYTES
from tallynet.simulation.frames import Frame, PhoneAnswer, PhoneRequest, get_fault_type
from tallynet.simulation.link import Link
from tallynet.simulation.node import Environment, Hooks, Node, Process
from tallynet.simulation.scenario import LinkFaults
from tallynet.simulation.transport import Transport


@dataclass(eq=False)
class Cut:
    """Drops the packets from `sources` to `destinations` and, unless `is_one_way`, back."""

    sources: PeerSet
    destinations: PeerSet
    is_one_way: bool = False
    # If set, no connection fails, and the frames arrive once the cut is removed, however late.
    is_buffering: bool = False
    path_mtu: int = 0  # packets of up to this size pass, as in an MTU black hole
    frames: list[tuple[int, int, Frame]] = field(default_factory=list)

    def is_blocking(self, source: int, destination: int) -> bool:
        if source in self.sources and destination in self.destinations:
            return True
        return not self.is_one_way and destination in self.sources and source in self.destinations


class Network:
    def __init__(self, environment: Environment) -> None:
        self.scheduler = environment.scheduler
        self.random = environment.random
        self.delivery_rate = (1 - environment.scenario.packet_loss_rate) ** 2  # of two links
        self.is_counting_types = False  # whether `Transport.traffic` is filled
        self.delivery_times: dict[str, float] = {}  # likewise: the last of each message type
        self.transports: dict[int, Transport] = {}
        self.link_faults = LinkFaults()
        self.cuts: list[Cut] = []
        self.lost_types: set[type] = set()  # every message of these types is lost
        # By destination: the size above which its packets are dropped, as in an MTU black hole.
        self.path_mtus: dict[int, int] = {}
        self.max_frame_bytes = MAX_FRAME_BYTES  # a larger frame closes its connection
        self.message_counts: Counter[int] = Counter()  # by sender
        self._scenario = environment.scenario
        environment.cut_checks.append(lambda source, other: self.is_cut(source, other, 1))
        environment.stall_checks.append(lambda own, other: self.transports[own].is_stalled(other))
        self.attach_hooks(environment.hooks)

    def add_node(self, node: Node) -> None:
        links = self._scenario.links
        link = Link(links[node.index % len(links)])
        self.transports[node.index] = Transport(self, node.index, link, node.member.is_dialable)

    def attach_hooks(self, hooks: Hooks) -> None:
        """Connect the processes that report to `hooks`. One that starts ends any with its index."""
        hooks.on_start.insert(0, self._start_transport)
        hooks.on_stop.append(lambda process: self.transports[process.index].stop())
        hooks.on_send.append(self._send_messages)
        hooks.on_connect.append(self._connect_peer)

    def remove_cut(self, cut: Cut) -> None:
        if cut in self.cuts:
            self.cuts.remove(cut)
            frames, cut.frames = cut.frames, []
            for frame in frames:
                self.scheduler.call_later(0, self._deliver_unless_cut, *frame)

    def fail_connection(self, source: int, destination: int) -> None:
        """Reset the connection, or tell `source` that it cannot open one."""
        self.scheduler.call_later(0, self.transports[source].reset_connection, destination)

    # For the transports

    def is_cut(self, source: int, destination: int, packet_bytes: int) -> bool:
        return any(
            cut.is_blocking(source, destination)
            for cut in self.cuts
            if not cut.is_buffering and packet_bytes > cut.path_mtu
        )

    def compute_arrival_time(self, frame: Frame, link_time: float, previous_time: float) -> float:
        """`previous_time` is the arrival of the frame before it on its connection."""
        # The microsecond keeps the frames of a connection in order, despite rounding.
        time = max(link_time + self._draw_latency(), previous_time + 1e-6)
        return time + self._scenario.chunk_seconds * (type(frame.messages[0]) is RelayChunk)

    def deliver_frame(self, source: int, destination: int, frame: Frame) -> None:
        faults, random = self.link_faults, self.random
        if faults.duplication_probability and random.random() < faults.duplication_probability:
            self._deliver_later(self._draw_latency(), source, destination, frame)
        if faults.delay_probability and random.random() < faults.delay_probability:
            self._deliver_later(
                random.random() * faults.max_delay_seconds, source, destination, frame
            )
        elif faults.is_reordering:
            self._deliver_later(self._draw_latency(), source, destination, frame)
        else:
            self._deliver_unless_cut(source, destination, frame)

    def report_failure(self, process: Process | None, peer: int, is_refused: bool = False) -> None:
        """A process that is not told finds out by its own timeouts."""
        probability = self._scenario.failure_report_probability
        if process is not None and (probability == 1 or self.random.random() < probability):
            process.report_failure(peer, is_refused)

    def _draw_latency(self) -> float:
        seconds = self._scenario.max_latency_seconds
        return seconds and (0.2 + 0.8 * self.random.random()) * seconds

    def _start_transport(self, process: Process) -> None:
        transport = self.transports[process.index]
        if transport.process is not None:
            transport.process.node.stop_process()
        transport.start(process)

    def _connect_peer(self, process: Process, destination: int) -> None:
        if destination != process.index:
            self.transports[process.index].connect_peer(destination)

    def _send_messages(self, process: Process, destination: int, messages: list[Message]) -> None:
        self.message_counts[process.index] += len(messages)
        loss_probability = self.link_faults.loss_probability
        if loss_probability and self.random.random() < loss_probability:
            return
        if self.lost_types:
            messages = [item for item in messages if get_fault_type(item) not in self.lost_types]
        if messages and isinstance(messages[0], PhoneRequest | PhoneAnswer):
            frame = Frame(messages, encode_messages(messages), self.scheduler.now, process.cause)
            self.transports[process.index].send_frame(destination, frame)
            return
        encodings = encode_frames(messages) if messages else []
        is_shared = len(encodings) == 1 and not self._scenario.is_encoded
        for data in encodings:
            content = messages if is_shared else decode_messages(data)
            has_trailer = destination in process.trailer_peers and data is encodings[-1]
            frame = Frame(content, data, self.scheduler.now, process.cause, has_trailer)
            self.transports[process.index].send_frame(destination, frame)

    def _deliver_later(self, delay: float, source: int, destination: int, frame: Frame) -> None:
        self.scheduler.call_later(delay, self._deliver_unless_cut, source, destination, frame)

    def _deliver_unless_cut(self, source: int, destination: int, frame: Frame) -> None:
        for cut in self.cuts:
            if cut.is_buffering and cut.is_blocking(source, destination):
                cut.frames.append((source, destination, frame))
                return
        if (process := self.transports[destination].process) is None:
            return
        if source in process.peer.registry.removed and type(frame.messages[0]) is not PhoneRequest:
            self.fail_connection(source, destination)
            return
        process.receive_frame(source, frame.messages, frame)
