"""Minimal request-reply clients and servers for `transport_costs.py`.

Each transport authenticates both ends with keys known in advance, except `Tcp` (neither end),
`Quic` (server only) and `CurveZmq` (the client's key is proven, but no allowlist is consulted).
"""

import asyncio
import datetime
import ssl
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Protocol

import aioquic.asyncio
import zmq
import zmq.asyncio
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from noise.connection import Keypair, NoiseConnection

PORT = 7000
REQUEST = bytes(800)
REPLY = bytes(16)

Reader = asyncio.StreamReader
Writer = asyncio.StreamWriter
SendRequest = Callable[[], Awaitable[bytes]]


class Transport(Protocol):
    async def serve(self, host: str) -> None:
        """Answer each `REQUEST` with `REPLY`."""

    async def connect(self, source_host: str, host: str) -> SendRequest:
        """Return once the client's side of the handshake is complete."""


def write_certificate(directory: Path, name: str) -> Path:
    """Write a self-signed Ed25519 certificate and its key to one PEM file."""
    key = ed25519.Ed25519PrivateKey.generate()
    subject = x509.Name.from_rfc4514_string(f"CN={name}")
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(subject, subject, key.public_key(), 1, now - day, now + day)
    builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), False)
    path = directory / f"{name}.pem"
    path.write_bytes(
        builder.sign(key, None).public_bytes(Encoding.PEM)
        + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    )
    return path


async def answer_requests(reader: Reader, writer: Writer) -> None:
    while await reader.readexactly(len(REQUEST)):
        writer.write(REPLY)


def build_sender(reader: Reader, writer: Writer) -> SendRequest:
    async def send_request() -> bytes:
        writer.write(REQUEST)
        return await reader.readexactly(len(REPLY))

    return send_request


class Tcp:
    client_context: ssl.SSLContext | None = None
    server_context: ssl.SSLContext | None = None

    async def serve(self, host: str) -> None:
        server = await asyncio.start_server(answer_requests, host, PORT, ssl=self.server_context)
        await server.serve_forever()

    async def connect(self, source_host: str, host: str) -> SendRequest:
        streams = await asyncio.open_connection(
            host, PORT, local_addr=(source_host, 0), ssl=self.client_context
        )
        return build_sender(*streams)


class Tls(Tcp):
    """Mutual TLS 1.3 with pinned certificates and no session tickets."""

    client_context: ssl.SSLContext
    server_context: ssl.SSLContext

    def __init__(self, directory: Path) -> None:
        paths = [write_certificate(directory, name) for name in ("client", "server")]
        self.client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.server_context.num_tickets = 0
        for index, context in enumerate([self.client_context, self.server_context]):
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.check_hostname = False
            context.verify_mode = ssl.CERT_REQUIRED
            context.load_cert_chain(paths[index])
            context.load_verify_locations(paths[1 - index])


class MemoryBioStream:
    def __init__(self, reader: Reader, writer: Writer, context: ssl.SSLContext) -> None:
        self.reader, self.writer = reader, writer
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_side=is_server)

    async def complete_handshake(self) -> None:
        while True:
            try:
                self.tls.do_handshake()
                self.writer.write(self.outgoing.read())
                return
            except ssl.SSLWantReadError:
                self.writer.write(self.outgoing.read())
                await self.receive_record()

    async def receive_record(self) -> None:
        header = await self.reader.readexactly(5)
        self.incoming.write(header + await self.reader.readexactly(int.from_bytes(header[3:])))

    async def receive_message(self) -> bytes:
        await self.receive_record()
        return self.tls.read(len(REQUEST))

    def send_message(self, message: bytes) -> None:
        self.tls.write(message)
        self.writer.write(self.outgoing.read())


class NoiseStream:
    def __init__(self, reader: Reader, writer: Writer, noise: NoiseConnection) -> None:
        self.reader, self.writer, self.noise = reader, writer, noise

    async def complete_handshake(self) -> None:
        self.noise.start_handshake()
        if self.noise.noise_protocol.initiator:
            self.send_frame(self.noise.write_message())
            self.noise.read_message(await self.receive_frame())
        else:
            self.noise.read_message(await self.receive_frame())
            self.send_frame(self.noise.write_message())

    async def receive_frame(self) -> bytes:
        return await self.reader.readexactly(int.from_bytes(await self.reader.readexactly(2)))

    def send_frame(self, frame: bytes) -> None:
        self.writer.write(len(frame).to_bytes(2) + frame)

    async def receive_message(self) -> bytes:
        return bytes(self.noise.decrypt(await self.receive_frame()))

    def send_message(self, message: bytes) -> None:
        self.send_frame(self.noise.encrypt(message))


class LayeredTransport:
    """A sans-IO security layer over a plain asyncio stream."""

    def wrap_stream(
        self, reader: Reader, writer: Writer, is_server: bool
    ) -> MemoryBioStream | NoiseStream:
        raise NotImplementedError

    async def serve(self, host: str) -> None:
        async def answer_messages(reader: Reader, writer: Writer) -> None:
            stream = self.wrap_stream(reader, writer, is_server=True)
            await stream.complete_handshake()
            while await stream.receive_message():
                stream.send_message(REPLY)

        await (await asyncio.start_server(answer_messages, host, PORT)).serve_forever()

    async def connect(self, source_host: str, host: str) -> SendRequest:
        reader, writer = await asyncio.open_connection(host, PORT, local_addr=(source_host, 0))
        stream = self.wrap_stream(reader, writer, is_server=False)
        await stream.complete_handshake()

        async def send_request() -> bytes:
            stream.send_message(REQUEST)
            return await stream.receive_message()

        return send_request


class MemoryBioTls(LayeredTransport):
    """The configuration of `Tls`, without the event loop's TLS layer and its buffers."""

    def __init__(self, directory: Path) -> None:
        self.tls = Tls(directory)

    def wrap_stream(self, reader: Reader, writer: Writer, is_server: bool) -> MemoryBioStream:
        context = self.tls.server_context if is_server else self.tls.client_context
        return MemoryBioStream(reader, writer, context)


class NoiseIk(LayeredTransport):
    def __init__(self) -> None:
        self.client_key = x25519.X25519PrivateKey.generate()
        self.server_key = x25519.X25519PrivateKey.generate()

    def wrap_stream(self, reader: Reader, writer: Writer, is_server: bool) -> NoiseStream:
        noise = NoiseConnection.from_name(b"Noise_IK_25519_ChaChaPoly_SHA256")
        own_key = self.server_key if is_server else self.client_key
        noise.set_keypair_from_private_bytes(Keypair.STATIC, own_key.private_bytes_raw())
        if is_server:
            noise.set_as_responder()
        else:
            noise.set_as_initiator()
            server_public_key = self.server_key.public_key().public_bytes_raw()
            noise.set_keypair_from_public_bytes(Keypair.REMOTE_STATIC, server_public_key)
        return NoiseStream(reader, writer, noise)


class CurveZmq:
    """One ROUTER socket on the server and one DEALER socket for each connection."""

    def __init__(self) -> None:
        self.client_keys, self.server_keys = zmq.curve_keypair(), zmq.curve_keypair()

    async def serve(self, host: str) -> None:
        router = zmq.asyncio.Context.instance().socket(zmq.ROUTER)
        router.curve_publickey, router.curve_secretkey = self.server_keys
        router.curve_server = True
        router.bind(f"tcp://{host}:{PORT}")
        while True:
            identity, _ = await router.recv_multipart()
            await router.send_multipart([identity, REPLY])

    async def connect(self, source_host: str, host: str) -> SendRequest:
        dealer = zmq.asyncio.Context.instance().socket(zmq.DEALER)
        dealer.curve_publickey, dealer.curve_secretkey = self.client_keys
        dealer.curve_serverkey = self.server_keys[0]
        dealer.immediate = True  # not writable until the handshake is complete
        dealer.connect(f"tcp://{source_host}:0;{host}:{PORT}")
        await dealer.poll(flags=zmq.POLLOUT)  # type: ignore[call-arg]

        async def send_request() -> bytes:
            await dealer.send(REQUEST)
            return await dealer.recv()

        return send_request


class Quic:
    """One long-lived stream for each connection."""

    def __init__(self, directory: Path) -> None:
        path = write_certificate(directory, "server")
        self.server_configuration = QuicConfiguration(is_client=False, idle_timeout=600)
        self.server_configuration.load_cert_chain(path, path)
        self.client_configuration = QuicConfiguration(server_name="server", idle_timeout=600)
        self.client_configuration.load_verify_locations(str(path))

    async def serve(self, host: str) -> None:
        tasks: list[asyncio.Task[None]] = []
        await aioquic.asyncio.serve(
            host,
            PORT,
            configuration=self.server_configuration,
            stream_handler=lambda *streams: tasks.append(
                asyncio.create_task(answer_requests(*streams))
            ),
        )
        await asyncio.Event().wait()

    async def connect(self, source_host: str, host: str) -> SendRequest:
        connection = QuicConnection(configuration=self.client_configuration)
        _, protocol = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: aioquic.asyncio.QuicConnectionProtocol(connection), local_addr=(source_host, 0)
        )
        protocol.connect((host, PORT))
        await protocol.wait_connected()
        return build_sender(*await protocol.create_stream())
