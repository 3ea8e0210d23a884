"""Injects faults at random times, and at the moments at which peers send or write certain data."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from tallynet.consensus.peer_set import PeerSet
from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.interface import Table, VoteState, WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.dispersal import Admission, StoreFragments
from tallynet.protocol.messages.history import Decided
from tallynet.simulation.bounds import FaultBounds
from tallynet.simulation.chain import compute_majority
from tallynet.simulation.divergence import has_chain, start_diverged_process
from tallynet.simulation.frames import FAULT_TYPES, get_fault_type
from tallynet.simulation.ledger import CORRUPT_FRAGMENT
from tallynet.simulation.network import Cut
from tallynet.simulation.node import Node, Process
from tallynet.simulation.scenario import Fault, LinkFaults, convert_to_phone
from tallynet.simulation.simulation import Simulation
from tallynet.simulation.storage import Storage

# Every run writes to most tables, but few runs send most types of message.
_PRIMARY_TABLES = [table for table in Table if table < Table.PHONES]  # the others are derived
_TRIGGERS: list[type | Table] = [*FAULT_TYPES, *_PRIMARY_TABLES * 5]
_SPLIT_TRIGGERS: list[type] = [Decided, Decided, Admission]
_SPLIT_SECONDS = 20.0  # enough for a takeover and a commit
_ROLLBACK_ORIGINS = (*4 * [DiskOrigin.UNVERIFIED], *2 * [DiskOrigin.RESTORED])
_MAX_SNAPSHOT_COUNT = 6  # for each node
_MAX_JOIN_COUNT = 4
_MAX_PARTIAL_PEER_COUNT = 12


class FaultInjector:
    def __init__(self, simulation: Simulation, bounds: FaultBounds) -> None:
        self._simulation = simulation
        self._scenario = simulation.scenario
        # Of the fault that is being injected; see `_bind_choices`. Draws that depend on the
        # protocol's messages and writes use `_generator`, and are not part of the schedule.
        self._random = simulation.get_choice_log("fault 1")
        self._generator = simulation.random
        self._fault_count = 0
        self._bounds = bounds
        self._is_active = False
        self._resume_time = 0.0  # no fault is drawn before it
        self._armed: dict[type | Table, Callable[[Node], None]] = {}
        self._is_corruption_armed = False
        self._corrupted_votes: set[tuple[int, bytes]] = set()
        self._snapshots: defaultdict[int, list[Storage]] = defaultdict(list)
        self._injectors: dict[Fault, Callable[[Node], object]] = {
            Fault.CRASH: self._crash_node,
            Fault.CRASH_GROUP: lambda node: self._crash_nodes(self._draw_group(node)),
            Fault.SILENT_DEPARTURE: self._remove_power,
            Fault.RESTART_ALL: lambda _: self._crash_nodes(simulation.nodes),
            Fault.PAUSE: self._pause_node,
            Fault.STALL_DISK: self._stall_disk,
            Fault.WIPE: lambda node: self._replace_disk(node, None),
            Fault.ROLLBACK: self._roll_back_node,
            Fault.ISOLATE: lambda node: self._cut_off([node.index], self._draw_duration()),
            Fault.PARTITION: lambda n: self._cut_off(self._draw_group(n), self._draw_duration()),
            Fault.FLAPPING_PARTITION: self._flap_partition,
            Fault.PARTIAL_LINKS: self._cut_some_links,
            Fault.DUEL: self._start_duel,
            Fault.SPLIT_HISTORY: self._split_history,
            Fault.MESSAGE_TYPE_LOSS: self._lose_message_type,
            Fault.SPURIOUS_FAILURE: self._report_spurious_failures,
            Fault.CLOCK_JUMP: self._shift_clock,
            Fault.JOIN: self._join_node,
            Fault.REMOVAL: self._remove_nodes,
            Fault.DIVERGENCE: self._diverge_node,
            Fault.CORRUPTION: self._arm_corruption,
            Fault.DAMAGE: self._damage_disk,
        }
        simulation.hooks.on_send.insert(0, self._corrupt_fragment)
        simulation.hooks.on_send.append(self._handle_send)
        simulation.hooks.on_write.append(self._handle_write)
        simulation.hooks.on_answer.append(self._handle_answer)

    def start_faults(self) -> None:
        self._is_active = True
        self._simulation.network.link_faults = self._scenario.link_faults
        if self._scenario.fault_weights:
            self._schedule_next_fault()

    def stop_faults(self) -> None:
        """End every fault, except that stopped processes stay stopped."""
        self._is_active, self._armed = False, {}
        network = self._simulation.network
        network.link_faults, network.lost_types = LinkFaults(), set()
        for cut in list(network.cuts):
            network.remove_cut(cut)
        for node in self._simulation.nodes.values():
            node.disk_stall_end_time = 0.0
            if node.process is not None:
                node.process.resume()

    # Timing and targets

    def _bind_choices(
        self, action: Callable[..., object], log_name: str | None = None
    ) -> Callable[..., None]:
        """Let `action` draw from the log `log_name` or, by default, that of the current fault."""
        log = self._random if log_name is None else self._simulation.get_choice_log(log_name)

        def run_action(*arguments: object) -> None:
            if self._is_active:
                self._random = log
                action(*arguments)

        return run_action

    def _call_later(self, delay: float, action: Callable[[], object]) -> None:
        self._simulation.scheduler.call_later(delay, self._bind_choices(action))

    def _schedule_next_fault(self) -> None:
        self._fault_count += 1
        log_name, rate = f"fault {self._fault_count}", 1 / self._scenario.fault_interval_seconds
        delay = self._simulation.get_choice_log(log_name).expovariate(rate)
        self._call_later(delay, self._bind_choices(self._draw_fault, log_name))

    def _draw_fault(self) -> None:
        self._schedule_next_fault()
        if self._simulation.scheduler.now < self._resume_time:
            return
        weights = self._scenario.fault_weights
        (fault,) = self._random.choices(list(weights), list(weights.values()))
        if self._random.random() < self._scenario.trigger_probability:
            inject_fault = self._bind_choices(partial(self._inject_fault, fault))
            self._armed[self._random.choice(_TRIGGERS)] = inject_fault
        else:
            self._inject_fault(fault, self._draw_target())

    def _inject_fault(self, fault: Fault, node: Node) -> None:
        self._simulation.hooks.add_note(f"fault {fault.name} at peer {node.index}")
        self._injectors[fault](node)

    def _handle_send(self, process: Process, _: int, frame: list[Message]) -> None:
        if self._armed:
            for message in frame:
                self._fire_trigger(
                    get_fault_type(message), process.node, self._scenario.max_latency_seconds
                )

    def _handle_write(self, process: Process, batch: WriteBatch) -> None:
        if not self._is_active:
            return
        if self._generator.random() < 0.3 or not self._snapshots[process.index]:
            snapshots = self._snapshots[process.index]
            snapshots.append(process.node.storage.copy_contents())
            if len(snapshots) > _MAX_SNAPSHOT_COUNT:
                del snapshots[self._generator.randrange(_MAX_SNAPSHOT_COUNT)]
        for key in batch.rows:
            self._fire_trigger(key.table, process.node, self._scenario.max_sync_seconds)

    def _fire_trigger(self, trigger: type | Table, node: Node, max_delay: float) -> None:
        # Not always the first occurrence, which is mostly a Prepare or a promise.
        if trigger in self._armed and self._generator.random() < 0.4:
            self._call_later(
                self._generator.random() * max_delay, partial(self._armed.pop(trigger), node)
            )

    def _handle_answer(self, process: Process, round_number: int, _: str) -> None:
        times = self._simulation.clients[process.index].answer_times
        time = times.get((round_number, VoteState.ACKNOWLEDGED.value))
        is_new = time == self._simulation.scheduler.now
        if is_new and self._generator.random() < self._scenario.workload.sleep_probability:
            crash_node = partial(self._crash_node, process.node)
            self._call_later(0, self._bind_choices(crash_node, f"sleep of peer {process.index}"))

    def _draw_duration(self) -> float:
        return self._random.random() ** 2 * self._scenario.max_fault_seconds

    def _draw_target(self) -> Node:
        """Return any node or, as often, one that it takes for the proposer or its cell's leader."""
        node = self._simulation.nodes[self._random.choice(list(self._simulation.nodes))]
        if node.process is None:
            return node
        status = node.process.peer.requests.get_status()
        peers = {"itself": None, "proposer": status.proposer, "leader": status.cell_leader}
        roles = self._simulation.get_choice_log(f"target of fault {self._fault_count - 1}")
        peer = peers[roles.choice(["itself", "itself", "proposer", "leader"])]
        return node if peer is None else self._simulation.nodes[peer]

    def _draw_group(self, node: Node) -> list[int]:
        """Return `node` and some others: of the whole network, or of the holders of its cell."""
        peers = list(self._simulation.nodes)
        cell = self._simulation.chain.epoch.layout.get_cell(node.index)
        share = self._random.choice([0.2, 0.3, 0.4, 0.5])
        if cell is not None and self._random.random() < 0.3:
            peers, share = list(cell.holders), 0.6
        others = [peer for peer in peers if peer != node.index]
        return [node.index, *self._random.sample(others, max(0, round(share * len(peers)) - 1))]

    # Processes and disks

    def _crash_node(self, node: Node) -> None:
        self._crash_nodes([node.index])

    def _crash_nodes(self, peers: Iterable[int]) -> None:
        duration, spread = self._draw_duration(), self._random.choice([0.1, 3])
        for peer in peers:
            node = self._simulation.nodes[peer]
            if node.process is not None:
                node.stop_process(is_batch_kept=self._random.random() < 0.3)
                node.has_boot_record = self._random.random() < 0.7  # from its next commit on
                self._call_later(duration + self._random.random() * spread, node.start_process)
                if self._random.random() < 0.5:  # its frames in transit are lost too
                    self._cut_off([peer], self._scenario.max_latency_seconds)

    def _remove_power(self, node: Node) -> None:
        """The connections stay open at the other ends, and no packet is answered."""
        if node.process is not None:
            self._simulation.network.transports[node.index].is_silent = True
            self._crash_node(node)
            if node.storage.origin is DiskOrigin.CURRENT:
                node.storage.origin = DiskOrigin.UNVERIFIED

    def _pause_node(self, node: Node) -> None:
        if node.process is not None:
            node.process.pause()
            self._call_later(self._draw_duration(), node.process.resume)

    def _stall_disk(self, node: Node) -> None:
        node.disk_stall_end_time = self._simulation.scheduler.now + self._draw_duration()

    def _shift_clock(self, node: Node) -> None:
        if node.process is not None:
            node.process.shift_clock(self._random.choice([-10, -1, 2, 30, 3_600]))

    def _diverge_node(self, node: Node) -> None:
        simulation = self._simulation
        peers = [other for other in simulation.nodes.values() if not other.member.is_intermittent]
        if node.process is None or not all(map(has_chain, [node, *peers])):
            return
        if node.member.is_intermittent or len(node.process.peer.registry.acceptors) > 1:
            self._crash_node(node)
            start_diverged_process(simulation, node.index)

    def _damage_disk(self, node: Node) -> None:
        """Destroy up to 3 rows, if the bounds allow the loss of the whole disk."""
        if self._bounds.claim_loss(node.index, 1, is_rollback=False):
            node.stop_process()
            storage = node.storage.copy_contents()
            keys = storage.list_keys()
            lost_keys = self._random.sample(keys, min(len(keys), self._random.randint(1, 3)))
            self._simulation.hooks.add_note(f"peer {node.index} loses the rows {lost_keys}")
            storage.destroy_rows(lost_keys)
            node.replace_storage(storage)
            self._call_later(self._draw_duration() / 4, node.start_process)

    def _roll_back_node(self, node: Node) -> None:
        if snapshots := self._snapshots[node.index]:
            self._replace_disk(node, self._random.choice(snapshots))

    def _replace_disk(self, node: Node, snapshot: Storage | None) -> bool:
        """Restore `snapshot` or, for None, wipe the disk. Return whether the bounds allowed it."""
        height = 1 if snapshot is None else self._bounds.find_first_lost_height(snapshot)
        if not self._bounds.claim_loss(node.index, height, is_rollback=snapshot is not None):
            return False
        if snapshot is None:
            self._simulation.hooks.add_note(f"peer {node.index} loses its disk")
            self._simulation.wipe_peer(node.index)
        else:
            storage = snapshot.copy_contents()
            if storage.origin is DiskOrigin.UNVERIFIED:
                storage.origin = self._random.choice(_ROLLBACK_ORIGINS)
            if storage.origin is DiskOrigin.RESTORED:
                storage.lost_height = self._simulation.chain.reached_heights[node.index]
            note = f"peer {node.index} goes back to height {height}, as {storage.origin.name}"
            self._simulation.hooks.add_note(note)
            node.replace_storage(storage)
        self._call_later(self._draw_duration() / 4, node.start_process)
        return True

    # Links

    def _cut_off(self, peers: Iterable[int], duration: float) -> None:
        cut = self._simulation.cut_off_peers(peers)
        if self._random.random() < 0.5:
            cut.sources, cut.destinations = cut.destinations, cut.sources
        self._schedule_cut(cut, duration)

    def _schedule_cut(self, cut: Cut, duration: float) -> None:
        cut.is_one_way, cut.is_buffering = (self._random.random() < 0.3 for _ in range(2))
        self._simulation.hooks.add_note(f"{cut} for {duration:.3f} s")
        self._call_later(duration, partial(self._simulation.network.remove_cut, cut))

    def _flap_partition(self, node: Node) -> None:
        group, period = self._draw_group(node), self._random.choice([0.5, 2, 6])
        for cycle in range(1 + min(10, int(self._draw_duration() / period))):
            self._call_later(cycle * period, partial(self._cut_off, group, period / 2))

    def _cut_some_links(self, node: Node) -> None:
        """Each peer of a group reaches only its own random part of the network."""
        peers, duration = list(self._simulation.nodes), self._draw_duration()
        for peer in self._draw_group(node)[:_MAX_PARTIAL_PEER_COUNT]:
            others = self._random.sample(peers, self._random.randint(1, len(peers)))
            cut = Cut(PeerSet.from_indices([peer]), PeerSet.from_indices(others))
            self._simulation.network.cuts.append(cut)
            self._schedule_cut(cut, duration)

    def _start_duel(self, node: Node) -> None:
        """Separate the first candidates for a role from each other, and from some other peers."""
        epoch = self._simulation.chain.epoch
        candidates = epoch.layout.iterate_proposers(epoch.height)
        if (cell := epoch.layout.get_cell(node.index)) is not None and self._random.random() < 0.5:
            candidates = cell.iterate_leaders(epoch.height)
        first, *backups = list(dict.fromkeys(candidates))[:3]
        others = PeerSet.from_indices([*backups[:1], *self._draw_group(node)])
        cut = Cut(PeerSet.from_indices([first]), others)
        self._simulation.network.cuts.append(cut)
        self._schedule_cut(cut, self._scenario.max_fault_seconds)
        for peer in others:
            self._simulation.network.fail_connection(peer, first)

    def _arm_corruption(self, _: Node) -> None:
        self._is_corruption_armed = True

    def _corrupt_fragment(self, process: Process, destination: int, frame: list[Message]) -> None:
        """Replace one fragment of a vote, as faulty memory would."""
        message = frame[0]
        if not (self._is_active and self._is_corruption_armed and type(message) is StoreFragments):
            return
        first, *others = message.fragments
        if first[:2] not in self._corrupted_votes and self._generator.random() < 0.5:
            self._is_corruption_armed = False
            self._corrupted_votes.add(first[:2])
            ledger = self._simulation.ledger.heights[message.height]
            ledger.sent_corrupt_fragments.add((first[:2], (destination, first.fragment_index)))
            frame[0] = replace(message, fragments=[first._replace(data=CORRUPT_FRAGMENT), *others])

    def _lose_message_type(self, _: Node) -> None:
        message_type, network = self._random.choice(FAULT_TYPES), self._simulation.network
        self._simulation.hooks.add_note(f"each {message_type.__name__} is lost")
        network.lost_types.add(message_type)
        self._call_later(self._draw_duration(), partial(network.lost_types.discard, message_type))

    def _report_spurious_failures(self, node: Node) -> None:
        for peer in self._draw_group(node)[1:]:
            self._simulation.network.fail_connection(peer, node.index)

    def _split_history(self, node: Node) -> None:
        """Let a bare quorum commit; then leave only the other members, and those that forget it."""
        simulation, epoch = self._simulation, self._simulation.chain.epoch
        members = list(simulation.chain.get_acceptors(epoch.height))
        quorum = simulation.chain.compute_decision_quorum(epoch.height)
        trigger, cell = self._random.choice(_SPLIT_TRIGGERS), epoch.layout.get_cell(node.index)
        if cell is not None and trigger is not Decided:
            members, quorum = list(cell.holders), compute_majority(len(cell.holders))
        acceptors = self._random.sample(members, quorum)
        snapshots = {peer: simulation.nodes[peer].storage.copy_contents() for peer in acceptors}
        cut = self._start_split(set(members).difference(acceptors))

        def forget_commit(_: Node) -> None:
            if cut in simulation.network.cuts:
                simulation.network.remove_cut(cut)
                is_wipe = self._random.random() < 0.3
                self._start_split(
                    peer
                    for peer, snapshot in snapshots.items()
                    if not self._replace_disk(simulation.nodes[peer], None if is_wipe else snapshot)
                )

        self._armed[trigger] = self._bind_choices(forget_commit)

    def _start_split(self, peers: Iterable[int]) -> Cut:
        """Cut `peers` off, and suspend other faults, which would prevent any commit."""
        cut = self._simulation.cut_off_peers(peers)
        self._simulation.hooks.add_note(f"{cut.sources} are cut off")
        self._resume_time = self._simulation.scheduler.now + _SPLIT_SECONDS
        self._call_later(_SPLIT_SECONDS, partial(self._simulation.network.remove_cut, cut))
        return cut

    # Membership

    def _join_node(self, node: Node) -> None:
        nodes = self._simulation.nodes
        if len(nodes) < len(self._scenario.genesis.members) + _MAX_JOIN_COUNT:
            member = replace(node.member, index=len(nodes), signature=b"")
            member = convert_to_phone(member) if member.is_intermittent else member
            self._simulation.add_node(member).start_process()

    def _remove_nodes(self, node: Node) -> None:
        nodes = self._simulation.nodes.values()
        operator = self._random.choice([n for n in nodes if not n.member.is_intermittent]).process
        if operator is None or not operator.is_active or not operator.peer.is_ready:
            return
        peers = self._draw_group(node) if self._random.random() < 0.2 else [node.index]
        if self._bounds.claim_removal(peers):
            self._simulation.request_removal(operator, peers)
