"""Prints one line for everything that happens in a run."""

from collections.abc import Callable

from tallynet.protocol.interface import WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.simulation.node import Process
from tallynet.simulation.simulation import Simulation


def attach_trace(simulation: Simulation, write_line: Callable[[str], None]) -> None:
    def write_event(text: str) -> None:
        write_line(f"{simulation.scheduler.now:9.4f} {text}")

    def write_sent(process: Process, destination: int, frame: list[Message]) -> None:
        for message in frame:
            write_event(f"{process.index} -> {destination} {message}")

    def write_received(process: Process, sender: int, frame: list[Message]) -> None:
        names = (type(message).__name__ for message in frame)
        write_event(f"{process.index} <- {sender} {' '.join(names)}")

    def write_synced(process: Process, batch: WriteBatch) -> None:
        rows = " ".join(f"{key.table.name}/{key.number}" for key in batch.rows)
        write_event(f"{process.index} fsyncs {rows}")

    write_line(str(simulation.scenario))
    hooks = simulation.hooks
    hooks.on_note.append(write_event)
    hooks.on_start.append(lambda process: write_event(f"{process.index} starts"))
    hooks.on_stop.append(lambda process: write_event(f"{process.index} stops"))
    hooks.on_send.insert(0, write_sent)  # before a check can end the run
    hooks.on_receive.append(write_received)
    hooks.on_failure.append(lambda process, peer: write_event(f"{process.index} loses {peer}"))
    hooks.on_sync.append(write_synced)
