"""Connects a peer to its gateway's ports and worker processes.

Only the workers parse TLS and HTTP, so no exception of a parser can stop the peer.
"""

import contextlib
import socket
import sys
from collections.abc import Iterator

from tallynet.errors import OperatorError
from tallynet.runtime.driver import Driver
from tallynet.runtime.gateway.admission import Admission
from tallynet.runtime.gateway.config import GatewayConfig
from tallynet.runtime.gateway.reads import PhoneReads
from tallynet.runtime.gateway.tls import load_tls_context
from tallynet.runtime.gateway.tls_expiry import TlsExpiry
from tallynet.runtime.hosts import get_family, is_local_address, list_listen_addresses
from tallynet.runtime.logs import log_info

LISTEN_BACKLOG = 1_024


@contextlib.contextmanager
def serve_gateway(driver: Driver, config: GatewayConfig) -> Iterator[None]:
    """A gateway that shares its peer's port starts no worker until the network has a phone."""
    directory, gateway = driver.directory, driver.peer.gateway
    assert gateway is not None
    with contextlib.ExitStack() as resources:
        listeners, address = [], directory.listen_options.gateway_address
        if address is not None:
            listeners = _open_listeners(*address, resources)
        elif config.port is not None:
            listeners = _open_listeners(directory.config.member.host, config.port, resources)
        load_tls_context(directory.path)  # the operator gets its error, instead of a worker
        driver.tls_expiry = expiry = TlsExpiry(directory.path, lambda: driver.peer.keyring)
        resources.callback(expiry.close)
        reads = PhoneReads(driver)
        gateway.routes.handle_read = reads.handle_read
        resources.callback(reads.cancel_reads)
        driver.admission = admission = Admission(
            directory.path,
            driver.submit_phone_request,
            config.requests_per_address_second,
            gateway.compute_max_body_size,
            lambda: gateway.is_overloaded,
            lambda: 0 if driver.stopped.done() else gateway.routes.get_state_version(),
        )
        resources.callback(admission.close)
        for listener in listeners:
            admission.add_listener(listener)
        if driver.shared_port is not None:
            driver.shared_port.accept_phone = admission.accept_connection
        if listeners or driver.peer.keyring.has_phones:
            admission.pool.start()
            log_info("gateway_started", port=config.port or directory.config.member.port)
        yield


def _open_listeners(host: str, port: int, resources: contextlib.ExitStack) -> list[socket.socket]:
    listeners = []
    try:
        addresses = list_listen_addresses(host)
        for address in list(filter(is_local_address, addresses)) or addresses:
            listener = socket.create_server(
                (address, port), family=get_family(address), backlog=LISTEN_BACKLOG
            )
            listener.setblocking(False)
            if sys.platform == "linux":  # a worker then wakes once for a connection and its hello
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
            listeners.append(resources.enter_context(listener))
    except OSError as error:
        raise OperatorError(f"the gateway cannot listen on {host}:{port}: {error}") from error
    return listeners
