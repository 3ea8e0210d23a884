"""Passes network, disk and timer events to `Peer`, and carries out its effects."""

import asyncio
import gc
import secrets
import time
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, cast

import msgspec
from msgspec.structs import replace

from tallynet.consensus.peer_set import NO_PEERS
from tallynet.protocol.client_requests import ClientRequests
from tallynet.protocol.diagnosis import DIVERGENCE_REASON
from tallynet.protocol.driver import TIMER_RESOLUTION_SECONDS, PeerDriver
from tallynet.protocol.environment.timing import DEFAULT_TIMING
from tallynet.protocol.interface import Cause, Job, Status, WriteBatch
from tallynet.protocol.messages.base import Message
from tallynet.protocol.messages.frames import (
    TRAILER_FRAME,
    decode_messages,
    encode_frames,
)
from tallynet.protocol.messages.monitoring import Heartbeat
from tallynet.protocol.peer import Peer
from tallynet.protocol.records.registry import Registry
from tallynet.protocol.records.serialization import RemoteProtocolError
from tallynet.protocol.roles.gateway.answers import Answer
from tallynet.protocol.versions import NEWEST_VERSION, ReleaseTooOldError
from tallynet.runtime.api.bodies import Pace
from tallynet.runtime.archives import ArchiveCleaner
from tallynet.runtime.contacts import ContactWriter
from tallynet.runtime.database import DatabaseDamagedError, StorageUnavailableError
from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.gateway.admission import Admission
from tallynet.runtime.gateway.shared_port import SharedPort
from tallynet.runtime.gateway.tls_expiry import TlsExpiry
from tallynet.runtime.guarded_requests import GuardedRequests
from tallynet.runtime.handshake import EXCLUSION_REASONS, Authenticator, Exclusion, WireError
from tallynet.runtime.keys import derive_tunnel_key
from tallynet.runtime.limits import TransportLimits
from tallynet.runtime.logs import log_info, log_warning
from tallynet.runtime.pace import COMPARED_ROUND_COUNT, PaceMonitor
from tallynet.runtime.pause_file import PauseFile, read_unix_offset
from tallynet.runtime.storage import Storage
from tallynet.runtime.transfer_monitor import SlowTransfer
from tallynet.runtime.transport import Transport
from tallynet.tally.labels import Labels
from tallynet.voter_protocol.keys import derive_signing_key

# A successor needs three round trips. If all servers stop together, none follows.
HANDOVER_TIMEOUT_SECONDS = 1.0
HANDOVER_POLL_SECONDS = 0.02
WRITE_RETRY_SECONDS = 1.0
FILE_CHECK_INTERVAL_SECONDS = 10.0  # for an idle peer; each commit and status checks the files too
# The roles of an ended attempt are reference cycles of few objects that hold large arrays, so the
# collector's thresholds, which count objects, let them pile up. The delay lets the labels go first.
GARBAGE_COLLECTION_DELAY_SECONDS = 0.8
MISSING_GATEWAY_REASON = (
    "the server list names this server, but its directory has no gateway.json; restore the "
    "gateway's files and restart it, or publish a list without it"
)
_MAX_TIMER_SECONDS = 3_600.0


class AbandonedChainError(Exception):
    """The peer can join the servers' chain only with an empty database."""


class Driver(PeerDriver):
    """Owns the `Peer` of this process. After any exception from it, no effect is carried out."""

    def __init__(
        self, directory: PeerDirectory, storage: Storage, may_discard: bool = False
    ) -> None:
        """`may_discard`: stop with `AbandonedChainError` if the peer should fetch another chain."""
        genesis, member = directory.genesis, directory.config.member
        self.directory = directory
        seed = secrets.randbits(128)
        peer = Peer(
            genesis,
            member,
            storage,
            seed,
            time.monotonic(),
            read_unix_time=time.time,
            retained_label_count=directory.config.retained_label_rounds,
            contacts=[contact.index for contact in directory.contacts],
            origin=storage.origin,
            derive_tunnel_key=partial(derive_tunnel_key, directory.private_key),
            gateway_key=derive_signing_key(directory.private_key) if directory.gateway else None,
            is_stalled=lambda index: self.transport.is_stalled(index),
        )
        super().__init__(peer)
        self.requests = cast(ClientRequests, GuardedRequests(peer.requests, self.stop))
        authenticator: Authenticator = Authenticator(
            genesis,
            member,
            directory.private_key,
            lambda: self.peer.registry,
            self.peer.read_removal,
            lambda: self.peer.keyring,
            directory.config.key_orders,
            lambda index: self._report_event(partial(self.peer.handle_duplicate_index, index)),
            lambda *phone: self._report_event(partial(peer.requests.submit_signing_key, *phone)),
            self._report_too_old_peer,
        )
        self.transport = Transport(
            authenticator,
            self._deliver_frame,
            self._report_failure,
            self._report_reconnection,
            self._report_activity,
            self._report_delay,
            TransportLimits(),
            directory.contacts,
        )
        is_shared = directory.gateway is not None and directory.gateway.port is None
        self.shared_port = SharedPort(self.transport.limits) if is_shared else None
        self.storage_error: str | None = None
        self.commit_count = 0
        self.admission: Admission | None = None  # a gateway sets it
        self.tls_expiry: TlsExpiry | None = None  # likewise
        self._loop = asyncio.get_running_loop()
        # Completes when the driver stops, with the exception that stopped it, if any.
        self.stopped: asyncio.Future[BaseException | None] = self._loop.create_future()
        self._storage = storage
        self._may_discard = may_discard
        self._contact_writer = ContactWriter(directory)
        self._archive_cleaner = ArchiveCleaner(directory.state_path)
        self._pause_file = PauseFile(directory.state_path)
        self._pace_monitor = PaceMonitor(self._pause_file.read_pause())
        self._is_flush_scheduled = False
        self._is_collection_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self._progress = asyncio.Event()
        self._registry: Registry | None = None  # the last one that the transport has applied
        self._exclusion: Exclusion | None = None
        self._lacked_quorum = False
        self._logged_conflict = (NO_PEERS, False)
        self._logged_signing_refusal = ""
        self._logged_state: tuple[bool, int] | None = None

    async def start(self) -> None:
        directory = self.directory
        await self.transport.start(
            directory.config.listen_port, directory.listen_options.peer_address, self.shared_port
        )
        self.schedule_flush()
        self._watch_files()

    def stop(self, error: BaseException | None = None) -> None:
        if self.stopped.done():
            return
        self.stopped.set_result(error)
        self.transport.close()
        if self.shared_port is not None:
            self.shared_port.close()
        self._contact_writer.close()
        self._pause_file.close()
        self._archive_cleaner.close()
        if self._timer is not None:
            self._timer.cancel()

    async def resign_roles(self) -> None:
        """Wait until other servers have taken this one's roles, but only briefly."""
        deadline = time.monotonic() + HANDOVER_TIMEOUT_SECONDS
        while not self.stopped.done() and (now := time.monotonic()) < deadline:
            if not self.peer.resign_roles(now):
                return
            self.schedule_flush()
            await asyncio.sleep(HANDOVER_POLL_SECONDS)

    async def flush_writes(self) -> None:
        """Commit the rows whose fsync was postponed, unless the disk fails or takes too long."""
        self.complete_step()
        if self.stopped.done() or self.storage_error is not None:
            return
        synced = self._loop.create_future()
        self.peer.call_after_sync(partial(synced.set_result, None))
        self.schedule_flush()
        await asyncio.wait(
            [synced, self.stopped],
            timeout=DEFAULT_TIMING.write_timeout_seconds,
            return_when=asyncio.FIRST_COMPLETED,
        )

    def schedule_flush(self) -> None:
        """Collect the effects once, after all events of this iteration of the loop."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_effects)

    @property
    def is_ready(self) -> bool:
        """Whether the status says `ready`."""
        return self.is_confirmed and self.storage_error is None

    @property
    def is_confirmed(self) -> bool:
        """Whether the peer is ready, or was until a write failed. Its final rounds are valid."""
        return self.peer.is_ready and self._exclusion is None

    def get_status(self) -> Status:
        """A peer that is excluded or cannot write has no connections, so it may be behind."""
        has_files = self._check_files()
        status = self.requests.get_status()
        self._pace_monitor.record_status(status, time.monotonic())
        if not has_files:
            status = replace(status, first_missing_round=1)
        elif self._lacks_gateway and status.first_missing_round is None:
            status = replace(status, first_missing_round=status.last_final_round + 1)
        cause: Cause
        if self._exclusion is not None:
            cause, reason = self._exclusion, EXCLUSION_REASONS[self._exclusion]
        elif self.storage_error is not None:
            cause, reason = "storage_failing", f"this peer cannot write: {self.storage_error}"
        elif status.cause in ("isolated", "no_quorum") and (
            mismatch := self.transport.authenticator.describe_mismatch()
        ):
            reason = f"{status.progress.reason}, and some run another release: {mismatch}"
            progress = replace(status.progress, reason=reason)
            return replace(status, progress=progress, cause="version_mismatch")
        else:
            return status
        progress = replace(status.progress, reachable_count=0, reason=reason)
        missing_round = status.first_missing_round or status.last_final_round + 1
        status = replace(status, state="catching_up", first_missing_round=missing_round)
        return replace(status, progress=progress, cause=cause)

    def explain_signing_refusal(self) -> str | None:
        """Return why this server signs nothing, "" if it signs, or None if no phone expects it."""
        if self.peer.gateway is not None:
            return self.peer.gateway.signer.explain_refusal()
        return MISSING_GATEWAY_REASON if self._lacks_gateway else None

    @property
    def _lacks_gateway(self) -> bool:
        """Whether the phones count on this server, as after a restore without those files."""
        keyring, index = self.peer.keyring, self.directory.config.member.index
        return self.peer.gateway is None and keyring.has_phones and index in keyring.listed_servers

    def describe_pace(self) -> Pace:
        spans = self.requests.list_round_spans(COMPARED_ROUND_COUNT)
        return self._pace_monitor.describe_pace(
            self.requests.opened_time, spans, read_unix_offset()
        )

    def find_last_erased_round(self) -> int:
        """Return the last round up to which `state/` has no vote of another peer."""
        if self._archive_cleaner.has_archive:
            return 0
        return self.requests.find_last_erased_round(self._storage.erased_height)

    def submit_phone_request(
        self,
        route: str,
        query: Mapping[str, str],
        body: bytes,
        send_answer: Callable[[Answer], None],
    ) -> None:
        """A peer that stops gives no answer, and its gateway then closes the connection."""
        assert self.peer.gateway is not None
        if not self.stopped.done():
            handle_request = self.peer.gateway.handle_request
            self._report_event(partial(handle_request, route, query, body, send_answer))

    def complete_step(self) -> None:
        """Call it before a request reads the peer's state; see `Peer.read_chosen_labels`."""
        if self.peer.postponed_decision is not None and not self.stopped.done():
            self._report_event(self.peer.complete_step)

    async def wait_for_progress(self, timeout_seconds: float) -> None:
        """Return when a client request may get another result, or after `timeout_seconds`."""
        await self._wait_for_event(timeout_seconds)
        self.complete_step()

    async def wait_for_chosen_labels(self, round_number: int, deadline: float) -> Labels | None:
        """Wait until the round is decided. Return its labels if that step is postponed."""
        while self.peer.last_decided_round < round_number:
            if self.is_confirmed and (labels := self.peer.read_chosen_labels(round_number)):
                return labels
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                break
            await self._wait_for_event(remaining_seconds)
        self.complete_step()
        return None

    async def _wait_for_event(self, timeout_seconds: float) -> None:
        try:
            async with asyncio.timeout(timeout_seconds + TIMER_RESOLUTION_SECONDS):
                await self._progress.wait()
        except TimeoutError:
            pass

    def _check_files(self) -> bool:
        """Return whether `state/` has this peer's files. If not, stop, so that it is reopened."""
        try:
            self._storage.verify_files()
        except (DatabaseDamagedError, StorageUnavailableError) as error:
            self.storage_error = str(error)
            self.stop(error)
            return False
        if self._storage.discard_missing_blobs():
            self._report_event(self.peer.handle_lost_blobs)
        return True

    def _watch_files(self) -> None:
        if not self.stopped.done() and self._check_files():
            self._storage.retry_checkpoint()
            self._contact_writer.save_servers(self.peer.registry)
            self._pace_monitor.record_status(self.requests.get_status(), time.monotonic())
            self._pause_file.save_pause(self._pace_monitor.pause)
            self._loop.call_later(FILE_CHECK_INTERVAL_SECONDS, self._watch_files)

    def _deliver_frame(self, sender: int, frame: bytes) -> None:
        if (exclusion := self.transport.exclusion) not in (None, "removed"):
            return
        try:
            messages = decode_messages(frame)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise WireError(f"a frame cannot be decoded: {error}") from error
        now = time.monotonic()
        try:
            for message in messages:
                if exclusion is None or self.peer.serves_after_removal(message):
                    self.peer.handle_message(sender, message, now)
        except RemoteProtocolError as error:
            raise WireError(f"a message is invalid: {error}") from error
        except Exception as error:
            self.stop(error)
        finally:
            if self.peer.has_effects(self._deadline):  # most fragments and receipts have none
                self.schedule_flush()

    def _report_failure(self, peer: int, is_refused: bool) -> None:
        self._report_event(
            partial(self.peer.handle_connection_failure, peer, is_refused=is_refused)
        )

    def _report_activity(self, peer: int) -> None:
        self._report_event(partial(self.peer.handle_activity, peer))

    def _report_delay(self, transfer: SlowTransfer) -> None:
        self._report_event(partial(self.peer.handle_transfer_delay, *transfer))

    def _report_reconnection(self, peer: int) -> None:
        self._report_event(partial(self.peer.handle_reconnection, peer))

    def _report_too_old_peer(self, peer: int, cluster_version: int) -> None:
        if peer == self.directory.config.member.index:  # the handshake's caller is still running
            error = ReleaseTooOldError("the network has cluster", cluster_version)
            self._loop.call_soon(self.stop, error)
        else:
            self._report_event(partial(self.peer.handle_too_old_peer, peer))

    def _report_event(self, handle_event: Callable[[float], None]) -> None:
        self.schedule_flush()
        try:
            handle_event(time.monotonic())
        except Exception as error:
            self.stop(error)

    def _flush_effects(self) -> None:
        self._is_flush_scheduled = False
        if self.stopped.done():
            return
        try:
            effects = self.peer.collect_effects()
            if (version := self.peer.cluster_version) > NEWEST_VERSION:
                raise ReleaseTooOldError("the network has cluster", version)
            self._storage.format_version = max(self._storage.format_version, version)
            self._apply_effects(effects)
            self._apply_exclusions()
            if effects.has_progress:
                self._handle_state_change()
        except Exception as error:
            self.stop(error)

    def _send_messages(self, peer: int, messages: list[Message]) -> None:
        is_heartbeat = len(messages) == 1 and type(messages[0]) is Heartbeat
        for frame in encode_frames(messages):
            self.transport.send_frame(peer, frame, is_heartbeat)

    def _schedule_trailers(self, peers: set[int]) -> None:
        if peers:  # the loop joins the writes of one iteration, which would share a segment
            self._loop.call_later(TIMER_RESOLUTION_SECONDS, self._send_trailers, peers)

    def _send_trailers(self, peers: set[int]) -> None:
        for peer in peers:
            self.transport.send_if_connected(peer, TRAILER_FRAME)

    def _connect_peer(self, peer: int) -> None:
        self.transport.connect_peer(peer)

    def _report_violation(self, reason: str) -> None:
        log_warning("invariant_violated", reason=reason)

    def _report_progress(self) -> None:
        self._progress.set()
        self._progress.clear()

    def _apply_exclusions(self) -> None:
        transport, member = self.transport, self.directory.config.member
        exclusion = transport.exclusion
        if (registry := self.peer.registry) is not self._registry:
            old, self._registry = self._registry, registry
            if old is None or (old.indices, old.removed) != (registry.indices, registry.removed):
                transport.disconnect_revoked_peers()
                if not self.stopped.done():
                    self._contact_writer.save_servers(registry)
            if transport.authenticator.is_revoked(member.index, member.public_key):
                exclusion = "removed" if member.index in registry.removed else "duplicate_index"
        if exclusion is None or self._exclusion is not None:
            return
        self._exclusion = exclusion
        if exclusion == "removed":
            log_warning("removed_from_network")
            return
        log_warning(exclusion, reason=EXCLUSION_REASONS[exclusion])
        transport.suspend_traffic()
        if exclusion == "void_certificate":  # a restart cannot help, so it keeps serving its status
            return
        # The other process may be gone by then. This one lacks its promises, so it must restart.
        self._loop.call_later(transport.limits.excluded_dial_delay_seconds, self.stop)

    def _read_time(self) -> float:
        return time.monotonic()

    def _start_timer(self, delay: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = self._loop.call_later(min(delay, _MAX_TIMER_SECONDS), self._handle_timer)

    def _handle_timer(self) -> None:
        if self._check_timer():
            self._report_event(self.peer.handle_timeout)

    def _start_job(self, job: Job, callback: Callable[[Any], None]) -> None:
        def report_result(result: object) -> None:
            if not self.stopped.done():
                self._report_event(partial(self.peer.handle_job_result, callback, result))

        def run_job() -> None:
            result = None
            try:
                result = None if job.is_optional else job.compute_result()
            except Exception as error:  # as in a worker, only the job fails
                log_warning("gateway_error", reason=repr(error))
            report_result(result)

        if self.admission is None or not self.admission.pool.start_job(job, report_result):
            self._loop.call_soon(run_job)

    def _start_write(self, batch: WriteBatch) -> None:
        if not self.stopped.done():
            self._storage.start_write(batch, partial(self._handle_write_result, batch))

    def _handle_write_result(self, batch: WriteBatch, error: Exception | None) -> None:
        if self.stopped.done():
            return
        if isinstance(error, StorageUnavailableError):
            self._set_storage_error(str(error))
            self._loop.call_later(WRITE_RETRY_SECONDS, self._start_write, batch)
        elif error is not None:
            self.stop(error)
        else:
            self._set_storage_error(None)
            self.commit_count += 1
            self._report_event(self.peer.handle_write_done)

    def _set_storage_error(self, reason: str | None) -> None:
        if reason == self.storage_error:
            return
        self.storage_error = reason
        if reason is None:
            log_info("storage_recovered")
            if self._exclusion in (None, "removed"):
                self.transport.resume_traffic()
        else:
            log_warning("storage_unavailable", reason=reason)
            # Otherwise this peer would answer pings, and keep roles that it cannot perform.
            self.transport.suspend_traffic()

    def _log_conflict(self) -> None:
        known_peers, was_diverged = self._logged_conflict
        peers, is_diverged = self._logged_conflict = (
            self.peer.conflicting_peers,
            self.peer.is_diverged,
        )
        for peer in peers - known_peers:
            log_warning("chain_conflict", remote=peer)
        if is_diverged and not was_diverged:
            log_warning("chain_diverged", reason=DIVERGENCE_REASON)
        if self._may_discard and self.peer.has_fetched_other_chain:
            raise AbandonedChainError("it was empty, and has fetched a chain that the servers lack")

    def _handle_state_change(self) -> None:
        # While a network starts, its quorum is missing as a matter of course.
        if (lacks_quorum := self.peer.is_ready and self.peer.lacks_quorum) != self._lacked_quorum:
            self._lacked_quorum = lacks_quorum
            if lacks_quorum:
                log_warning("quorum_unreachable", reason=self.get_status().progress.reason)
            else:
                log_info("quorum_reachable")
        self._log_conflict()
        if self.admission is not None:
            self.admission.update_body_limit()
        if self.peer.is_ready and (reason := self.explain_signing_refusal()) is not None:
            if reason not in ("", self._logged_signing_refusal):
                log_warning("gateway_not_signing", reason=reason)
            self._logged_signing_refusal = reason
        if (state := (self.peer.is_ready, self.peer.last_final_round)) != self._logged_state:
            self._logged_state = state
            log_info("state_changed", is_ready=state[0], last_final_round=state[1])
            if self.is_ready:
                self._archive_cleaner.handle_ready_state(
                    self.peer.last_final_round, self.peer.settings.retained_round_count
                )
            if not self._is_collection_scheduled:
                self._is_collection_scheduled = True
                self._loop.call_later(GARBAGE_COLLECTION_DELAY_SECONDS, self._collect_garbage)

    def _collect_garbage(self) -> None:
        self._is_collection_scheduled = False
        gc.collect()
