"""The entry point of a worker process. Its arguments are the peer's directory and two sockets."""

import signal
import sys

from tallynet.runtime.process import optimize_imports

# A terminal or a service manager signals the whole group. The peer then ends its workers itself.
for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
    signal.signal(signal_number, signal.SIG_IGN)

with optimize_imports():
    import asyncio
    import socket
    from pathlib import Path

    import tallynet.protocol.roles.gateway.transcoding  # noqa: F401  (the first job must not wait)
    from tallynet.errors import OperatorError
    from tallynet.runtime.event_loop import EventLoop
    from tallynet.runtime.gateway.worker import Worker


async def serve_peer(peer_directory: str, *descriptors: str) -> None:
    worker = Worker(Path(peer_directory), *(socket.socket(fileno=int(d)) for d in descriptors))
    asyncio.get_running_loop().set_exception_handler(worker.report_loop_exception)
    await worker.serve_peer()


with asyncio.Runner(loop_factory=EventLoop) as runner:
    try:
        runner.run(serve_peer(*sys.argv[1:]))
    except OperatorError as error:  # the certificate was replaced after the peer had checked it
        sys.exit(str(error))
