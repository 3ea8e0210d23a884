"""The life cycle of a peer: start, stop, and restart after a fault of its storage."""

import asyncio
import contextlib
import dataclasses
import gc
import os
import signal
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import uvloop

from tallynet.errors import OperatorError
from tallynet.protocol.environment.disk import WIPED_HEIGHT_KEY
from tallynet.protocol.environment.disk_record import DiskOrigin
from tallynet.protocol.versions import ReleaseTooOldError
from tallynet.runtime.api.application import serve_api
from tallynet.runtime.database import DatabaseDamagedError, Owner, StorageUnavailableError
from tallynet.runtime.descriptors import raise_descriptor_limit
from tallynet.runtime.directory import PeerDirectory, load_peer_directory, lock_peer_directory
from tallynet.runtime.driver import WRITE_RETRY_SECONDS, AbandonedChainError, Driver
from tallynet.runtime.gateway.service import serve_gateway
from tallynet.runtime.listen_options import ListenOptions
from tallynet.runtime.logs import configure_logging, log_exception, log_info, log_warning
from tallynet.runtime.process import raise_malloc_thresholds
from tallynet.runtime.signals import was_interrupted
from tallynet.runtime.state_directory import open_storage, reset_database
from tallynet.runtime.storage import Storage
from tallynet.runtime.version_notice import notify_servers

# The default soft limit, 256 on macOS and 1,024 on Linux, is below the transport's bounds.
FILE_DESCRIPTOR_COUNT = 8_192
# The collector's first threshold. The driver collects after each round, which allocates fewer.
YOUNG_OBJECT_COUNT = 5_000


# It serves the directory until it is cancelled, like `serve_until_cancelled`.
Service = Callable[[PeerDirectory, Callable[[], None]], Coroutine[Any, Any, None]]


def serve_peer(
    path: Path, listen_options: ListenOptions, select_service: Callable[[PeerDirectory], Service]
) -> None:
    directory = dataclasses.replace(load_peer_directory(path), listen_options=listen_options)
    if listen_options.peer_address is not None and not directory.config.member.is_dialable:
        raise OperatorError(f"--listen is given, but the peer of {path} accepts no connections")
    if listen_options.gateway_address is not None and directory.gateway is None:
        raise OperatorError(f"--gateway-listen is given, but the peer of {path} is no gateway")
    configure_logging(directory.config.member.index)
    raise_descriptor_limit(FILE_DESCRIPTOR_COUNT)
    raise_malloc_thresholds()
    gc.freeze()  # modules and the genesis live until the end; collections need not traverse them
    gc.set_threshold(YOUNG_OBJECT_COUNT)
    with lock_peer_directory(path):
        try:
            uvloop.run(_serve_until_signal(select_service(directory), directory))
        except OperatorError:
            raise
        except Exception as error:
            log_exception("internal_error", error)
            raise SystemExit(1) from error
    log_info("stopped")


async def _serve_until_signal(service: Service, directory: PeerDirectory) -> None:
    task = asyncio.create_task(service(directory, lambda: None))
    # The commands' handler of SIGHUP would raise an exception in the middle of an event.
    hangup = [] if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN else [signal.SIGHUP]
    for signal_number in (signal.SIGTERM, signal.SIGINT, *hangup):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    if was_interrupted():
        task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


async def serve_until_cancelled(
    directory: PeerDirectory, report_start: Callable[[], None] = lambda: None
) -> None:
    """The caller holds the lock of `directory`, and runs nothing else in this event loop.

    `report_start` is called whenever the API has begun to listen. No state of the process changes.
    """
    try:
        await _serve_directory(directory, report_start)
    except ReleaseTooOldError:
        await notify_servers(directory)
        raise


async def _serve_directory(directory: PeerDirectory, report_start: Callable[[], None]) -> None:
    owner = Owner(directory.genesis_digest, directory.config.member.index)
    locked_state = directory.path.stat()
    storage = _open_marked_storage(directory, owner, 0)
    may_discard = True  # once, so that a peer between two running chains reports `diverged`
    while True:
        try:
            with contextlib.closing(storage):
                await _serve_storage(directory, storage, report_start, may_discard)
        except AbandonedChainError as error:
            may_discard = False
            with contextlib.suppress(StorageUnavailableError):  # the next call reports it
                reset_database(directory.state_path, owner, str(error))
                storage.commit_count = 0
        except (DatabaseDamagedError, StorageUnavailableError) as error:
            # The next `Peer` has a new seed and only what the disk holds, like a new process.
            log_warning("storage_unavailable", reason=str(error))
        storage = await _reopen_storage(directory, locked_state, owner, storage.commit_count)


def _open_marked_storage(directory: PeerDirectory, owner: Owner, commit_count: int) -> Storage:
    with contextlib.ExitStack() as resources:
        storage = open_storage(directory.state_path, owner, commit_count)
        resources.callback(storage.close)
        storage.attach_rollback_markers(directory.private_key)
        resources.pop_all()
    if storage.origin is DiskOrigin.RESTORED and storage.read_row(WIPED_HEIGHT_KEY) is not None:
        log_warning("database_restored", reason="it is a copy, or lacks commits of this peer")
    return storage


async def _reopen_storage(
    directory: PeerDirectory, locked_state: os.stat_result, owner: Owner, commit_count: int
) -> Storage:
    while True:
        await asyncio.sleep(WRITE_RETRY_SECONDS)
        if not (directory.path.exists() and os.path.samestat(directory.path.stat(), locked_state)):
            raise OperatorError(f"{directory.path} was deleted, moved or replaced")
        try:
            return _open_marked_storage(directory, owner, commit_count)
        except StorageUnavailableError as error:
            log_warning("storage_unavailable", reason=str(error))


async def _serve_storage(
    directory: PeerDirectory, storage: Storage, report_start: Callable[[], None], may_discard: bool
) -> None:
    """Run one `Peer` until it stops, fails or this task is cancelled."""
    config, driver = directory.config, Driver(directory, storage, may_discard)

    def handle_loop_exception(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        driver.stop(context.get("exception") or RuntimeError(context["message"]))

    asyncio.get_running_loop().set_exception_handler(handle_loop_exception)
    async with contextlib.AsyncExitStack() as resources:
        await resources.enter_async_context(serve_api(driver))
        resources.callback(driver.stop)
        resources.push_async_callback(driver.flush_writes)
        await driver.start()
        resources.push_async_callback(driver.resign_roles)
        if directory.gateway is not None:
            resources.enter_context(serve_gateway(driver, directory.gateway))
        log_info("started", port=config.member.port, api_port=config.api_port)
        report_start()
        if error := await asyncio.shield(driver.stopped):
            raise error
